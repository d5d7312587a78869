# After the loss of a checkpoint's part, salvage let a refused CreateBucket replace the bucket

**State:** fixed. **Found by:** a tester.

**How it showed.** The part that held a bucket's record was lost with its copy. The first commands for that bucket after the checkpoint were overlapping CreateBuckets by its owner.
Salvage then refused every later write and delete of the bucket, although their entries had survived: a PUT was gone, and a deleted key was back. In a log of ced245f, another user's refused CreateBucket gave that user the bucket.

**Cause.** The second of two overlapping creations has no forecast that can be trusted, and an older log has none at all. It found no record, and made a new incarnation.
[The defences against that](salvage-gives-a-bucket-to-a-stranger.md) counted only lost entries, and not a lost part.

**Fix.** Such a creation leaves the bucket ownerless. If a later command names an incarnation from before the checkpoint, and none has named the new one, the old one is the bucket (`catalog/salvage_forecast.go`, `salvage_judge.go`).
Nor does the creation drop the bucket's open uploads.

**Test.** `TestSalvageLetsNoRefusedCreationReplaceABucketWhoseRecordIsLost` in `internal/metadata/commitlog`, which fails without the fix. In both first cases the PUT and the delete now stand, and the other user gets 403.

**Cost.** After the loss of a part, a bucket that really was created since the checkpoint may be ownerless too, and needs `--bucket-owner`, or `--created-by` in a log from before format 4.
