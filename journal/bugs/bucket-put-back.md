# When the bucket was put back to an earlier state, gateways that had seen later entries served the earlier ones

**State:** fixed. No fix is possible if every gateway is restarted too. **Found by:** review of ced245f.

**How it showed.** A delete was acknowledged, the members were killed, and the bucket lost all that had been written since a moment before. After the rebuild the same gateway served the key.

**Cause.** A gateway believed any head that said ready.

**Fix.** The head says at which entry its rebuild ended, with a random number that tells it from other rebuilds, and so does the answer to a commit. A gateway that has seen a later entry in another catalog refuses everything until it is restarted (`catalog/memory.go`). New writes through other gateways do not change that. [The guide](../../docs/guide/catalog.md#restoring-from-a-backup) gives both ways out. If every gateway is restarted as well, no fix is possible: the bucket is all the state there is, and it is exactly that of a whole store. A note on the nodes' disks could not be relied on, since any of them may come back empty or older.

**Test.** `TestAGatewayNeverServesAnEarlierStateThanItHasSeen` in `internal/metadata/commitlog`, which fails without the fix.

**Cost.** Format 3, for the head and for the answer to a commit. After a deliberate restore, the gateways must be restarted.

**Checked** by a tester of the log's fixes, who wrote none of this, by reading. If nobody remembers the later state, no fix is possible without a witness outside the store. Gateways that have a disk could keep a note, which would narrow it.
