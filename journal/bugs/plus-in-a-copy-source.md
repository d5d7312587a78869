# A copy took another object if its source had a bare plus

**State:** fixed. **Found by:** a tester.

**How it showed.** `x-amz-copy-source: data/lane+1`, as `url.QueryEscape` spells `lane 1`, gave NoSuchKey, or the bytes of `lane+1`. versitygw reads a
space there, and AWS's own examples rely on S3 doing so.

**Cause.** The header was decoded as a path.

**Fix.** It is decoded as a query's value. That S3 does the same was not tried.

**Test.** `TestAPlusInACopysSourceIsASpace` in `internal/s3api` fails without the fix.

**Cost.** A caller that sent a key with a plus unescaped must now send `%2B`.
