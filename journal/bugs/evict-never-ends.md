# After a gateway's restart, `evict` of all that a shard held never succeeded

**State:** fixed. **Found by:** a tester.

**How it showed.** The shard's owner was drained or killed. Each `evict` then failed after 20 s, with 180 invocations a second, and the bytes could still be served from memory.

**Cause.** The new owner had seen no demand, so it released every instance as soon as the pool was empty, before it had told them to drop the chunks. The eviction adopted them again, and so on.

**Fix.** While an eviction waits, no instance is released that has chunks to drop.

**Test.** `TestANewOwnerCanEvictAllThatItsShardHolds` in `internal/fleet/pool`, which fails without the fix. The tester's case holds, after a drain and after a kill.

**Cost.** Such instances are released a second later.
