# A DeleteBucket of a very large bucket stopped all writes, or every later rebuild

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A DeleteBucket that was refused, because the bucket held ten million objects, could not be replayed. One of a bucket from which seven million had just been deleted could not be applied, and so no later entry could.

**Cause.** The op looks for one key of the bucket, and each try had 0.7 s. A rebuild called etcd without streams, and etcd then counts every key beyond the limit. And etcd keeps deleted keys in its index for five to ten minutes, and passes over them all.

**Fix.** A rebuild calls its member through the same front as the appender, so the search ends at the first key. A scan that an entry needs may take a minute for each try. A gateway first makes the search itself, within a lookup's time, and answers 503 if that fails, so a slow one does not enter the log. No op's meaning has changed.

**Test.** `TestAnEntryIsAppliedThoughItsScanIsSlow` and `TestADeleteBucketWhoseScanWouldBeSlowStaysOutOfTheLog` in `internal/metadata/catalog/remotekv`, and `TestARebuildCanStreamItsScans` in `internal/metadata/etcdnode`. Each fails without the fix.

**Cost.** One more scan for each DeleteBucket. After millions of deletes, DeleteBucket gets 503 until etcd has compacted them away. Not measured.
