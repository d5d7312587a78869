# At the start of a storm, recovery could send the bucket more reads than its budget

**State:** fixed. **Found by:** [the simulated day](../misses.md), which had up to 3,883 in a second, for a budget of 3,000.

**How it showed.** In a test, one shard is rebuilding alone when a storm wakes the other 39. They send 5,313 reads in one second.
The two simulated days were played again without the fix, but only for their first ten hours, and stayed under 2,750. So this cause fits what they showed, and is not proved to be theirs.

**Cause.** The shards that are known to be recovering split all that is planned. One that was not yet known took an even share on top of that, which was thought to be always safe.

**Fix.** For its first 1.5 s of work a shard takes only its part of the tenth that is kept back, unless it is told that it is alone. It may still begin one rebuild a second, whatever that costs.

**Test.** `TestAStormThatMeetsALoneShardStaysWithinTheBudget` in `internal/fleet/pool`, which fails without the fix.

**Cost.** Rebuilding from the bucket reaches its full rate up to 1.5 s later. Not measured.
