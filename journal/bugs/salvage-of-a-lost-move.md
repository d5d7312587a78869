# Salvage of a lost move let the sweep delete the object's bytes

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** An object was copied to a new name and deleted. The entry with the copy was lost. After salvage neither name had it, and the sweep deleted its bytes, although its own entry had survived.

**Cause.** Salvage replayed the delete, and could not know of the copy.

**Fix.** Any version that is removed after a loss, and that a lost entry could have copied, is kept if its bytes are still in the bucket. It becomes a private object in a new bucket of the same owner, and salvage prints both names (`catalog/salvage_keep.go`). And with [a copy of each entry](last-entry-lost-without-a-mark.md), one lost object needs no salvage.

**Test.** `TestSalvageKeepsTheBytesOfAMoveWhoseCopyIsLost` in `internal/metadata/commitlog`, which fails without the fix. The random histories now demand that what any key had in the end is still there, unless its own entry is lost.

**Cost.** After a salvage, some versions that were rightly deleted are kept too, until their owner deletes that bucket.
