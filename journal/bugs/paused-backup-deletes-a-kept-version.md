# A paused backup deleted bytes that the next one needed

**State:** fixed. **Found by:** [a model's review](../runs/newcomer-trial.md#the-review) of 5d5e0627.

**How it showed.** A backup ran while an overwrite was staged, and was paused before it deleted the old version from the target. The overwrite failed. The next backup found the old version in the target, and finished. The first then deleted it.

**Cause.** A backup took whatever its own state lacked for gone. But that state settles intents which the store may cancel. The reverse was known: a write that is cancelled can be committed again.

**Fix.** A segment leaves the target only if the log had released it when the run began, or the store's bucket no longer has it. Sparing only what open intents replace would have left the reverse case.

**Test.** `TestAPausedBackupOfAWriteThatFailsSparesTheVersionBefore` in `internal/backup`, which fails without the fix.

**Cost.** A HEAD for most segments that are deleted. What is replaced just as a run begins stays until the next.
