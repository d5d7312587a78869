# If the catalog lost the records of a few parts, the sweep would delete their bytes

**State:** open. **Found by:** review of the fixes.

**How it showed.** Only by taking a record out of etcd by hand. No way for a catalog to lose one is known. The upload then cannot be completed until that part is sent again.

**Cause.** The head counts objects, and not the parts of open uploads. Under 200 orphans are always plausible.

**Fix.** [Objects are now counted](bug-sweep-trusts-a-catalog-with-a-few-losses.md). Counting parts too would change the head and every checkpoint, which was not built. Nor was sparing all that belongs to an open upload: a part whose gateway crashed looks just the same, and its bytes would stay for as long as a forgotten upload does.

**What a user can do.** Let nothing but Mayfly write to the catalog's etcd. `mayfly fsck` finds any record that differs from the log.

**Test.** `TestTheSweepTakesNothingFromACatalogThatHasLostOnePart` in `internal/metadata/gc`, which is expected to fail.

**Cost.** None.
