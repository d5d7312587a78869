# One locked key failed a whole DeleteObjects in a linked bucket

**State:** fixed. **Found by:** a tester, attacking [the lock on linked keys](linked-late-write.md), which caused it.

**How it showed.** After one PUT of unknown fate, a batch with that key deleted none of its others for 45 s.

**Cause.** The batch takes one lock for all its keys.

**Fix.** The lock says which names are stuck. Those get SlowDown, each by itself, and the rest are locked again. The whole batch [now gets that SlowDown](linked-batch-hides-a-slowdown.md), once the rest are deleted.

**Test.** `TestALockedKeyFailsNoOtherOfItsBatch` in `internal/s3api` fails without the fix.

**Cost.** Such a batch waits 1.5 s first.
