# If one entry had another in its place, salvage threw away every sound entry before it

**State:** fixed. **Found by:** a tester.

**How it showed.** An older backup was restored and written to once, and then a newer one was restored with `aws s3 sync --delete`. The sync passed over one entry, since the sizes were equal, and the rebuild rightly refused.
`salvage --accept-loss` then left out all 22 entries up to that one. Of 40 keys 21 were gone, and their segments were swept.

**Cause.** Salvage followed the chain of hashes back from the newest mark alone, and took all that lay before a break for void.

**Fix.** The chain is taken up again at each older mark (`commitlog/salvage.go`). The few entries between that mark and the break may belong to either history. They are still left out and reported, but the versions that they bring are now `Kept`.
A run of entries that ends at a gap is judged by its own marks too.

**Test.** `TestSalvageKeepsTheMarkedEntriesBeforeOneOfAnotherHistory` and `TestSalvageSetsAsideAnUnmarkedWriteBeforeAnEntryOfAnotherHistory` in `internal/metadata/commitlog`, which fail without the fix.

**Cost.** Salvage lists the marks.
