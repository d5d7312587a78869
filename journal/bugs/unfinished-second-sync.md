# If the gateways were killed, nodes that started on a copy of the bucket during its second sync served the state of the first

**State:** fixed. No fix is possible for a copy that is exactly an earlier state. **Found by:** a tester.

**How it showed.** A running store was synced to another bucket, stopped, and synced again. Nodes started before the second sync had reached the log. A delete reappeared, acknowledged keys gave 404, and the sweep deleted their bytes.

**Cause.** [The objects that sort last](unfinished-copy-is-served.md) never change, so those of the first sync vouch for the second. At first only a gateway that stopped in good order left a note that sorts before the log.

**Fix.** Every mark is written with such a note. A sync in the order of the keys brings the notes first, and a rebuild then waits for the entries.

A copy that has not received a note beyond its log yet is exactly what the real bucket was at an earlier moment, so [nothing can tell](bucket-put-back.md). That is so before the sync has begun, and for the entries of the last quarter of a second if all nodes were killed at once.

**Test.** `TestASecondSyncOfTheBucketThatHasNotEndedIsNotServed` in `internal/metadata/commitlog`, which fails without the fix.

**Cost.** Twice the requests for marks: up to four more a second, for which no commit waits.
