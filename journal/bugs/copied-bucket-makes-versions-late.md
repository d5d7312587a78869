# In a copied bucket, untouched objects counted as modified

**State:** fixed, and the fix below has since been [replaced](../last-modified.md#a-time-of-the-clients-own). **Found by:** review of [the fix for old objects that counted as late](old-objects-count-as-late.md).

**How it showed.** A store was rebuilt from a copy of its bucket. Each version since the last checkpoint, which in a small store is every one, counted as modified since any time up to the copy.
`If-Unmodified-Since` with a time of the client's own got 412, and a copy with `x-amz-copy-source-if-modified-since` was made.

**Cause.** A rebuild took the time at which an entry was applied from its mark's `Last-Modified`, and a copy of a mark has a new one.

**Fix.** The appender puts that time into the mark's key, by [the clock that the gateways date by](late-write-beside-a-slow-clock.md). So neither a copy, nor a slow write of the mark, nor a wrong clock of the bucket moves it.
It is in the key because a rebuild lists the marks anyway, and a body would cost a request for each.

A mark that somebody else writes holds no time: a gateway's spare one, a new leader's, that of the leader's check, or an earlier release's. A tester found that under steady writes the check is ahead of the appender
nearly every time, so 4 of 585 keys still got 412 with no fault. Entries are applied in order, so a rebuild now also takes the next time that a mark does hold, if that is earlier.
If no such mark follows soon, [the open bug](time-of-effect-is-unknown.md) applies.

**Test.** `TestACopyOfTheBucketKnowsWhichWritesWereLate` and `TestACopyOfTheBucketDatesAnEntryByTheNextMarkThatHoldsATime` in `internal/store`, which each fail without their part of the fix. On a cluster whose marks were all written again before a rebuild, the 412s fell from 10 of 10 to none, and a late write was still known as one. In the tester's case none of 565 keys got 412.

**Cost.** Format 5. Each election leaves one more empty object, until the next checkpoint.
