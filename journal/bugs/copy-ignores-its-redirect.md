# A copy ignored the redirect that it was given

**State:** fixed. **Found by:** a tester of the S3 protocol, who did not write the code.

**How it showed.** Without `REPLACE`, it got 200 and kept its source's `x-amz-website-redirect-location`. A copy onto itself that changed only the redirect was refused.

**Cause.** The catalog and the gateway each merged the attributes, and both took the redirect for metadata.

**Fix.** `object.Copy.AttributesFrom` merges them for both. The log holds outcomes, and the migration has its own code, so old entries replay as they did. A copy that shares its bytes is judged by the leader, which must be upgraded.

**Test.** `TestACopyHasTheRedirectOfItsRequest` in `internal/s3api`, which fails without the fix.

**Cost.** None.
