# At a slow bucket the store served, but a rebuild never began

**State:** fixed. **Found by:** a tester of the members, who did not write the code.

**How it showed.** With 1.6 s for each request, two restarted members never founded an epoch. Rebuilds of large catalogs also took long on busy cores, with one leader after another.

**Cause.** A member gave 3 s to steps of two or more requests in a row. And each new leader began by reading up to 64 MiB of the checkpoint at once, which could make it look cut off from the bucket.
Pebble can also begin a compaction as it opens, and waits for that, so a member downloaded whole tables before it answered.

**Fix.** Each request has the log's own limit of 5 s, and a step has none. The check before a rebuild reads 4 MiB at most, since [damage that is found later](one-damaged-part-stops-all-writes.md) can now be handled.
Such a compaction now fails at its first fetch, and is tried again once the tables are open.

**Options.** A larger limit for each step would only move the speed at which it fails.

**Cost.** A request that hangs delays a new epoch by 5 s instead of 3. The gain for large catalogs was not measured.

**Tests.** `TestMembersFoundAnEpochAtASlowBucket` in `internal/metadata/etcdnode`, and `TestTheCheckBeforeARebuildReadsLittleOfALargeCheckpoint` and `TestACheckpointThatNeedsACompactionOpensWithoutTheBucket` in `internal/metadata/catalog/tables`.
