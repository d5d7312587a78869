# A deleted key's bytes were collected under an agent's download

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** The download broke off if the agent was paused for over 30 s, or if its gateways restarted just after it had renewed its leases.

**Cause.** Leases ran out in real time, and lived only in the gateways' memory.

**Fix.** Agents name themselves in a new header. A lease runs out in its agent's own time, which passes only while the gateway hears from it, and at the latest with the ticket (`store/leases.go`). For 12 s after its first agent has polled it, a gateway tells the collector that it cannot say what is in use.

What is left: agents of earlier versions have 30 s of real time. A restart while the agent is paused was [mended later](lease-lost-in-a-pause.md).

**Test.** `TestALeaseRunsOutOnlyWhileItsAgentIsHeard` in `internal/store`, and `TestARestartedGatewayLetsAgentsRenewBeforeAnythingIsCollected` in `internal/gateway`, which fail without the fix.

**Cost.** One header. Collection pauses for 12 s when a gateway with agents starts. What an agent read in its last 30 s stays uncollected until its tickets end, from 15 minutes to six hours, unless it is restarted.
