# A bucket that was put back under running members was repaired and swept, so that a replaced key had neither version

**State:** fixed. **Found by:** a tester.

**How it showed.** The object server came back on a snapshot of its disk, while the members ran on. `status` found no problem. After a restart a replaced key gave 503 for good, and none of the snapshot's segments was left.

**Cause.** [Going back](bug-bucket-put-back.md) was noticed only in a rebuild. The leading gateway took the missing tail for a loss, wrote the live catalog's checkpoint over the restored log, and swept the restored segments as orphans.

**Fix.** Before a repair, a checkpoint or a sweep, it looks whether an entry is gone with its copy. If so, it looks for the bytes of every version since the checkpoint. If any are gone too, it changes nothing, answers 503
and says that the bucket has gone back (`commitlog/putback.go`). If none are, every acknowledged write is still there, and the log is repaired as before.

Other gateways may go on serving the later state until the members restart. A write that they take meanwhile lies beyond a gap, so that rebuild waits for the operator.

**Test.** `TestTheUpkeepLeavesABucketAloneThatWasPutBackUnderIt` and `TestNoCheckpointThatIsDueGoesToABucketThatWasPutBack` in `internal/metadata/commitlog` and `TestTheSweepTakesNothingFromABucketThatWasPutBack` in `internal/metadata/gc`, which fail without the fix.

**Cost.** The log is listed once more before each checkpoint, and each sweep that has found orphans. If an entry, its copy and a recent segment are really lost together, the repair waits for `mayfly fsck --repair`.
