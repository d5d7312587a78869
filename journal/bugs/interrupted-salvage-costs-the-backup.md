# After an interrupted salvage, the next backup erased the last copy of the lost write

**State:** fixed. **Found by:** a tester of backups, who did not write the code.

**How it showed.** Salvage got Ctrl-C just after it had stored its manifest. The store served, and its next backup replaced the one that still had the lost write. So it did after a whole salvage, if both manifests of the target were damaged.

**Cause.** A backup knows a salvage only by its record under `epochs/`, and that was written after the manifest, which commits the salvage. And a backup compared the store with its last run only if it could read that run's manifest.

**Fix.** The record comes first, and names the checkpoint's number. It counts only for a history that has reached that number, so the manifest still decides all at once. Members delete the record of a salvage that they have called off.
A backup finds its last run by the mark, and that run's trace by any key in its folder. If the folder is gone too, the target is refused.

**Options.** A plain record before the manifest would void the members' notes and end the backups for a salvage that never happened. A field in the manifest is gone with the next checkpoint.

**Cost.** Two more listings for each backup.

**Tests.** `source_test.go` in `internal/backup`.
