# Of racing PUTs of over 64 MiB to one linked key, the losers get SlowDown

**State:** open. **Found by:** a tester, attacking [the lock on linked keys](bug-linked-late-write.md), which caused it.

**How it showed.** Four PUTs of 70 MiB at once got 503, 503, 503 and 200. Nothing wrong is stored.

**Cause.** The gateway's own condition fails, and it keeps only the start of so large a body to send again.

**Fix.** None yet. Keeping every body on the scratch disk would do, but takes its room from slow clients, and the client would wait in silence while
gigabytes are sent again. **What a user can do.** Let the SDK repeat the call, as it does by default, or upload in parts.

**Test.** `TestALargeLinkedPutThatLosesARaceSucceeds` in `internal/s3api` is expected to fail.

**Cost.** None.
