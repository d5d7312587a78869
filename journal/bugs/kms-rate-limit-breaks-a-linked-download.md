# KMS's rate limit broke linked downloads in mid-body

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** For 1.5 s the later ranges of a cold object got 400 `KMS.ThrottlingException`. Its download ended after 30 of 48 MiB, and the agent logged that the object had changed.

**Cause.** Any 4xx that was not listed counted as the bucket's last word, and a refused range as a change of the object.

**Fix.** The SDK's own list of the codes of rate limits, with or without `KMS.` before them, counts as SlowDown (`linked/send.go`). KMS's three codes for its own failures count as an outage. Reads repeat both for 3 s, and writes answer 503.

**Cost.** A client sees SlowDown where S3 would have said `KMS.ThrottlingException`.

**Test.** `TestAPassingFaultOfKMSIsNotTakenForAChangeOfTheObject` in `internal/s3api` fails without the fix.
