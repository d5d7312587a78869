# A restored store that was restarted early reported "sweep stopped"

**State:** fixed. **Found by:** [a model's reading](../runs/reading-for-losses.md) of 38f739c0.

**How it showed.** A killed backup had left many segments. The target was opened, took a write, and was restarted before its first sweep, whose brake then held.

**Cause.** The note that lifts the brake counted only for a catalog that had opened at the number of the last mark. That also missed a backup that was killed between its manifest and its mark.

**Fix.** The note has no number. Salvage, which is what the number guarded against, deletes it.

**Test.** `TestOnlyTheFirstSweepOfARestoredBackupTakesAnyNumberOfOrphans` in `internal/metadata/gc` now restarts the store, which failed before. `TestOnlyASalvageEndsTheNoteOfLeftovers` is in `internal/backup`.
