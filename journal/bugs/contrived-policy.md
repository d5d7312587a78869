# A contrived policy stalled other users' deletes for 9 s

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** One user issued itself patterns like `*aaa…b`, and sent batches of long keys that they refuse. Those held the budget for documents
while they were judged.

**Cause.** `policy.Match` backtracked, so its time was the product of the two lengths.

**Fix.** It follows all places in the pattern at once, as bits, so each character costs a few operations on at most 32 words.
A tester then did the same with a hundred short patterns. So of the batches that are dear to judge, a gateway now serves one at a time, and the others get SlowDown.

**Test.** `TestNoPatternMakesMatchBacktrack` in `internal/s3api/policy` fails without the fix.
So does `TestOnlyOneBatchThatIsDearToJudgeIsServedAtATime` in `internal/s3api`.

**Cost.** A pattern with a wildcard before its end now allocates. That was not measured.
