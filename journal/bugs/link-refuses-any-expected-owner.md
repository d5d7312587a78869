# A linked bucket refused every `x-amz-expected-bucket-owner`

**State:** fixed, for a bucket that checks that header. **Found by:** a tester of clients, who did not write the code. 505ead59 has it too.

**How it showed.** Any request with the header got 403, whatever its value. So did a copy that named its source's owner.

**Cause.** A link has no owner in Mayfly, and the header was compared with that.

**Fix.** The bucket is asked first, with a GET of the key that every link may read (`linked/owner.go`). It must accept the expected owner, and refuse one that owns nothing. So at a server that ignores the header, as the lab's does, no owner passes, as before.
To pass the header on with the request itself would miss reads from memory, and the HEADs that readers share. S3 was not tried.

**Cost.** Such a request takes two more trips, and needs the bucket even under an immutable prefix.

**Test.** `TestALinkedBucketJudgesWhoIsExpectedToOwnIt` in `internal/s3api` fails without the fix.
