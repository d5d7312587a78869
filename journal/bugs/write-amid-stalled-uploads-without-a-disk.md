# Without a scratch disk, a write that arrives amid a crowd of stalled uploads waits for those behind it

**State:** open. **Found by:** the fix of [its other cases](stalled-uploads-hold-up-writes.md).

**How it showed.** In the model, with no usable scratch disk, 500 senders that stall come just before a prompt write of 8 MB under the same key, and 500 just after it. The write succeeds,
but after about 10 s, where 3 s are promised. With a disk, or if the crowd came first, it does not wait.

**Cause.** A stalled sender can be told from a prompt one only by receiving its stripe. Without a disk that takes memory, which 26 senders get at a time, each for half a second.

**What was tried.** Serving the newest first mends the case of a crowd that is already there. No order can mend this one, since the prompt write may be anywhere in the line. A shorter
trial than half a second would refuse honest senders that pause, and was not tried.

**Why no fix is harmless.** A sender may stall just before its stripe's last byte, so each trial needs a stripe of memory for as long as a silence must last to count. To try 1,000 within 3 s, 26 at a time, that silence
must be under 80 ms. One lost packet can silence an honest sender for 200 ms, and without a disk a failed trial is a refusal. So the delay could only be traded for failed writes. Nobody else has checked this argument.

**Test.** `TestSendersThatStopKeepNobodyWaitingWhoCameAmongThemWithoutADisk` in `internal/datapath/admission`, which is expected to fail.

**What a user can do.** Keep `--scratch-dir` usable, and heed `MayflyScratchDiskFailing`.

**Cost.** None of its own. Nothing was changed for it beyond [the fix of its other cases](stalled-uploads-hold-up-writes.md).
