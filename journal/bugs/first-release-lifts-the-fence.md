# One start of the first release let other old releases into an upgraded store

**State:** fixed. It took two old releases that were started by mistake, and a third mistake to lose data. **Found by:** a tester.

**How it showed.** Members of e720583 were started and stopped on a store of format 5. Those of ced245f then gave it a new id, and 20a6b0f served it and acknowledged a write.
When ced245f's `salvage --accept-loss` was run too, as its log advises and [the guide](../../docs/guide/deploy.md#upgrades) forbids, every key was gone. Without the start of e720583, both refuse the store.

**Cause.** e720583 [writes an epoch record without a format](first-release-takes-the-id.md) whenever it starts, and 662a557 and ced245f go by the newest record alone. No released program can be changed.

**Fix.** e720583 reads the first object under `epochs/`, and writes nothing if that is no JSON. The first leader of each epoch now writes such an object, `epochs/!guard`.

**Test.** `TestTheFirstReleaseWritesNoEpochRecordIntoThisStore` in `internal/metadata/identity`, which fails without the fix. In the first case, with all six releases started in turn, none changes the bucket, and this version then serves it again.
e720583 says `find the last epoch: invalid character 'T' looking for beginning of value`, and the others name the format.

**Cost.** Format 6, so the upgrade stops all nodes, and there is no way back. One more object in the bucket, and one more write at each rebuild. e720583 no longer names the format that it refuses.
A store has the object once this version has led its catalog, before it takes any write.
