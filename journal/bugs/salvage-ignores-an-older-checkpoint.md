# Salvage gave up keys that an older checkpoint and the log still held

**State:** fixed. **Found by:** a tester.

**How it showed.** The newest checkpoint had its manifest but not its parts, as after a restore from a backup that lacks them. Salvage left no object, although the bucket held a whole older checkpoint and every entry since.

**Cause.** Salvage started only from the newest manifest, or from a newer folder of parts.

**Fix.** If anything is lost, it also tries each older checkpoint, and the start of the log. It takes one that leads to the log's end with nothing lost.

**Test.** `TestSalvageLosesNothingThatAnOlderCheckpointAndTheLogStillHold` in `internal/metadata/commitlog`, which fails without the fix.

**Cost.** None.
