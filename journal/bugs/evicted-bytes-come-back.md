# Evicted objects were served from memory again after a restart

**State:** fixed, as is [a gap in this fix](evict-misses-unknown-instances.md). **Found by:** review of ced245f.

**How it showed.** The guide prescribes `mayfly evict` and a restart of the gateways once a KMS key is disabled. After both, and with the bucket
giving no bytes, the objects were still served.

**Cause.** An eviction only left the directory. The instances were to hear of it with their next probe, and a new owner that came first found the
chunks in their inventories.

**Fix.** `evict` now has the holders called at once, and answers when each has confirmed (`fleet/pool/evict.go`). It also waits for a new owner's
inventories, and adopts again any instance that this owner gave up with chunks in it. If that has not happened in 20 s, it reports the stripe as
failed. It cannot reach a warm instance that the shard's owner does not know of, such as one that an earlier owner released, or any after the catalog
has been rebuilt. The platform reclaims those within a quarter of an hour, and the guide says to evict again then.

**Test.** `TestEvictReturnsOnceTheInstancesHaveDroppedTheStripe` in `internal/fleet/directory`, which fails without the fix, and
`TestAnEvictionIsCompleteOnlyWhenNoInstanceHoldsTheStripe` in `internal/fleet/pool`.

**Cost.** `evict` wakes each holder, and takes a tick of 100 ms for each 64 stripes. It fails while the instances cannot be reached. The call between
gateways is now `PurgeStripe`, and names the whole stripe.
