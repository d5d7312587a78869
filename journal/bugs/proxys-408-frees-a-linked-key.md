# A proxy's 408 freed a linked key while its PUT was still on its way

**State:** fixed. **Found by:** a tester of clients, who did not write the code, by reading.

**How it showed.** In a test, a proxy took a whole PUT and answered 408. A DELETE of the key was acknowledged at once, so the PUT could still have revived it.

**Cause.** Every 4xx was taken to say that the request had not been carried out.

**Fix.** 408, and the numbers above 431 that proxies have made up, count as a 5xx does (`linked/send.go`).

**Cost.** Such a write gets 503, and its key's other changes get SlowDown for up to 60 s.

**Test.** `TestAChangeThatAProxyGaveUpOnHasAnUnknownFate` in `internal/s3api` fails without the fix.
