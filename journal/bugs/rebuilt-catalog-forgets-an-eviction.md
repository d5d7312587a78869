# After a rebuild of the catalog, an instance that missed an eviction can serve the object

**State:** open. **Found by:** reading, with [the fix for a gateway's death](strays-bring-an-evicted-object-back.md).

**How it shows.** Some instances are silent during `mayfly evict`, which succeeds. Within 15 minutes the members lose their disks, the shard gets a new owner, and those instances come back. The owner takes the object's chunks from them.

**Cause.** The mark that makes an owner distrust unknown instances is in the shard's record in etcd. An owner without a record trusts every instance, so that the store starts warm.

**Left to try.** The mark could also go into the bucket, beside the copy of the pins. An eviction must work while the bucket is away, so it could not wait for that.

**Test.** `TestNoOwnerOfARebuiltCatalogTakesAnEvictedStripeFromAStray` in `internal/fleet/pool` is expected to fail.
