# An agent's restart refused all connections for 30 s if one reader was slow

**State:** fixed. **Found by:** a tester of agents, who did not write the code.

**How it showed.** After SIGTERM, new requests failed for longer than SDKs retry.

**Cause.** The drain closed the listener first, as a gateway's should. But an agent's clients have no other, and its successor starts only when it has ended.

**Fix.** A stop has four steps (`connlimit.RunAlone`), and from the signal on each answer closes its connection.

1. While requests from before the signal run, the agent serves as usual.
2. While it waits for those that it took meanwhile, it still serves all but new transfers of over 1 MiB. Those wait for its end, or for 15 s, and get SlowDown.
3. While it finishes the rest, every new request waits in that way. If that takes over half a second, it goes back to the second step, once.
4. It closes its port.

Each request has 30 s, from the signal or from its own start. A successor that finds the port taken asks for it, and a stopping agent frees it at once (`agent/succession.go`).

**What failed.** The first fix had no second step. Overlapping downloads of 4 s then kept the agent open for all of its 30 s, three of them were cut, and a successor could not bind the port: all worse than in 505ead59.
At first no answer closed its connection either, so clients never moved to a successor behind a Service. Socket activation was not built, since it helps only under systemd.

| four tasks that download for 4 s each | the stop takes | failed tries | cut |
| --- | --- | --- | --- |
| 505ead59 | 7 s | 12 to 16 | 0 |
| the first fix | 32 s | 1 | 3 |
| now, in one run | 7 s | 1 | 0 |

**A gap,** found by a tester of this fix: a download that began on a kept connection 0.2 s after the signal closed the port for all of its 22 s. With nothing under way, the third step had begun at once.
The second step now also waits until the connections from before the signal have rested, and the third begins no long transfer. In the tester's case the port is now closed for 0.1 s.

**Another gap.** The third step used to close the port. So a small request that was taken in the second, and then was slow, such as a long copy, shut clients out until it ended.
To serve on beside such requests would let more in, without end. To hold all new ones at once would stall every task for one copy. So it serves on once, and holds after that.
The tests of `port_test.go` show both gaps.

**Tests.** In `internal/agent`, `TestAStoppingAgentTakesConnectionsWhileItWaitsForASlowReader` and `TestASuccessorTakesThePortOfAStoppingAgentAndOfNoOther`.
In `internal/cluster/network/connlimit`, `TestALoneServerFinishesATransferThatItTookAfterItsStop`, which failed with the first fix, and `TestABusyLoneServerEndsSoonAndCutsNothingOff`.

**Cost.** A stop can take 62 s, so the unit allows 65 and the chart 75. If no successor is started before the end, a large transfer can be put off for up to 30 s, as 505ead59 refused it.
