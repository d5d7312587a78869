# In a full fleet, the tail of a hot object stayed in the bucket

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** An object of 256 MiB was read every 25 s while writers kept the fleet full. Its first 128 MiB came back to memory and the rest
never did, though hot data is promised back within 20 s.

**Cause.** Under pressure, what lay beyond 128 MiB was not placed, and was brought back only if it was read twice within 20 s. [That saved instances'
time](../misses.md), and was not needed for any goal.

**Fix.** That rule is gone. A tail is kept like the rest of an object beyond its head.

**Test.** `TestTheTailOfAnObjectThatIsReadEvery25SecondsReturnsToAFullPool` in `internal/fleet/pool`, which fails without the fix.

**Cost.** In one simulated day each, at a fifth of the size and with the command of misses.md, stages' bytes from memory rose from 88.0 to 96.8 %. The
instances' time for each GB rose from 23.2 to 25.0 GB-seconds, the peak's bill from $129 to $137 an hour, and the calls of the busiest second from
10,400 to 11,300, where the platform refuses those beyond 10,000. Reads of 10 MB from memory fell from 99.7 to 99.4 %.
