# At a slow bucket, every write failed once a checkpoint had truncated the last entry found

**State:** fixed. **Found by:** a tester, in [the fix for writes beyond a gap](bug-acknowledged-beyond-a-gap.md). It was never released.

**How it showed.** With 2.2 s for each request to the bucket, one PUT after another got 503 after a checkpoint.

**Cause.** A gateway looks for the last entry that it found, then for its copy, and then for a checkpoint in their place. Those three requests outlasted the write and ended with it, so the next write began at the same place.

**Fix.** The search runs on for up to 18 s, and moves the trail for the next write.

**Test.** `TestACheckpointAtASlowBucketFailsOneWriteAtMost` in `internal/metadata/commitlog`, which fails without the fix.

**Cost.** While each request takes 2 s or more, the writes that begin that search still get 503, once for each gateway and such checkpoint.
