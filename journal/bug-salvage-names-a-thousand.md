# Salvage named at most 1,000 of the lost writes' blobs, and the sweep deleted the others unannounced

**State:** fixed. **Found by:** review.

**How it showed.** With 1,500 blobs that nothing named, the report had 1,000 `Unnamed` lines, and did not say that there were more.

**Cause.** It used the list of `fsck`, which is bounded.

**Fix.** Salvage lists them all.

**Test.** `TestSalvageNamesAllThatTheSweepWillDelete` in `cmd/mayfly`, which fails without the fix.

**Cost.** A longer report.
