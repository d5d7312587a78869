# A salvage that failed stopped later rebuilds, and one that was paused undid later writes

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** After `salvage --accept-loss` had failed or given up, putting the lost entry back no longer helped, although `fsck` passed. If salvage was paused before its manifest, and the entry was put back meanwhile, the next rebuild served without the writes since.

**Cause.** Its parts lay with those of other checkpoints, and so looked like proof that 2,048 more entries had been applied. And nothing kept the old log from going on.

**Fix.** Its parts have a folder of their own. It [claims the log's next number](../../docs/design/format.md#salvage) first, and whoever would go beyond that claim races it for the key of its manifest.

**Test.** `TestAfterAFailedSalvagePuttingTheEntryBackIsEnough`, `TestAFailedSalvageCanBeRepeated` and `TestAPausedSalvageUndoesNoLaterWrite` in `internal/metadata/commitlog`, which fail without the fix.

**Cost.** Format 3. None expected in speed, not measured.
