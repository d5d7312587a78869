# After an interrupted upgrade, `fsck` missed the copy of a manifest

**State:** fixed. **Found by:** a tester of upgrades, who did not write the code, in 2 of 22 interrupted upgrades.

**Cause.** By reading, the migration had ended between its manifest and the copy. The upkeep finishes a checkpoint whose last entry is still in the log, but a migration's or a salvage's has none. So the copy counted as lost until the next repair.

**Fix.** A rebuild creates the copy of the manifest that it opens. The interrupted upgrades were not run again.

**Cost.** One request in each rebuild, beside others.

**Test.** `TestARebuildStoresTheCopyOfAManifestThatHasNone` in `internal/metadata/commitlog`.
