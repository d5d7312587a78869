# A key that may only write learnt whether it had guessed an object's bytes

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A PUT with a guessed ETag in If-None-Match got 412 for a right guess.

**Cause.** Only If-Match needed the right to read.

**Fix.** So does If-None-Match, unless it is `*`.

**Test.** `TestAKeyThatMayOnlyWriteCannotGuessAtETags` in `internal/s3api` fails without the fix.

**Cost.** None expected, and none was measured.
