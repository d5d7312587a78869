# Instances that were silent during an eviction brought the object back

**State:** fixed. **Found by:** two testers.

**How it showed.** `mayfly evict` exited with 0 while six instances, or one of two hosts, were paused. After the gateway had died, the shard's next owner adopted those instances. They served short ranges, or the whole object, while the bucket was cut off.

**Cause.** An eviction tolerated up to nine such strays, since ten chunks make a stripe. But a short range needs only one. And a stray was forgotten once its slot had been adopted, which on hosts can be on another machine.

| option | outcome |
| --- | --- |
| Fail while any stray may live | Not built. A dead host cannot be told from a paused one, so every eviction would fail for 15 minutes after a host's death. |
| Record the evicted stripes | Not built. There may be millions. |
| **Record that there has been an eviction** | Chosen. |

**Fix.** For 15 minutes after an eviction, the shard's record in etcd says so. An owner then takes stripes only from the instances that the record names, and has any other drop what it holds. An eviction ends only once the saved record says that, and names no stray.

**Cost.** An eviction waits for one write of that record, up to 0.3 s. An owner that takes over within 15 minutes of one starts cold on the instances that the record lacks. An earlier release ignores the field.

A rebuilt catalog has no such record, so [the bucket has the mark too](rebuilt-catalog-forgets-an-eviction.md).

**Test.** `TestNoLaterOwnerTakesAnEvictedStripeFromAStray` in `internal/fleet/pool`.
