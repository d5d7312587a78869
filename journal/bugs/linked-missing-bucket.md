# A linked bucket that was missing gave NoSuchKey for its objects

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** With versitygw's folder away, a GET of an acknowledged object gave NoSuchKey, where the bucket itself said NoSuchBucket.

**Cause.** The 404 of a HEAD has no code.

**Fix.** After a HEAD's 400, 403 or 404 the gateway sends a GET of one byte, whose error has a code. A fault of the link gives 503.

**Test.** `TestAHeadThatIsRefusedForTheLinksFaultGets503` in `internal/s3api`, which fails without the fix.

**Cost.** A read or a delete of an absent key takes one more request. Not measured.
