# After large uploads alone have hung for 30 s, large writes fail for 25 s more

**State:** open, but only if small segments were stored while the large ones hung. It costs only time. **Found by:** a tester, in [the fix for a swamped bucket](swamped-bucket-never-catches-up.md).

**How it showed.** A proxy left every PUT of a segment unanswered for 30 s, and then passed new ones. The first write of 6 MiB succeeded 25 s later, in 4 of 4 runs. Service is promised within 20 s, and before that fix it took 5 s.
If the whole bucket was silent, or its server paused, it took 1 s.

**Cause.** Uploads that run out of time narrow the limit to one stripe, and stop the hedges for 30 s. If that one stripe hangs too, nothing shows that the bucket is back until it has run out of time, 27 s later.

**What was fixed.** A gateway whose segments get no answer already probes with a small one. Once small segments have hung and one is then stored within 0.5 s, the hedges resume.
In the tester's case the first write now succeeds after 2.2 and 2.8 s. A bucket of 1 MB/s catches up as before: after 153 s, against 149 s, in one run each.

**What is left.** If only large uploads hang, the gateway sees just what it sees at a swamped bucket: small ones pass, and large ones are silent. So it also stays ready, even if other gateways could store them.

**What was tried.** Undoing the fix for a swamped bucket mends it, but the outage which that ends had no bound, and this one has. A probing hedge every 10 s was weighed, and not built.
A segment has 4 to 5 MiB, so that would take nearly half of a bucket of 1 MB/s, and `TestASwampedBucketGetsNoHedgesForAWhile` forbids it.

**What a user can do.** Leave the SDK's retries on.

**Test.** In `internal/backing`, `TestAHungUploadIsSentAgainOnceSmallSegmentsHaveStoppedHanging` fails without the fix, and `TestSmallSegmentsAloneGetASwampedBucketNoHedges` bounds it.
`TestAnUploadThatHangsAfterOneRanOutOfTimeEndsSoonAfterTheBucketIsBack` shows what is left, and is expected to fail.

**Cost.** A swamped bucket at which small segments hang and pass by turns gets hedges again, one every 5 s, until the next upload runs out of time. Not measured.
