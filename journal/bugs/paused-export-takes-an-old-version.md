# A paused export took a version that was replaced before it began

**State:** fixed. **Found by:** [a model's review](../runs/newcomer-trial.md#the-review) of 5d5e0627.

**How it showed.** A write was acknowledged, and its intent was not settled yet. A view read the log, and was paused. The key was written again, and the intent's bytes were collected. The view then cancelled the intent, and showed the version before. After a witnessed write it put the key in doubt.

**Cause.** The view judged as a rebuild does, which has no collector beside it. A backup's hold keeps those bytes, but an export has none.

**Fix.** A view believes that such bytes are lacking only if the log still has the intent after they were missed.

**Test.** `TestAViewDoesNotTakeACollectedWriteForAFailedOne` in `internal/metadata/commitlog`, which fails without the fix.

**Cost.** Beside writes, a view usually reads the log's end twice.
