# `evict` reports success while instances that the owner does not know of still hold the bytes

**State:** open. **Found by:** review of [the fix for evicted objects](bug-evicted-bytes-come-back.md).

**How it showed.** In a simulated pool, a new owner without a handoff called an eviction complete while 14 instances held the stripe.

**Cause.** `evict` calls the instances that the shard's owner knows of. It does not know of one that an earlier owner released, or of any after a rebuild of the catalog. If it later takes such an instance into use, it can find the chunks there.

**What was tried.** `evict` waits for a new owner's inventories, and adopts again what this owner gave up. Waking every slot for each eviction was not tried.

**What a user can do.** If a gateway or the catalog restarted in the 15 minutes before, evict and restart the gateways again 15 minutes later. The platform has reclaimed idle instances by then.

**Test.** `TestAnEvictionReachesInstancesThatTheOwnerDoesNotKnowOf` in `internal/fleet/pool`, which is expected to fail.
