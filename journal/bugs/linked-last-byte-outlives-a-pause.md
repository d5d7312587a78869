# A gateway that was paused for longer than its lock could still complete a linked PUT

**State:** fixed. **Found by:** review.

**How it showed.** Only in the tests below. On versitygw such a PUT [can undo a later change](linked-write-held-for-minutes.md).

**Cause.** A pause could fall between the last look at the lock and the write to the socket. And a gateway that was paused after the write, and cut
off too, could not close the socket, whose kernel went on sending for a quarter of an hour.

**Fix.** The last bytes are written with `TCP_CORK`. The gateway then looks at the lock again, and resets the connection if that is no longer good. If
it is paused after the write, the kernel sends them within 200 ms, which is in time. So a late byte now takes a long pause just before the write, and
another of 200 ms just after it. The kernel also drops a link's connection when bytes go unacknowledged for 25 s. Both need Linux.

**Test.** `TestAGatewayThatIsPausedJustBeforeItsLastWriteTakesThatBack` and `TestTheKernelGivesUpAChangeBeforeItsLockLapses` in `internal/linked`,
which fail without the fix.

**Cost.** A few system calls for each change. Not measured.
