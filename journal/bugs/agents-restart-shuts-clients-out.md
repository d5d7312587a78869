# An agent's restart refused all connections for 30 s if one reader was slow

**State:** fixed. **Found by:** a tester of agents, who did not write the code.

**How it showed.** After SIGTERM, new requests failed for longer than SDKs retry.

**Cause.** The drain closed the listener first, as a gateway's should. But an agent's clients have no other, and its successor starts only when it has ended.

**Fix.** An agent keeps listening while it waits, for up to 30 s. Then it drains for 2 s at most. To cut all requests at once would have broken those that were about to end.
From the signal on, each answer closes its connection. At first none did, and a tester showed that clients then never moved to a successor behind a Service.

**Test.** `TestAStoppingAgentTakesConnectionsWhileItWaitsForASlowReader` in `internal/agent`, which fails without the fix.
`TestALoneServerFinishesATransferThatItTookAfterItsStop` in `internal/cluster/network/connlimit` shows a late transfer that is cut off, and is expected to fail.

**Cost.** A stop can take 4 s longer, and the port is free only at its end. If there is no successor yet and long requests keep coming, the stop takes all of its time, and cuts those that are then running.

**A later find.** A tester saw a task's next download cut after 2 s, because it began just as the listener closed. Such a request now has the rest of the 30 s, as in 505ead59
(`TestARequestThatComesJustAfterTheStopOfALoneServerHasTheRestOfTheDrain` in `internal/cluster/network/connlimit`). New connections are refused meanwhile, so the first bug is left in that case.
