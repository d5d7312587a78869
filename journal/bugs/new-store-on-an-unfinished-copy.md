# Members founded a new, empty store on a copy of a bucket that was not finished

**State:** fixed. **Found by:** a tester.

**How it showed.** Nodes were started on a copy that had not yet reached `epochs/`. They opened an empty store, swept the segments, and acknowledged writes that the rest of the copy overwrote.

**Cause.** A new id was drawn whenever `epochs/` was empty, whatever else the bucket held.

**Fix.** The first epoch record is written only if the bucket has no segments or checkpoint, or has a log too, as one that has lost `epochs/` does. Otherwise the members wait, and say why.

**Test.** `TestNoStoreIsFoundedOnPartOfAnother` in `internal/metadata/identity`, which fails without the fix.

**Cost.** One listing when a store is founded.
