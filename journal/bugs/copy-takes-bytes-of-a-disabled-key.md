# A copy or a Complete replaced a sound object with one under a disabled KMS key

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** An upload's parts were under the keys A, B and A, and B had been disabled for over two minutes. Its Complete got 200, as did a copy of such an object. The target then gave 403.

**Cause.** [Only reads asked about every segment](middle-part-outlasts-its-key.md). A copy asked about the two ends, and a Complete about the oldest part.

**Fix.** Both now ask about all the bytes that they take over, but for parts of the last two minutes. They keep their connection alive meanwhile.
A tester of this fix showed the same for a PUT or part whose body takes over two minutes. Such a body is now asked about before it takes effect, and gets 503 if a key is refused.

**Test.** `TestNoBytesOutlastAnEarlierDefaultKey` and `TestALongPutReplacesNothingWithBytesOfADisabledKey` in `internal/s3api` fail without the fix.

**Cost.** Only under KMS: one GET for each such segment. By calculation that is 0.1 s for each GB. Not measured.
