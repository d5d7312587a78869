# PUTs of one linked key were refused in a crowd, and beside a direct writer

**State:** fixed beside a direct writer. A crowd now has [a higher limit](../../docs/limits.md#linked-buckets). **Found by:** a tester.

**How it showed.** Of 120 PUTs to one key at once, most got 503. Beside one program that wrote the key directly, 8 to 13 of 25 small PUTs failed.

**Cause.** Each PUT chose its condition before it waited in line, so at the front it was refused, looked, and was sent again, while all the others waited. It waited for 15 s, which is what an upload that is open at S3 can bear. And it was sent five times at most, though a writer that never pauses wins five races in six.

**Fix** (`linked/order.go`).

- A small change that has waited looks before it is sent. With only that, 114 of the 120 succeeded, in one run on busy cores.
- It has nothing open at the bucket, so it waits for up to 21 s.
- It may lose 64 more races.

**What has no fix here.** Changes of one key go one at a time, and each takes a HEAD and a PUT. A waiting PUT could be acknowledged unsent once another has overtaken it, as in the store's own buckets. That was rejected: the bucket's versions and events would lack an acknowledged write.

**Cost.** A small PUT that keeps losing holds its key for seconds. In a line that is too long, a client hears SlowDown up to 6 s later.

**Tests.** `TestAPutThatHasWaitedInLineSendsNoStaleCondition` and `TestASmallLinkedPutOutlastsManyDirectWrites` in `internal/s3api`, and `TestASmallChangeWaitsInALineThatMovesForAsLongAsItCanStillBeSent` in `internal/linked`.
