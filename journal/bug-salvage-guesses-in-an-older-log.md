# In an earlier release's log, salvage can carry out a request that had been refused

**State:** open. **Found by:** review of the fixes.

**How it showed.** It takes an entry that is lost together with its copy, in a log from before format 4.
If that entry created a bucket, and another user's refused CreateBucket of the name survives, salvage [gives that user the bucket](bug-salvage-gives-a-bucket-to-a-stranger.md).
If it replaced the source of a copy whose gateway had read that source just before, the copy, which had been refused, is made. The report names each of them.

**Cause.** Such a log has [no forecasts](bug-salvage-leaves-out-a-right-copy.md). What survives is the same as if the lost entry had held something else, and the request had succeeded. So no salvage can be right in both cases.

**What was tried.** Salvage was made to leave every such bucket ownerless. That took buckets from their rightful owners in all twelve random histories, after the loss of any earlier entry, and `--bucket-owner` can give them only to one account.
So it was taken out. Copies are now left out if they raced with a lost entry, or if a surviving command was for their source. The random histories had made a wrong one without that.

**What a user can do.** Before `--accept-loss`, check each `Doubt` that says "applied". Such a log ends with the first checkpoint after the upgrade.

**Test.** `TestSalvageOfAnOlderLogGivesNoBucketToAStranger` in `internal/metadata/commitlog`, which is expected to fail. `TestSalvageOfRandomHistoriesOfOlderFormats` now demands that no copy is made that never was.

**Cost.** In such a log a few more copies that were right are left out. They are reported, and their bytes are kept.
