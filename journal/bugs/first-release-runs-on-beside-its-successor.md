# A catalog of the first release that was left running served old data beside its successor, and acknowledged writes that were lost

**State:** fixed. No fix is possible for the reads of that release, if it is falsely declared stopped. **Found by:** review of ced245f, by reading.

**How it showed.** New members at other addresses opened a store of e720583 unasked, while its members still ran. The old gateways went on answering reads from the old catalog.
Tried with the real program, it was worse: once the new store had truncated its log, an old gateway acknowledged a PUT that no rebuild would read.

**Cause.** That release recorded only its members' names, and answers no challenge. Its writes were stopped only by the new entries, which it cannot read, and which truncation deletes. It knows nothing of [the copies that are kept taken](replaced-catalog-acknowledges-a-write.md).

**Fix.** Members follow that release only with `--old-catalog-stopped`, as they follow an outside etcd. And should the operator be mistaken, the first rebuild of a store before format 3 ends its log with an entry that no
earlier release can read, whose key truncation leaves taken (`commitlog/barrier.go`). So the old catalog commits nothing, and without a commit its sweep deletes nothing.
At first salvage took those keys for a log that had not been truncated, and so trusted no checkpoint that had lost both its manifest and a part. It now leaves them out (`TestTheKeysOfABarrierDoNotHideATruncationFromSalvage`).

Its reads cannot be stopped after such a mistake. A lookup of that release reads only its own etcd, whose address nothing records, and no part of it heeds the bucket unless it has something to commit.

**Test.** `TestMembersElsewhereDoNotFollowTheFirstReleaseUnasked` in `internal/metadata/etcdnode` and `TestAfterAnUpgradeNoNumberIsFreeForAnOlderAppender` in `internal/metadata/commitlog`, which fail without the fix.
So does `TestAnUpgradeStopsTheWritesOfAFirstReleaseThatIsLeftRunning` in `test`, which needs `-earlier`.

**Cost.** An upgrade from e720583 needs the flag once. An upgraded store keeps up to 13 empty objects under `log/`, and each rebuild makes one more listing.
