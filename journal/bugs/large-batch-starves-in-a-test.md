# A test of the members could not fill its tables on busy cores

**State:** fixed. **Found by:** a run of CI beside other work.

**How it showed.** `TestALeaderWithFlippedBitsCopiesAndNeverGivesAWrongRecord` gave up after 460 s, before it had damaged anything.

**Cause.** The test's own. Its large batches and its counter both swap the head, and a batch that takes longer than the counter's 10 ms pause loses every time.
At a load average over 100, neither 505ead59 nor the new code ended within 170 s.

**Fix.** The two writers take turns. The batches, the counter, the damage and the assertions are the same. Beside those two runs it passed in 52 s.
