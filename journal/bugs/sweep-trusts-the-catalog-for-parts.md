# If the catalog lost the records of a few parts, the sweep deleted their bytes

**State:** fixed. **Found by:** review of the fixes.

**How it showed.** Only by taking a record out of etcd by hand. No way for a catalog to lose one is known. The upload then could not be completed, even after a rebuild, until that part was sent again.

**Cause.** The head [counted objects](sweep-trusts-a-catalog-with-a-few-losses.md), and not the parts of open uploads. Under 200 orphans are always plausible.

**Fix.** The head counts parts too, and the sweep stops if a record of either kind is lacking. A rebuild counts them as it ends, so checkpoints are as they were.

**Test.** `TestTheSweepTakesNothingFromACatalogThatHasLostOnePart` in `internal/metadata/gc`, which fails without the fix. The random histories of salvage check the count after every entry and every rebuild.

**Cost.** Format 4, for the head. One more scan of the parts in a rebuild, and in a sweep that has found orphans; not measured.
