# A repeated scan that is a little larger than the fleet evicts hot data

**State:** fixed. It cost only time. **Found by:** a tester of the core, who did not write the code.

**How it shows.** On 16 instances of 128 MiB, 1,440 MiB are scanned again and again, and 120 MiB are read four times after each pass. From the third pass on, the first of those reads mostly come from the bucket.
They do not if they are also read during the scan, or if the fleet is smaller.

**Cause.** A stripe is protected once it is read again while it is still remembered, and misses are remembered for a pool's worth of bytes (`fleet/pool/window.go`).
So a scan of up to about twice the pool is protected too, and among protected stripes only age counts.

**Fix.** If the pool has evicted anything since a stripe's last read, the next read protects it only if some protected stripe has been idle for longer. That is the rule of the LIRS cache policy.
It goes by the order of uses, and needs no constant. A pool with room behaves as before.

**Test.** `TestAScanALittleLargerThanThePoolEvictsNoHotData` in `internal/fleet/pool` tries eight lengths, and fails without the fix.

**Cost.** In a full pool, a stripe whose reads lie further apart than any protected stripe's idle time stays on probation, and so misses each time. The pool's recorded transcripts are unchanged. Its misses on a pipeline's load were not measured.
