# A bucket that had fallen behind never caught up, and no write was acknowledged

**State:** fixed. **Found by:** a look at [the first writes to a very slow bucket](very-slow-bucket-loses-the-first-writes.md), which is open, and has what remains below 1 MB/s.

**How it showed.** With the bucket at 1 MB/s, 12 writers of 8 MiB on one gateway had nothing acknowledged in 200 s, though one such PUT alone needs 9 s.

**Cause.** The bucket goes on reading an upload that was given up. Each time that uploads ran out of time, the gateway sent another 20 MiB, which waited behind those and ran out of time too.
And since no upload succeeded, the hedges never learnt that the bucket was slow, and added a segment every 5 s. Together that was more than the bucket took.

**Fix.** After an upload has failed that took over 13.5 s, the headroom is 4 MiB, or one stripe at a time, for 27 s or until an upload takes under 0.5 s (`admission/limiter.go`).
Such a failure also costs the PUTs five hedges (`backing/hedgepolicy.go`). With the first change alone, the same case still had nothing acknowledged in 200 s.
With both, the bucket had caught up after 152 s, and from then on nearly all of its bandwidth became objects. These are single runs.

**Test.** `TestASwampedBucketCatchesUp` in `internal/datapath/admission`, whose share is 0.00 without the fix and about 1 with it, and `TestASwampedBucketGetsNoHedgesForAWhile` in `internal/backing`, which fails without it too.

**Cost.** If the bucket recovers and its uploads still take over 0.5 s, a gateway writes little at a time for up to 27 s. No PUT is hedged for 30 s after such a failure, or for 120 PUTs. Not measured.
If only large uploads hang in that time, [large writes return up to 27 s late](hung-upload-delays-the-recovery.md).
