# At a slow bucket, a write fails once a checkpoint has truncated the last entry found

**State:** open. **Found by:** a tester, in [the fix for writes beyond a gap](bug-acknowledged-beyond-a-gap.md).

**How it showed.** With 2.2 s for each request to the bucket, one PUT after another got 503 after a checkpoint.

**Cause.** A gateway looks for the last entry that it found, then for its copy, and then for a checkpoint in their place. Those three requests outlasted the write and ended with it, so the next write began at the same place.

**Fix.** The search runs on for up to 18 s, and moves the trail for the next write. In the tester's case one PUT of 11 now fails, where all did.
While each request takes 2 s or more, the writes that begin that search still get 503, once for each gateway and such checkpoint. Asking for the checkpoint beside the reads would mend that, and has not been built.

**What a user can do.** Repeat the write, as the SDKs do.

**Test.** `TestACheckpointAtASlowBucketFailsOneWriteAtMost` in `internal/metadata/commitlog`, which fails without the fix, and `TestACheckpointAtASlowBucketFailsNoWrite`, which is expected to fail.

**Cost.** No more requests than the search would have made. Not measured.
