# If the catalog had lost a few objects, the sweep deleted their bytes

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** With one version's record taken out of the catalog, the next sweep deleted its segments, so that a rebuild could no longer bring the object back. No way for a catalog to lose a record is known.

**Cause.** The brake went by numbers alone: under 200 blobs were always plausible, and condemned ones never counted.

**Fix.** The head counts the objects that the log has made. Before a sweep deletes anything, it counts the records, and if even one is lacking it stops and raises `MayflySweepStopped`.

[Parts are counted too](sweep-trusts-the-catalog-for-parts.md). The count cannot show what the log itself has lost: a rebuild refuses such a log, and `mayfly salvage` lists the bytes that will be swept.

**Test.** `TestTheSweepTakesNothingFromACatalogThatHasLostOneObject` in `internal/metadata/gc`, which fails without the fix.

**Cost.** One more scan of the objects in a sweep that has found orphans; not measured.
