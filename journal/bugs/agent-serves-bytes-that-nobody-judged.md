# An agent served bytes that no gateway had judged for their reader

**State:** fixed. **Found by:** testers.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A guest kept a file open after the object was made private, and read all of it whenever the owner read it through the same agent | A read from the disk asked `lease.isGood`, but a claim on another download's block did not. An ordinary GET has just been judged, but an open file may be days old | Every claim on a block that the download did not fetch itself asks too. A gateway's answer with bytes counts as a confirmation, so a download that fetches most of its blocks asks nothing more | `TestARevokedHoldGetsNoBytesThatAnotherTaskHasFetched` |
| Found by reading: a ticket was renewed although its KMS key was disabled, and the renewal lets bytes come from the disk | Only a request for bytes checked the key | A renewal checks the right, the link and the key | `TestNoTicketIsRenewedOnceItsKeyIsRefused` |
| For 10 s after the bucket's default became a KMS key, new objects reached the agent's disk in the clear | Gateways learnt from each other that KMS is in use by a note in the catalog, which they wrote and read every 5 s | A gateway that has seen a key writes the note before its body takes effect. One that has not reads it before it lets an agent keep an object | `TestTheFirstObjectUnderAKMSKeyStaysOffTheDiskAtAGatewayThatHasSeenNone` |
| After `mayfly evict`, an agent served the object from files that its predecessor had just left | It found those files at its next survey, after the eviction | An eviction starts a survey, which removes every file of another process that is older than the eviction | `TestAnEvictionRemovesFilesThatAnEndedProcessHasLeft` |
| With one of two gateways paused, 60 downloads from the disk stalled for 14 s | The agent had 16 places for renewals, and each was held until the silent gateway had timed out | Each gateway has 16 places of its own | `TestRenewalsAtASilentGatewayHoldUpNoReadFromTheDisk` |

Each test fails without its fix.

**Cost.** A download that lives on other downloads' blocks renews its ticket every 1.8 s, where it did every 8. In a store without KMS, a GET through an agent with a disk takes one more read of the catalog, unless its first byte is on that disk. Where two processes share a cache, an eviction costs each the other's files of the last 10 s. None of this was timed.

**Left.** An intent that a rebuild makes, after its gateway died between storing the store's very first bytes under a key and writing the note, is unknown to the other gateways until one of them sees a key itself.
