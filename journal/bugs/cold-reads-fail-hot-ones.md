# While the bucket is down or slow, reads of cold objects fail the reads of what is in memory

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** Beside 100 reads of cold objects, with the bucket cut off or at 10 MB/s, an object in memory got 503. The cold reads hung for 30 to 47 s, and at 30 MB/s many of 200 failed.

**Cause.** A stream takes the memory for whole stripes before it knows where they are, and kept it while it waited for the bucket. Eighty such streams held all of it.

**Fix.** A stream that has waited for the bucket for 2 s gives back all that it has, and joins a line in which it holds nothing (`datapath/ration.go`). In its turn it fetches one
ration, sized so that every stream gets one in about 8 s. While the bucket is behind, a fetch that needs it joins that line at once, and only two stripes are restored at a time.
Turns have half of the memory at most. If one finds the bucket gone, all that wait fail with it. No stream waits more than 28 s for its next bytes.

Each linked bucket has [its own such line](dead-link-fails-a-sound-one.md), and they share a quarter of the memory. Their readers join it only if memory is scarce, or after 10 s, so that a bucket which is gone is still
reported in that time to all but a crowd.

**Test.** `TestASlowBucketFailsNoReadAndLeavesMemoryForOthers`, its twin for a linked bucket, and `TestInAnOutageColdReadsFailInTimeAndLeaveMemoryForOthers` in `internal/datapath`, which fail without the fix.

**Cost.** What the bucket had sent of the pieces that are given back is fetched again. A download that was held up reads ahead less for a while. Not measured.
