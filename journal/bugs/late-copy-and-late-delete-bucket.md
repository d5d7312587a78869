# A copy that was given up took a later source, and a DeleteBucket took a bucket that was emptied since

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A copy was given up while its gateway was paused. Its source was written anew, and the target then got those bytes. A DeleteBucket was given up while the bucket had objects.
Once they were deleted it succeeded, and took an open upload with its acknowledged part.

**Cause.** The fence ordered only writes of the same thing, and not an op against what it goes by.

**Fix.** A Copy is also overtaken by a write of its source, and a DeleteBucket by any Delete in its bucket. That holds only under a fence of format 3, so old entries replay as they did.

**Test.** `TestACopyThatWasGivenUpDoesNotTakeALaterSource` and `TestADeleteBucketThatWasGivenUpDoesNotTakeABucketThatWasEmptiedSince` in `internal/store`, which fail without the fix.

**Cost.** A copy that races a write of its source may take a second commit. Deletes write one more record for each bucket. Not measured. Format 3.
