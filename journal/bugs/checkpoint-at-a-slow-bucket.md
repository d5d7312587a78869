# At a slow bucket, a write failed once a checkpoint had truncated the last entry found

**State:** fixed. **Found by:** a tester, in [the fix for writes beyond a gap](acknowledged-beyond-a-gap.md).

**How it showed.** With 2.2 s for each request to the bucket, one PUT after another got 503 after a checkpoint.

**Cause.** A gateway looked for the last entry that it found, then for its copy, and then for a checkpoint in their place. Those three requests outlasted the write and ended with it, so the next write began at the same place.

**Fix.** The search runs on for up to 18 s, and moves the trail for the next write. That left one failed write for each gateway and checkpoint.
So a search that has lasted 1 s now also asks for the newest checkpoint, and stops reading the entries which that covers. In the tester's case no PUT fails, at 2.2 s or at 3 s.

**Test.** `TestACheckpointAtASlowBucketFailsOneWriteAtMost` and `TestACheckpointAtASlowBucketFailsNoWrite` in `internal/metadata/commitlog`, each of which fails without its part of the fix, and `TestACheckpointAtASlowBucketHidesNoGapBeyondIt`.

**Cost.** One listing for each commit whose entries take over 1 s to read.
