# Stalled uploads fail other writes, or delay them by 6 to 18 s

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** In three ways: beside one upload to the bucket that hangs, on a gateway without a scratch disk, and when the other write has several stripes.

**Cause.**

1. One old upload made the bucket count as slow. That rations memory, and turns off every defence against slow senders.
2. Without a disk nobody can start there, so each of 1,000 senders held memory for half a second, in order of arrival.
3. Only a write of up to 32 MiB stayed on the disk. The first stripes of longer ones were all uploaded, ahead of the write that went on.

**Fix.**

1. The bucket is not blamed while stripes are overdue and none waits for a turn. An old upload that a quick one of like size has passed no longer counts at all.
2. In a crowd without a disk, the newest write goes first. One that many more stalled senders follow within half a second [still waits for those](write-amid-stalled-uploads-without-a-disk.md).
3. A write of any length whose first stripe went to the disk sends its first 40 MiB there, before anything is uploaded.

**Test.** `TestOneUploadThatHangsDoesNotLetStalledSendersHoldUpOthers`, `TestSendersThatStopKeepNobodyWaitingWithoutADisk` and a new case of `TestSendersThatStopKeepNobodyWaiting`
in `internal/datapath/admission`, and `TestALongWriteThatStallsOnTheDiskSoonAfterItsFirstStripeSendsTheBucketNothing` in `internal/datapath`. All fail without the fix.

**Cost.** A long write that starts on the disk takes up to 40 MiB of it, and its upload begins later. Not measured.
