# On versitygw, a slash at the end of a key got round a policy on its tags

**State:** fixed. **Found by:** a tester.

**How it showed.** A key whose policy denied `*/*.bam` read, replaced and deleted the tags of `x.bam`, by naming it `x.bam/`. The object's bytes were safe.

**Cause.** The server drops that slash in requests for tags, and in no others. The policy was judged on the name as it was spelt.

**Fix.** In a linked bucket, a request for the tags of a key that ends in a slash must be allowed without the slash too.

**Test.** `TestASlashAtTheEndOfALinkedKeyPassesNoPolicyOnTags` in `internal/s3api`, which fails without the fix.

**Cost.** A policy that allows only `run/*` no longer reaches the tags of the folder `run/` itself in a linked bucket.
