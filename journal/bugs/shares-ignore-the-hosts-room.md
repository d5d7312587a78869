# On hosts, one shard can take all the room, and pins can take all the memory

**State:** open. **Found by:** a tester, on the real programs.

**How it shows.** It happens if `--max-instances` is above the hosts' room, as the chart's default may be. Other data is then read from the bucket, and `mayfly status` gives the wrong advice.

**Cause.** `Pool.width`, `mayPin` and `addGhost` go by the cap.

**A way to a fix.** Tell each pool its share of `Hosts.Supply`, and use that wherever the cap is used.

**Expected to fail:** `TestOneShardLeavesAnotherRoomOnTheHosts`, `TestPinsTakeHalfOfTheRoomThatTheHostsHave`.
