# One start of the first release lets other old releases into an upgraded store

**State:** open. It takes two old releases that are started by mistake, and a third mistake to lose data. **Found by:** a tester.

**How it showed.** Members of e720583 were started and stopped on a store of format 5. Those of ced245f then gave it a new id, and 20a6b0f served it and acknowledged a write.
When ced245f's `salvage --accept-loss` was run too, as its log advises and [the guide](../docs/guide/deploy.md#upgrades) forbids, every key was gone. Without the start of e720583, both refuse the store.

**Cause.** e720583 [writes an epoch record without a format](bug-first-release-takes-the-id.md) whenever it starts, and 662a557 and ced245f go by the newest record alone. No released program can be changed.

**What was tried.** e720583 reads the first object under `epochs/`, and writes nothing if that is no JSON. With such an object, named `epochs/!guard`, all three old releases and that salvage refused the store, and this version served it again.
But a new object in the bucket is a new format, and so would cost every store an upgrade with all nodes stopped. It waits for the next format.

**What a user can do.** Start no old release on an upgraded store. To make sure, put an object with any text that is no JSON at `epochs/!guard` in the backing bucket, on its first server. All later releases pass over it.

**Test.** `TestTheFirstReleaseWritesNoEpochRecordIntoThisStore` in `internal/metadata/identity`, which is expected to fail.

**Cost.** None.
