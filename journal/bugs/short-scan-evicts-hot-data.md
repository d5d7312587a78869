# A repeated scan that is a little larger than the fleet evicts hot data

**State:** open. It costs only time. **Found by:** a tester of the core, who did not write the code.

**How it shows.** On 16 instances of 128 MiB, 1,440 MiB are scanned again and again, and 120 MiB are read four times after each pass. From the third pass on, the first of those reads mostly come from the bucket.
They do not if they are also read during the scan, or if the fleet is smaller.

**Cause.** A stripe is protected once it is read again while it is still remembered, and misses are remembered for a pool's worth of bytes (`fleet/pool/window.go`).
So a scan of up to about twice the pool is protected too, and among protected stripes only age counts.

**Not tried.** A stripe could stay on probation unless it came round sooner than the stalest protected one has been idle. That changes what every full pool keeps, so its misses must be measured on a pipeline's load first.

**What a user can do.** Pin the hot data with `mayfly warm --pin`.

**Test.** `TestAScanALittleLargerThanThePoolEvictsNoHotData` in `internal/fleet/pool` is expected to fail.
