# A presigned copy got 501

**State:** fixed. **Found by:** a tester of the S3 protocol, who did not write the code.

**How it showed.** The JavaScript SDK puts `x-amz-copy-source` into the URL.

**Cause.** The operation was named before the signature's check had turned the URL's parameters into headers.

**Fix.** It is named afterwards, so policies and the access log see a copy too. An agent gives its repeat as long as that of any copy.

**Test.** `TestACopyCanBePresignedWithItsSourceInTheURL` in `internal/s3api`, which fails without the fix.

**Cost.** None.
