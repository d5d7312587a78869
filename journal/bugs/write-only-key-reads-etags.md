# A key that may only write learnt whether it had guessed an object's bytes

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A PUT with a guessed ETag in If-None-Match got 412 for a right guess.

**Cause.** Only If-Match needed the right to read.

**Fix.** So does If-None-Match, unless it is `*`.
A tester found the twin: a guest whose ACL grants only WRITE. It now needs READ on the bucket for any condition on an ETag.

**Test.** `TestAKeyThatMayOnlyWriteCannotGuessAtETags` in `internal/s3api` fails without the fix.
So does `TestAGuestThatMayOnlyWriteCannotGuessAtETags`.

**Cost.** None expected, and none was measured.
