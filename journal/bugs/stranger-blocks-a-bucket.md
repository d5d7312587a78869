# A stranger's refused CreateBuckets failed the owner's changes to that bucket

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** While another user tried to create a bucket of the same name 300 times a second, the owner's PutBucketAcl got 503.

**Cause.** A command overtakes others whether or not it is refused.

**Fix.** CreateBucket first reads the name, and a stranger's never reaches the log. Besides, [a write now loses only once](racing-writers-are-refused.md).

**Test.** `TestAStrangersCreateBucketOvertakesNothing` in `internal/store`, which fails without the fix.

**Cost.** One more read of the catalog for each CreateBucket.
