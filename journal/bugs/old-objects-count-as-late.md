# After an upgrade, or beside one fast clock, untouched objects counted as modified

**State:** fixed, and the fix below has since been [replaced](../last-modified.md#a-time-of-the-clients-own). **Found by:** a tester, in [the fix for late writes](delayed-write-is-not-modified.md). It was never released.

**How it showed.** After an upgrade, each object written since the last checkpoint counted as modified since any time up to the upgrade. `If-Unmodified-Since` got 412, and a copy with `x-amz-copy-source-if-modified-since` overwrote its destination.
With the bucket's clock 300 s ahead, the same held for every new object and the 300 s after it.

**Cause.** A rebuild took the times of marks from their notes under `-applied/`, which earlier releases seldom wrote. And a member believed the later of its two clocks, even one that the gateway had outvoted.

**Fix.** A rebuild takes the times from `marks/`. The first release wrote none, so its entries, which have no fences, count as prompt.
The tester then found that each new leader wrote the last mark again, which made the last writes as late as that election. It now only creates one.
If a member's clocks are 3 s or more apart, and by the earlier one a version took effect soon after its date, the date outvotes the later one.

**Test.** `TestAnUpgradeMakesNoVersionLate` and `TestANewLeaderMakesNoVersionLate` in `internal/store` and `TestOneFastClockMakesNoVersionLate` in `internal/metadata/catalog`, which fail without the fix.

**Cost.** A rebuild lists all marks since the checkpoint once, in place of one listing for each batch. Not measured.
A write that is about as late as a clock is slow now looks like a prompt one beside a fast clock: [the gateways now tell the two apart](late-write-beside-a-slow-clock.md). It took two faults of like size, where the old bug took one and hit every object.
