# A write that took effect long after its date was "not modified" since a download in between

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A write is dated 12:00:05, and an election holds up its commit until 12:00:08. A client downloads the version before at 12:00:07, and quotes that time in `If-Modified-Since`. It got 304 for good.

**Cause.** The date is part of the command, and so is taken before the commit.

**Fix.** A gateway whose write has taken a second or more since its date says so in the log (`NoteDelay`). A time after the version's own second, up to then, gets the whole object. `Last-Modified` does not change, and quoting it still gets 304.
The answer waits half a second at most for that note. A gateway that dies first leaves none. What is quicker than a second is [left](bug-not-modified-since-a-time-of-the-clients-own.md).

**Test.** `TestAWriteThatTakesEffectLongAfterItsDateIsModifiedSinceADownloadInBetween` in `internal/store`, which fails without the fix.

**Cost.** Format 4. One more command for each such write, and up to half a second. Not measured.
