# A copy or a Complete replaced a sound object with one under a disabled KMS key

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** An upload's parts were under the keys A, B and A, and B had been disabled for over two minutes. Its Complete got 200, as did a copy of such an object. The target then gave 403.

**Cause.** [Only reads asked about every segment](middle-part-outlasts-its-key.md). A copy asked about the two ends, and a Complete about the oldest part.

**Fix.** Both now ask about all the bytes that they take over, but for parts of the last two minutes. They keep their connection alive meanwhile.

**Test.** `TestNoBytesOutlastAnEarlierDefaultKey` in `internal/s3api` fails without the fix.

**Cost.** Only under KMS: one GET for each such segment. By calculation that is 0.1 s for each GB. Not measured.
