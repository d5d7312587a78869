# Through a crowded agent, a download of an object of many parts ends with its gateway

**State:** open. **Found by:** a tester. It came with [the bound on tickets](bug-many-parts-exhaust-memory.md).

**How it showed.** Beside 950 stalled readers of 2 GB in 400 parts, a prompt download broke off after 11 MB when its gateway was killed. Beside 300 it went on.
By arithmetic, 27 readers are enough with 10,000 parts. The client sees a broken connection, and no wrong byte.

**Cause.** Tickets of over 16 KiB, for more than about 300 parts, share a budget. A download that finds no room goes without one (`agent/read.go`), and nothing can resume it.

**What was tried.** No fix was built. SlowDown before the body would let stalled readers fail these downloads with no fault at all. Undoing the bound brings back
an agent at three times its memory limit, which endangers all its requests. What is left to try is to fetch such an object in ranges, with tickets that name only the blobs of their range.

**Test.** `TestADownloadKeepsItsTicketWhateverOthersHold` in `internal/agent`, which is expected to fail. It shows the loss of the ticket, and kills no gateway.

**What a user can do.** Repeat the download. Upload in larger parts, or raise the agent's `--memory-limit`, of which tickets have a sixteenth.
