# In a full fleet, the tail of a hot object stays in the bucket

**State:** open. **Found by:** review of ced245f.

**How it showed.** An object of 256 MiB was read every 25 s while writers kept the fleet full. Its first 128 MiB came back to memory and the rest never did, though hot data is promised
back within 20 s. This costs time, never an answer.

**Cause.** Under pressure, what lies beyond 128 MiB is brought back only if it is read twice within 20 s. [That is on purpose](misses.md): it keeps small objects in memory, which gain far more from it.

**What was tried.** Nothing was built. A longer `tailReuse` only moves the interval at which this shows, and doing without it takes memory from small objects. That trade needs the measurements of
misses.md again.

**Test.** `TestTheTailOfAnObjectThatIsReadEvery25SecondsReturnsToAFullPool` in `internal/fleet/pool` is expected to fail.

**What a user can do.** Pin the object with `mayfly warm --pin`, or raise `--max-instances`.
