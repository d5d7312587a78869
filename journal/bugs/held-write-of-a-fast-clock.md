# A write that a proxy held up can undo a later call, if its client's clock is ahead

**State:** open. **Found by:** a tester of the core.

**How it shows.** With a clock 60 s ahead, a PUT that a proxy held for 10 s revived a key that the same client had deleted meanwhile. The attempt had no later attempt in the log, and its socket stayed open.

**Cause.** A write's date is recorded as no later than its arrival, so that a fast clock holds up nobody. And a request that does not look late is compared with nothing.

**What cannot be fixed.** A request that is held for as long as its clock's lead is byte for byte a prompt one from a right clock. To refuse it, one fast clock would have to get all right ones refused for up to 15 minutes.

**Left to try.** A request that still looks early when it arrives could be compared with the uncapped dates of other such requests. Those need a second place in the table of dates. That takes a second date in each command's origin, which changes the log's format, or a second commit for each write of a fast clock. Neither was built.

**Test.** `TestAHeldWriteOfAFastClockUndoesNoLaterCallOfThatClock` in `internal/s3api` is expected to fail.
