# Only the first of several servers was tested for If-None-Match

**State:** fixed. **Found by:** [a model's reading](../runs/reading-for-losses.md) of 38f739c0.

**How it showed.** A second server that ignored the condition passed. A rebuild's plug, if it came late, would have emptied an acknowledged segment there.

**Cause.** The test dates from when only the log, on the first server, was written with a condition.

**Fix.** Every server is tested.

**Test.** `TestEveryServerMustHonourConditions` in `internal/backing`, which failed before.
