# Salvage can carry out a copy with bytes that its key never had

**State:** open. **Found by:** a tester.

**How it showed.** Two entries were lost, with their copies: a copy of `work` to `work.bak`, and an overwrite of `work`. A later copy of `work` to `published` survived, and something else was collected after it.
After `salvage --accept-loss`, `published` held the old `work`. The report named the key.

**Cause.** Salvage [applies a copy whose source's bytes outlived the loss](bug-salvage-carries-out-what-never-happened.md), unless another key shares them (`outlivedLoss` in `catalog/salvage_keep.go`). But the lost entries may have made that share.
A slow read that kept the old bytes from the collector misleads it in the same way. That case has no test.

**What was tried.** Without that rule neither case arises, but then one unrelated lost entry undid all later moves, as it [still does for some](bug-salvage-leaves-out-a-right-copy.md). What is left in the bucket does not tell a source that was backed up and replaced from one that nothing touched.

**What is left to try.** Let each copy log the stamp of the source that its gateway saw. That helps only later logs.

**What a user can do.** After a salvage, check or write again the target of every copy that a `Doubt` line names, also if it was carried out.

**Test.** `TestSalvageCopiesNoVersionThatALostEntryBackedUpAndReplaced` in `internal/metadata/commitlog`, which is expected to fail.
