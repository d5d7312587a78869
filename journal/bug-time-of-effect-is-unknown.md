# Where nothing shows when a write took effect, a condition with the client's own time can be misjudged

**State:** open. **Found by:** review of [the fix for old objects that counted as late](bug-old-objects-count-as-late.md).

**How it showed.** In two tests. A tester then saw both in a cluster: by killing all nodes just after a PUT, and with the bucket's clock 4 s slow and a write held up for 4.5 s.

- **Too late.** A rebuild replays an entry that has no mark, as when all nodes died within a quarter of a second of it. Its versions count as modified since any time up to the rebuild.
  An earlier release wrote its last mark again when it restarted, which dates that mark's versions likewise.
  In a bucket that was copied, the same holds for all entries since the last checkpoint, up to the time of the copy. `If-Unmodified-Since` then gets 412, and a copy with `x-amz-copy-source-if-modified-since` is made.
- **Too early.** The leader's clock or the bucket's is at least 3 s slow, and a write is held up for between that long, less a second, and half as long again. A client that downloaded the version before meanwhile, and quotes that time, can get 304 for good.
- Likewise, with the members' clocks 5 s fast and a write held up for 3.5 s, a tester saw its version count as modified 3 s after its PUT.

**Cause.** The log cannot hold [the time at which a write took effect](bug-delayed-write-is-not-modified.md). An entry without a mark may have been applied at once or never, and a copy of a mark has a new time.
A late write beside a slow clock shows the member the same three times as a prompt write beside a fast one.

**What was tried.** Always believing the later clock closes the second case, but made every object late beside one fast clock. Taking an unmarked entry for prompt would close the first, but gave the stale 304 after a rebuild.
Marks that hold their own time would mend the copied bucket, and a third clock the second case, as in part would the time for which the appender has held the command. None of these has been built.

**What a user can do.** Quote `Last-Modified`, which is exact, or use ETags.

**Test.** `TestAVersionWhoseMarkIsLostIsNotModifiedSinceALaterTime` in `internal/store` and `TestAVersionThatIsAsLateAsAClockIsSlowIsModifiedSinceATimeInBetween` in `internal/metadata/catalog`, which are expected to fail.

**Cost.** None.
