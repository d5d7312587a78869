# Copies and uploads answered as if no lifecycle rule applied

**State:** fixed. **Found by:** a tester of the S3 protocol, who did not write the code.

**How it showed.** CopyObject and Complete lacked `x-amz-expiration`. CreateMultipartUpload and ListParts lacked `x-amz-abort-date`.

**Cause.** Only PUT, GET and HEAD asked the rules.

**Fix.** These four do too. A copy that has been kept alive has already sent its headers, and cannot.

**Test.** `TestEveryWayToWriteTellsWhatTheRulesWillDo` in `internal/s3api`, which fails without the fix.

**Cost.** One more read of the catalog after a copy or a Complete, if a rule of the bucket selects by tags.
