# Before Linux 6.15, a reader beside a crowd of slow ones can wait 5 s

**State:** open, on kernels before 6.15. **Found by:** the checker, in [seed 9208](../runs/four-failed-runs.md#one-slow-reader-beside-a-crowd-9208). The answer is right.

**How it showed.** Beside 1,000 slow clients, a reader that had paused waited 5.6 s for its next bytes.

**Cause.** A kernel that is short of memory for sockets drops bytes for which it had promised room, and the sender doubles its pause before each new try.

**What was tried.** `network.ResendSoon` bounds that pause to 1 s, by a socket option that older kernels lack. Smaller buffers in the gateway cannot prevent the shortage, which is mostly on the readers' side.

**What a user can do.** Run gateways and agents on Linux 6.15 or later.

**Test.** `TestASenderWhoseBytesAreDroppedTriesAgainWithinASecond` in `internal/cluster/network` is allowed to fail on an older kernel. That it fails there was seen by asking for an option that no kernel has.

**Cost.** None on an older kernel, where the option does nothing. On a newer one, a reader that has gone silent is sent a packet every second, and is given up after 5 minutes. Not measured.

**Checked** by a tester of the log's fixes, who wrote none of this, by reading. No fix is possible for a direct client's socket, but an agent could ask again on a new connection. That is not built.
