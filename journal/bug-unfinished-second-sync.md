# If the gateways were killed, nodes that start on a copy of the bucket during its second sync serve the state of the first

**State:** open. **Found by:** a tester.

**How it showed.** A running store was synced to another bucket, stopped, and synced again. Nodes started before the second sync had reached the log. A delete reappeared, acknowledged keys gave 404, and the sweep deleted their bytes.

**Cause.** [The objects that sort last](bug-unfinished-copy-is-served.md) never change, so those of the first sync vouch for the second.

**Fix, in part.** A gateway that stops in good order notes the last entry that it has seen, under a key that sorts first. A sync in the order of the keys brings that first, and a rebuild then waits for the entries. `TestASecondSyncOfAStoppedStoreIsNotServedUntilItHasTheLog` fails without that. It costs a PUT at a gateway's exit, which waits half a second at most, and a listing in a rebuild. Gateways that are killed leave no such note.

**What is left to try.** Write each mark a second time, under a prefix that sorts before the segments, so that a sync brings it first. That has not been tried. It doubles the marks' requests.

**What a user can do.** Start no node until the last sync has ended. Or delete `whole/` in the destination before each sync: then the members wait.

**Test.** `TestASecondSyncOfTheBucketThatHasNotEndedIsNotServed` in `internal/metadata/commitlog`, which is expected to fail.
