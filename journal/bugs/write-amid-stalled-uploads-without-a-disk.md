# Without a scratch disk, a write that arrives amid a crowd of stalled uploads waits for those behind it

**State:** open. **Found by:** the fix of [its other cases](stalled-uploads-hold-up-writes.md).

**How it showed.** In the model, with no usable scratch disk, 500 senders that stall come just before a prompt write of 8 MB under the same key, and 500 just after it. The write succeeds,
but after about 10 s, where 3 s are promised. With a disk, or if the crowd came first, it does not wait.

**Cause.** A stalled sender can be told from a prompt one only by receiving its stripe. Without a disk that takes memory, which 26 senders get at a time, each for half a second.

**What was tried.** Serving the newest first mends the case of a crowd that is already there. No order can mend this one, since the prompt write may be anywhere in the line. A shorter
trial than half a second would refuse honest senders that pause, and was not tried.

**Test.** `TestSendersThatStopKeepNobodyWaitingWhoCameAmongThemWithoutADisk` in `internal/datapath/admission`, which is expected to fail.

**What a user can do.** Keep `--scratch-dir` usable, and heed `MayflyScratchDiskFailing`.

**Cost.** None of its own. Nothing was changed for it beyond [the fix of its other cases](stalled-uploads-hold-up-writes.md).
