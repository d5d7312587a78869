# A Complete that was held up undid a later call, if its client's clock was behind

**State:** fixed. **Found by:** a tester of the core.

**How it showed.** With a clock 10 s or more behind, a Complete that a proxy had held replaced a PUT, or revived a deleted key, that the same client had signed 6 s later.

**Cause.** A Complete counted as sent no earlier than its parts were stored. That is a time of the store's clock, and it was compared with dates of the client's.

**Fix.** That rule is gone. It was made for htslib, whose dates are not compared anyway.

**Cost.** A slow clock's Complete can now be refused as [its other writes are](steady-lag-passes-for-a-slow-clock.md).

**Left.** The tester's second case had [a clock that is ahead](held-write-of-a-fast-clock.md).

**Test.** `TestACompleteByASlowClockUndoesNoLaterCallOfThatClock` in `internal/s3api` fails without the fix.
