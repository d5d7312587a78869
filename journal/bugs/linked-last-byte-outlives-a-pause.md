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

## The cork held only on an empty socket

The first test later failed in 22 of 450 runs, on two cores under the race detector. It fails only if all of its five changes are stored, which hid that 448 of 750 were.
The test's comment blamed a busy machine, but a whole run took 70 ms, far under the kernel's 200. In 501 of those 750, earlier bytes were still unsent when the last one was written.
We infer that it joined their packet, and left with the next acknowledgement.

The gateway now waits until the kernel has sent all earlier bytes, and only then looks at the lock and writes the last. None of 1,500 changes was stored, with the test as it was.
That look is now also later, so a change that is given up while a slow bucket takes its body is no longer completed: `TestTheLastByteDoesNotJoinOthersThatWaitInTheKernel`, which failed 10 times of 10 before.

Linked PUTs of 1 kB, 1 MiB and 8 MiB took 119, 131 and 229 ms before, and 122, 137 and 225 after. Those are means of 60, 60 and 30, with a standard error of about 3 ms.
`mayfly check --linked --retries --only 'backing-throttle|gateway-pause$'` with two agents and seed 83672510 found no wrong answer. On two full cores it failed for stalls of over 3 s: two with this change, and four without.
