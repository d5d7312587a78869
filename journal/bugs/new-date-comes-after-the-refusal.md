# A date that was read again after a 412 failed again

**State:** fixed. **Found by:** a tester of [an earlier fix](date-lies-in-the-future.md), who did not write it.

**How it showed.** A key was written twice in a second. A client that quoted its date, and read that again after each 412, got two to four of them.

**Cause.** The version's new date was committed in the background, after the answer. The test hid that by a sleep.

**Fix.** The refusal waits for that commit, for up to a second. A batch of deletes makes one commit for all its keys.

**Cost.** Such a 412 takes one commit longer.

**Test.** `TestTheSecondVersionInASecondGetsADateOfItsOwnOnceThatHasBegun` in `internal/store` no longer sleeps, and fails without the fix.
