# A copy into a linked bucket dropped its source's redirect

**State:** fixed. **Found by:** review.

**How it showed.** On versitygw, the copy of an object with `x-amz-website-redirect-location` had none. In an own bucket it keeps it.

**Cause.** The gateway copies with a GET and a PUT, and left that header out.

**Fix.** It is sent, unless the copy replaces the metadata, or names a redirect of its own.

**Test.** `TestACopyIntoALinkedBucketKeepsItsSourcesRedirect` in `internal/s3api`, which fails without the fix.

**Cost.** None expected, not measured.
