# A restore that was under way brought an evicted object back

**State:** fixed. **Found by:** a tester's attack on [an earlier fix](evicted-bytes-come-back.md).

**How it showed.** Half of the instances were killed at a bucket of 10 MB/s, and 2 s later `mayfly evict` reported success. With no reader, 50 to 66 % of the bytes came back into memory, and were served after a restart without the bucket, in 4 of 5 runs.

**Cause.** Recovery was still reading those stripes. When it asked where to put one, the pool made a new entry for it.

**Fix.** The pool places a restored stripe only if it still has an entry for it. A read or `warm` makes that entry before the restore begins.

**Test.** `TestARestoreThatAnEvictionOvertakesPlacesNothing` in `internal/fleet/pool`, which fails without the fix. In the tester's case nothing came back, in 3 of 3 runs.

**Cost.** A restore is also wasted if its shard has meanwhile gone to an owner that does not know the stripe. The next read asks for another. Not measured.
