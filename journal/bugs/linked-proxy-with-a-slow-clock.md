# A proxy whose clock was 30 s behind stopped all writes to a linked bucket

**State:** fixed. **Found by:** a tester, attacking [the lock on linked keys](linked-late-write.md), which caused it.

**How it showed.** Every change got 503.

**Cause.** A change is signed to end 20 s after the time that the bucket's answers give, and the proxy dated those itself.

**Fix.** After two refusals for its date, a change is signed as usual.

**Test.** `TestAProxyWhoseClockIsBehindStopsNoWrite` in `internal/s3api` fails without the fix.

**Cost.** Behind such a proxy each change is sent three times, and has only the lock and the condition, so [the remaining
case](linked-write-held-for-minutes.md) is wider there. One of over 256 MiB gets a 503 every 15 minutes.
