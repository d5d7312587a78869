# `fsck` and `export` reported a lost checkpoint on a sound store

**State:** fixed. **Found by:** a tester, who began `fsck` while a checkpoint was being written.

**Cause.** A view reads its checkpoint's tables from the bucket as it needs them. It moved to a newer checkpoint only if that was beyond its head. One that had already read the log past the new checkpoint kept to tables that the store then deleted.

**Fix.** A view moves to the newest checkpoint whenever it reads the log again. If a table goes missing during that step itself, and a newer checkpoint exists, the step is repeated.

**Cost.** The view replays the entries after the new checkpoint once more.

**Test.** `TestAViewWhoseLogIsPastANewCheckpointMovesToItsTables`.
