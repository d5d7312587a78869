# A write that took effect long after its date was "not modified" since a download in between

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A write is dated 12:00:05, and an election holds up its commit until 12:00:08. A client downloads the version before at 12:00:07, and quotes that time in `If-Modified-Since`. It got 304 for good.

**Cause.** The date is part of the command, and so is taken before the commit.

**Fix.** A gateway whose write has taken a second or more since its date says so in the log (`NoteDelay`). A time after the version's own second, up to then, gets the whole object. `Last-Modified` does not change, and quoting it still gets 304.
The answer waits half a second at most for that note.

A tester then paused the bucket for 9 s. The write got 503 and took effect later, with no note, and a repeated Complete acknowledged it. And `If-Unmodified-Since` ignored the note, so a resumed download mixed two versions.
Now whichever appender applies such a write notes it too (`commitlog/delays.go`), by the earlier of its own clock and the bucket's, and both conditions heed the note.

A write that is quicker than a second, or that neither of the two lives to note, belongs to [the open bug](bug-not-modified-since-a-time-of-the-clients-own.md).

**Test.** `TestAWriteThatTakesEffectLongAfterItsDateIsModifiedSinceADownloadInBetween` and `TestNoConditionTakesALateWriteForTheVersionThatWasDownloadedMeanwhile` in `internal/store`, which fail without the fix.

**Cost.** Format 4. Two more commands for each such write, and up to half a second. Not measured. `If-Unmodified-Since` with a time up to that write's answer gets 412, even from a client that has its bytes.
