# A copy without a condition got 409 if its source was overwritten meanwhile

**State:** fixed. **Found by:** a tester of commits, who did not write the code.

**How it showed.** A third to a half of a guest's copies, and of those that named a checksum, were refused. No SDK repeats a 409.

**Cause.** Such a copy must look at its source first, and then requires that version. It gave up at the first loss.

**Fix.** It begins again, with its rights and conditions judged anew, in the loop that linked copies use. After ten losses or 10 s it gets 503, which SDKs repeat.

**Test.** `TestAGuestsCopyIsJudgedAnewIfItsSourceIsReplacedMeanwhile` in `internal/s3api`, which fails without the fix.

**Cost.** None for a copy that wins.
