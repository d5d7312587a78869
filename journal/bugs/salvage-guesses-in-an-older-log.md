# In an earlier release's log, salvage can make a copy that had been refused

**State:** fixed in format 7: [salvage judges nothing after a loss](../salvage.md#format-7-salvage-never-guesses), so the key is in doubt. The rest of this entry is about the salvage before that. **Found by:** review of the fixes.

**How it showed.** It takes an entry that is lost together with its copy, in a log from before format 4.
If that entry created a bucket, and another user's refused CreateBucket of the name survived, salvage [gave that user the bucket](salvage-gives-a-bucket-to-a-stranger.md).
If it replaced the source of a copy whose gateway had read that source just before, the copy, which had been refused, is made. The report names it.

**Cause.** Such a log has [no forecasts](salvage-leaves-out-a-right-copy.md). What survives is the same as if the lost entry had held something else, and the request had succeeded.

**Fix.** Salvage no longer guesses an owner. A bucket that such a log creates after a lost entry is ownerless, and the report says who asked for it. An operator who knows that this account did create it says so with `--created-by`,
and it is then kept as it was. An earlier attempt lacked that, and so took buckets from their rightful owners.

**What is left.** A copy has no such third state: its key holds the source's bytes, or it does not. Two histories leave the very same bucket, and in one the copy was acknowledged, and in the other refused. So any salvage is wrong in one of them.
It leaves the copy out if that raced with a lost entry, or if a surviving command was for its source. Otherwise it keeps what was most likely an acknowledged write, and sets aside the version that this replaced.

**What a user can do.** Before `--accept-loss`, check each `Doubt` about a Copy that says "applied". Such a log ends with the first checkpoint after the upgrade.

**Test.** `TestSalvageOfAnOlderLogGivesNoBucketToAStranger` in `internal/metadata/commitlog`, which fails without the fix. `TestSalvageOfAnOlderLogMakesNoCopyThatWasRefused`, beside it, is expected to fail.

**Cost.** In such a log the operator must name the owner of each bucket that was created after a lost entry. A few more copies that were right are left out. They are reported, and their bytes are kept.
