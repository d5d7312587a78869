# An agent's renewal voided its running downloads, if its profile had moved to a second key

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** In a usual rotation, with both keys valid, a download broke at 31 of 63 MB when its gateway died.

**Cause.** A ticket is sealed to the key or role from which the agent's keys come. The agent showed every ticket with its newest key.

**Fix.** A download remembers its holder, and the agent the key and the configuration of its last 16 holders (`agent/holders.go`). It renews a former holder's key only while a download needs it.
Gateways could have sealed a ticket anew instead, but that would let one key pass its tickets to another. If the former key came from a program that now yields the second, it serves only until it expires, and a ticket ends with its key.

**Tests.** In `internal/agent`, `TestADownloadOutlastsAChangeOfItsAgentsKey` fails without the fix, and `TestAFormerHoldersKeyIsRenewedFromItsOwnSource` has the renewal. The tester's case now arrives whole.

**Cost.** One look into a small table for each block.
