# An agent shares nothing between slow readers

**State:** open. Each reader gets the right bytes. **Found by:** a tester of the promises, who did not write the code.

**How it shows.** Eight readers of one object, at about 25 MB/s on two agents, cost the gateways eight copies. Q78 excepts slow readers from read-ahead, but not from sharing and relaying.

**Cause.** A download whose client keeps a block waiting for 1.4 s gives up its claims, and streams from one gateway (`agent/download.go`). That keeps slow clients from holding the agent's memory.

**Not tried.** Such a download could still claim its next block alone, while the table has room.

**Test.** `TestSlowTasksOnOneMachineShareTheirDownload` in `internal/agent` is expected to fail.
