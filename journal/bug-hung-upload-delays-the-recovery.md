# After uploads have hung for 30 s, large writes fail for 25 s more

**State:** open. It costs only time. **Found by:** a tester, in [the fix for a swamped bucket](bug-swamped-bucket-never-catches-up.md).

**How it showed.** A proxy left every PUT of a segment unanswered for 30 s, and then passed new ones. The first write of 6 MiB succeeded 25 s later, in 4 of 4 runs. Service is promised within 20 s, and before that fix it took 5 s.
If the whole bucket was silent, or its server paused, it took 1 s.

**Cause.** Uploads that run out of time narrow the limit to one stripe, and stop the hedges for 30 s. If that one stripe hangs too, nothing shows that the bucket is back until it has run out of time, 27 s later.

**What was tried.** Undoing that fix mends it. The fix was kept, since the outage that it ends had no bound, and this one has. A probing hedge every 10 s might mend both, but takes bandwidth from a swamped bucket, and has not been tried.

**What a user can do.** Leave the SDK's retries on.

**Test.** `TestAnUploadThatHangsAfterOneRanOutOfTimeEndsSoonAfterTheBucketIsBack` in `internal/backing`, which is expected to fail.

**Cost.** None.
