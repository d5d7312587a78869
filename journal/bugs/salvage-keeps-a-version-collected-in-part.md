# Salvage kept a version whose later segments had been collected

**State:** fixed. **Found by:** review.

**How it showed.** An entry was lost with its copy, and the collector had died after it had deleted only some segments of a replaced version of 30 MiB. Salvage reported that version as `Kept`, and `fsck` then failed for its 8 missing segments.
Where a later copy was left out, the key itself got such a version back. It was listed, and could not be read.

**Cause.** Salvage takes bytes that are gone as proof that no key had them in the end. But it looked only for each blob's first segment, and the collector deletes in several requests at once.

**Fix.** It looks for every segment, as the check for [a bucket that was put back](restore-under-running-members.md) does (`commitlog/salvage_bytes.go`). What is left of such a blob is reported as `Unnamed`.

**Test.** `TestSalvageKeepsNoVersionThatWasCollectedInPart` in `internal/metadata/commitlog`, which fails without the fix. In the first case only the whole version beside it is kept now, and `fsck` passes.

**Cost.** Salvage lists once for each stripe of a version that was replaced since the checkpoint, where it listed once for each blob. If the bucket has really lost a later segment of such a version, the rest is reported and no longer kept.
