# After a rebuild of the catalog, an instance that had missed an eviction could serve the object

**State:** fixed. **Found by:** reading, with [the fix for a gateway's death](strays-bring-an-evicted-object-back.md).

**How it showed.** Some instances were silent during `mayfly evict`, which succeeded. Within 15 minutes the members lost their disks, the shard got a new owner, and those instances came back. The owner took the object's chunks from them.

**Cause.** The mark that makes an owner distrust unknown instances was only in the shard's record in etcd. An owner without a record trusts every instance, so that the store starts warm.

**Fix.** The mark also goes into the bucket's copy of the shard's pins, which an owner without a record reads anyway. It is a pin that is not valid, so earlier releases ignore it.
An eviction waits for one try to store it. If that fails the eviction ends all the same, since it must work in an outage, and the owner goes on trying.

**What is left.** The mark is lost if its owner dies during the outage in which it evicted, and the catalog is lost too. It comes too late for a new owner that cannot read the bucket in the 2 s after a rebuild.
To wait for the bucket in either case would fail evictions, or reads from memory, in every outage.

**Cost.** One more trip for the first eviction in a shard. After a rebuild within 15 minutes of an eviction, a shard that has a new owner starts cold.

**Tests.** `TestTheOwnerOfARebuiltCatalogLearnsOfAnEvictionFromTheBucket` in `internal/fleet/directory` fails without the fix. `TestNoOwnerOfARebuiltCatalogTakesAnEvictedStripeFromAStray` shows that the mark alone is enough.
