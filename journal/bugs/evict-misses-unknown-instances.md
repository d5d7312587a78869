# `evict` reported success while instances that the owner did not know of still held the bytes

**State:** fixed. **Found by:** review of [the fix for evicted objects](evicted-bytes-come-back.md).

**How it showed.** In a simulated pool, a new owner without a handoff called an eviction complete while 14 instances held the stripe.

**Cause.** `evict` called the instances that the shard's owner knew of. It did not know of one that an earlier owner had released, or of any after a
rebuild of the catalog. If it later took such an instance into use, it could find the chunks there.

**Fix.** Unless its predecessor has told it directly that no other copy can hold chunks, a new owner takes each slot that it has not seen to hold one,
for the 15 minutes that the platform needs to reclaim it. An eviction calls those slots, and waits for their inventories.

**Test.** `TestAnEvictionReachesInstancesThatTheOwnerDoesNotKnowOf` in `internal/fleet/pool`, which fails without the fix.

**Cost.** The first `evict` in the 15 minutes after a gateway's death or a rebuild starts every instance of the shards that it touches. The offer of a
shard has one more field, and is safe without it.
