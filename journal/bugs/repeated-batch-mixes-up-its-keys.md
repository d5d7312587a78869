# A repeated DeleteObjects mixed up its keys if its rights had changed

**State:** fixed. **Found by:** [a model's review](../runs/newcomer-trial.md#the-review) of 5d5e0627.

**How it showed.** A batch named `a` and `b`, and its policy allowed only `b`. The gateway failed after the commit, and the agent's repeat met a wider policy. `a` was answered as deleted and stayed, and `b` was deleted again, which undid a later PUT.

**Cause.** A key's id is the write's id plus its place, and places were counted after the refused keys had been dropped.

**Fix.** Refused keys keep their places, and are recalled too. One that an earlier try has deleted is answered so.

**Test.** `TestARepeatedBatchKnowsItsKeysThoughItsRightsHaveChanged` in `internal/s3api`, which fails without the fix.

**Cost.** None.
