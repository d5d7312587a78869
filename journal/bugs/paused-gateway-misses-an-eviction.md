# A gateway that was paused during `evict` served the objects from its cache

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code. 505ead59 has it too.

**How it showed.** A gateway was stopped, and `evict` exited with 0. GETs that waited for it were then answered from its cache, in 6 of 8 rounds. The bytes were right.

**Cause.** An eviction reaches only the gateways on the roster. One that had left it emptied its cache, but only just after it had registered again.

**Fix.** While a gateway's entry is over 2 s old, a read first drops what the gateway has had of that stripe for over 1.5 s. The cache is then emptied before the entry counts as fresh again.

**Options.** Emptying the cache as soon as the entry is old would empty every cache at each long election. Sending such reads to the bucket would pass the instances by, which have heard of the eviction.

**Test.** `TestAGatewayThatMayMissEvictionsServesNothingOldFromItsCache` in `internal/datapath`, which fails without the fix.

**Cost.** One more lock for each fetch. Without the catalog, downloads that have begun and linked reads get their bytes from instances or the bucket, and not from the cache.
