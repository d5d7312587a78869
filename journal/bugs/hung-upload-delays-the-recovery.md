# After large uploads alone have hung for 30 s, large writes fail for 25 s more

**State:** fixed. It cost only time. **Found by:** a tester, in [the fix for a swamped bucket](swamped-bucket-never-catches-up.md).

**How it showed.** A proxy left every PUT of a segment unanswered for 30 s, and then passed new ones. The first write of 6 MiB succeeded 25 s later, in 4 of 4 runs. Service is promised within 20 s, and before that fix it took 5 s.
If the whole bucket was silent, or its server paused, it took 1 s.

**Cause.** Uploads that run out of time narrow the limit to one stripe, and stop the hedges for 30 s. If that one stripe hangs too, nothing shows that the bucket is back until it has run out of time, 27 s later.

**Fix.** A gateway whose segments get no answer already probes with a small one. Once small segments have hung and one is then stored within 0.5 s, the hedges resume.
In the tester's case the first write now succeeds after 2.2 and 2.8 s. A bucket of 1 MB/s catches up as before: after 153 s, against 149 s, in one run each.

If only large uploads hang, small probes pass just as they do at a swamped bucket. So while the hedges are stopped, and large segments have been open for 8 s with none stored, the gateway also stores 256 KiB.
Its time shows the bandwidth. If the silent uploads would have arrived four times over at that rate, the client's stall detector ends them, as it does beside any quick upload, and they are sent again.
With bodies of over 100 kB held for 30 s, four writers of 6 MiB then succeeded 8 s after the fault.

**What was tried.** Undoing the fix for a swamped bucket mends it, but the outage which that ends had no bound, and this one has. A probing hedge every 10 s was weighed, and not built.
A segment has 4 to 5 MiB, so that would take nearly half of a bucket of 1 MB/s, and `TestASwampedBucketGetsNoHedgesForAWhile` forbids it.

**Test.** In `internal/backing`, `TestAHungUploadIsSentAgainOnceSmallSegmentsHaveStoppedHanging` fails without the fix, and `TestSmallSegmentsAloneGetASwampedBucketNoHedges` bounds it.
`TestAnUploadThatHangsAfterOneRanOutOfTimeEndsSoonAfterTheBucketIsBack` in `internal/gateway/bucketwatch` fails without the larger probe, and `TestProbesOfASlowBucketEndNoUploadThatWouldArrive` bounds that.

**Cost.** A swamped bucket at which small segments hang and pass by turns gets hedges again, one every 5 s, until the next upload runs out of time. The larger probes take up to 33 kB/s of it for each gateway, for 40 s after an upload has run out of time. Not measured.
