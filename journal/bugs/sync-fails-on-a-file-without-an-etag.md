# `aws s3 sync` could not copy a large linked file that has no ETag

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** From a link to versitygw over plain files, each UploadPartCopy got 400.

**Cause.** The listing has an empty ETag, which the CLI sends back in `x-amz-copy-source-if-match`. An empty condition is refused, as a script's mistake.

**Fix.** For a source on a server other than S3 it means that the source has no ETag, and gets 412 if it has one. To ignore the header would let a script's unset variable pass.

**Cost.** None.

**Test.** `TestACopyMayQuoteTheEmptyETagOfAPlainFile` in `internal/s3api` fails without the fix.
