# DeleteBucket was silent for a minute behind 250,000 open uploads

**State:** fixed. **Found by:** testers of the limits.

**Cause.** After its own commit it dropped every open upload before it answered. A CreateBucket of that name did the same.

**Fix.** DeleteBucket begins no further page of uploads after a second, and the collector drops the rest. CreateBucket drops for 10 s, and then answers SlowDown, so each attempt gets further.

**Cost.** The parts of such uploads count against their owner's quota until the collector has dropped them.

**Test.** `TestNeitherDeleteBucketNorCreateBucketWaitsForAllOpenUploads`.
