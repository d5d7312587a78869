# A mount's open files shut every task out of its agent

**State:** fixed, before the mount was released. **Found by:** the mount's developer, with a program that opened 1,500 files of 2 MiB.

**How it showed.** Through a separate agent, the 1,274th `open` waited and failed with EIO. Until the program ended, the agent closed every new connection, also those of other tasks.

**Cause.** Each open file holds its version by one connection, and each unfinished range takes another. Nothing kept those from taking all that the agent allows.

**Fix.** Holds get half of the connections. A further file is read by its ETag, so it gets ESTALE if it is replaced meanwhile. Beyond 128 ranges, a mount breaks off those that have lain idle for a second.

One connection for all of a mount's holds would keep the versions of any number of files. It needs a request that lets a version go, and a way to begin again after the agent's restart, and was not built.

**Tests.** `TestOpenFilesLeaveConnectionsForOtherTasks` and `TestOnlyIdleRangesAreBrokenOffAndOnlyAmongMany`.
