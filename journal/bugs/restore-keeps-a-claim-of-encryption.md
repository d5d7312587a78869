# After a restore, an object claimed a KMS key that its segments no longer had

**State:** the fix below has been [replaced](move-keeps-a-claim-of-encryption.md#how-it-ended). Before that: fixed, but for [an outage of the bucket](move-keeps-a-claim-of-encryption.md). **Found by:** a tester.

**How it showed.** The bucket's default key was changed after a backup. `aws s3 sync` put back the segments of a deleted object, under the new key. Once an older object had been read, HEAD named the old key for it.

**Cause.** A gateway that had found one version to have its encryption did not ask about later ones, which a move copies alike. A restore copies only what is missing, and so leaves [the sample](move-keeps-a-claim-of-encryption.md) alone too.

**Fix.** A gateway asks about each content, and remembers the last 50,000 answers, with what it has stored by PUT itself (`s3api/encryption.go`). It trusts no date, since a copy has a new date and old bytes.

**Test.** `TestARestoredObjectIsNotJudgedByAnOlderOneThatStayed` in `internal/s3api`, which fails without the fix.

**Cost.** A gateway's first request for each encrypted object that it has not stored by PUT takes one more trip to the bucket, and so does an encrypted Complete. While the bucket is unreachable, each request for such an object takes 1 s longer.
The answers take up to about 10 MB. Not measured. Objects without a claim cost nothing.
