# After one SlowDown, the appender slept in its loop for 5 s

**State:** fixed. **Found by:** reading, in the search for [the stalls of writes](../write-stalls.md).

**How it showed.** With requests of 30 ms, one refused entry made the writes of the next 5 s take up to 430 ms.

**Cause.** [At the rate limit](rate-limit-starves-the-log.md), entries are 200 ms apart. The loop slept for that gap, so entries that had landed meanwhile, and resolutions, waited for it too.

**Fix.** The gap is a timer like any other (`commitlog/pace.go`). A write waits for it once.

**Test.** `TestOneRefusedEntryDelaysLaterWritesOnlyByTheGapBetweenEntries` in `internal/store` fails without the fix.
