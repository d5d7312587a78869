# A write that was as late as a clock was slow got a stale 304

**State:** fixed, and the fix below has since been [replaced](../last-modified.md#a-time-of-the-clients-own). **Found by:** review of [the fix for old objects that counted as late](old-objects-count-as-late.md), and then a tester.

**How it showed.** With the members' clocks or the bucket's 4 s slow, a write was held up for 4.5 s. A client that downloaded the version before meanwhile, and quoted that time, got 304 for good.
With the members' clocks 5 s fast and a write held up for 3.5 s, `If-Unmodified-Since` got 412 for a time 2 s after the PUT was answered.

**Cause.** The member that applies a write had two clocks and the write's date. A late write beside a slow clock shows the same three times as a prompt write beside a fast one.

**Fix.** Each gateway tells each member, with every probe, the date that it would now give a write. If a member's two clocks are 3 s or more apart, it goes by the one that all gateways agree with (`backing/clock_gateways.go`).
The followers hear it too, so a new leader knows before it applies what the last one left.

If no gateway has been heard, or they disagree, the member goes by the date, and adds the time for which it has held the entry, on its monotonic clock. That covers a slow bucket. A write that was held up elsewhere is then part of [an open bug](time-of-effect-is-unknown.md).

**Test.** `TestAWriteThatIsAsLateAsTheBucketsClockIsSlowIsModifiedSinceADownloadInBetween` in `test` and `TestTheGatewaysSayWhichClockShowsHowLateAVersionIs` in `internal/metadata/catalog` fail without the fix, as does `TestTheTimeForWhichAnEntryWasHeldShowsWhichClockIsWrong` in `internal/store`.
`TestAMemberGoesByTheClockThatAllGatewaysAgreeWith` is in `internal/backing`. On a cluster, both cases above now get the right answer.

**Cost.** One more header on each probe, which earlier versions ignore. No request.
