# An idle leader kept an intent of the one before until its first command

**State:** fixed. **Found by:** traces of `TestUploadSeeds`.

**How it showed.** An intent stayed open for as long as the store was idle, where it should end within 4 s. No reader saw it. But a rebuild in that time would have made its write, long after the client had given up.

**Cause.** I first took it for the intents that a new leader finds, and those it did end at once. The intent had been published afterwards, by a deposed leader that had not noticed yet. The new one's judge learnt that the head had moved only when it next judged something.

**Fix.** Every 2 s an idle appender compares the head in its own tables with its judge's. That needs no call. If they differ, it takes over afresh.

**Test.** `TestAnIdleLeaderEndsTheIntentsOfTheOneBefore` in the simulation has both orders, and the second fails without the fix.
