# Salvage named at most 1,000 of the lost writes' blobs, and the sweep deleted the others unannounced

**State:** fixed. **Found by:** review, and a tester.

**How it showed.** With 1,500 blobs that nothing named, the report had 1,000 `Unnamed` lines, and did not say that there were more. Afterwards `fsck` named only 1,000 of the keys whose bytes were gone.

**Cause.** The lists of `fsck` were bounded, and salvage used one.

**Fix.** Salvage lists them all, and `fsck` every damaged key.

**Test.** `TestSalvageNamesAllThatTheSweepWillDelete` in `cmd/mayfly` and `TestAuditNamesEveryDamagedKey` in `internal/metadata/gc`, which fail without the fix.

**Cost.** A longer report.
