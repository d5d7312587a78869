# A bucket that was put back while a checkpoint was being written lost its restored log

**State:** fixed. **Found by:** `TestNoCheckpointThatIsDueGoesToABucketThatWasPutBack`, which failed in 16 of 30 runs on busy cores.

**How it showed.** That test puts the bucket back at the very moment of the upkeep's poll. If the poll had just [looked at the bucket](restore-under-running-members.md), its checkpoint was written into the restored one, and replaced that log.

**Cause.** The upkeep looked only before it wrote the parts, which can take minutes.

**Fix.** It looks again between the parts and the manifest. If that fails it deletes the parts, which would make a rebuild of the restored bucket refuse.
A restore between that look and the manifest is not seen, nor is one during a repair. The bucket has no request that could make the two one step, which belongs to [the open bug](restore-under-running-members.md): stop the members first.

**Test.** `TestACheckpointIsGivenUpIfTheBucketIsPutBackWhileItIsWritten` in `internal/metadata/commitlog`, which fails without the fix. The older test is unchanged.

**Cost.** One more reading of the manifest and listing of the log for each checkpoint. Not measured.
