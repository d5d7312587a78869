# An agent's restart refused all connections for 30 s if one reader was slow

**State:** fixed for transfers. Open for a small request that is slow. **Found by:** a tester of agents, who did not write the code.

**How it showed.** After SIGTERM, new requests failed for longer than SDKs retry.

**Cause.** The drain closed the listener first, as a gateway's should. But an agent's clients have no other, and its successor starts only when it has ended.

**Fix.** A stop has three steps (`connlimit.RunAlone`), and from the signal on each answer closes its connection.

1. While requests from before the signal run, the agent serves as usual.
2. While it waits for those that it took meanwhile, it still serves all but new transfers of over 1 MiB. Those wait for its end, or for 15 s, and get SlowDown.
3. It closes its port, and finishes the rest.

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

**What is left.** A small request that is taken in the second step, and then is slow (such as a long copy), still ends behind the closed port. That step now lasts half a second even if nothing is under way.
To wait for such requests with the port open would let more in, without end. `TestALoneServerKeepsItsPortOpenForASlowRequestThatItTookLast` is expected to fail; the other two tests of `port_test.go` show the gap.

**Tests.** In `internal/agent`, `TestAStoppingAgentTakesConnectionsWhileItWaitsForASlowReader` and `TestASuccessorTakesThePortOfAStoppingAgentAndOfNoOther`.
In `internal/cluster/network/connlimit`, `TestALoneServerFinishesATransferThatItTookAfterItsStop`, which failed with the first fix, and `TestABusyLoneServerEndsSoonAndCutsNothingOff`.

**Cost.** A stop can take 62 s, so the unit allows 65 and the chart 75. If no successor is started before the end, a large transfer can be put off for up to 30 s, as 505ead59 refused it.
