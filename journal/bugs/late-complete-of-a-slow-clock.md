# A Complete that was held up undid a later call, if its client's clock was behind

**State:** fixed. **Found by:** a tester of the core.

**How it showed.** With a clock 10 s or more behind, a Complete that a proxy had held replaced a PUT, or revived a deleted key, that the same client had signed 6 s later.

**Cause.** A Complete counted as sent no earlier than its parts were stored. That is a time of the store's clock, and it was compared with dates of the client's.

**Fix.** That rule is gone. It was made for htslib, whose dates are not compared anyway.

**Cost.** A slow clock's Complete can now be refused as [its other writes are](steady-lag-passes-for-a-slow-clock.md).

**Left: a clock that is ahead.** The tester's second case held a PUT from a clock that was 60 s ahead, and it too undid a later call. A write is recorded no later than its arrival, so that a fast clock holds up nobody. A request that is held for as long as its clock's lead is byte for byte a prompt one from a right clock. To refuse it, every write would have to read the recorded dates, and one fast clock would get all right ones refused for up to 15 minutes. Shorter delays could be caught by recording both dates, which changes the log's format. That was not tried, and the promise now names the exception.

**Test.** `TestACompleteByASlowClockUndoesNoLaterCallOfThatClock` in `internal/s3api` fails without the fix.
