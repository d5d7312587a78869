# A write that took effect long after its date was "not modified" since a download in between

**State:** fixed, and the fix below has since been [replaced](../last-modified.md#a-time-of-the-clients-own). **Found by:** review of ced245f.

**How it showed.** A write is dated 12:00:05, and an election holds up its commit until 12:00:08. A client downloads the version before at 12:00:07, and quotes that time in `If-Modified-Since`. It got 304 for good.

**Cause.** The date is part of the command, and so is taken before the commit.

**Fix.** Whoever applies the write reads the clock, and puts that time into the version's record, in the batch that lets readers see the version (`catalog/delays.go`).
A time after the version's own second, up to then, counts as modified, for `If-Modified-Since` and `If-Unmodified-Since` alike. `Last-Modified` does not change, and quoting it still gets 304.

- The clock is the later of the member's and the bucket's, unless [the version's date outvotes it](old-objects-count-as-late.md).
- A checkpoint keeps the time. A rebuild takes it from the first mark that covers the entry, and takes its own if there is none.
- The log does not hold the time, so no command's outcome may rest on it. A copy's gateway looks at the source first, and restates the condition by dates alone. For a source that shares its second it uses the stamp, and looks again if that has moved: a tester's change of tags had caused a false 412.
- If the batch itself takes a second, the applier writes the later time before it answers. Until then the write is not covered: that is part of [the open bug](not-modified-since-a-time-of-the-clients-own.md).

**What did not do.** First the gateway, and then the appender too, followed a late write with a note in the log. But a note comes after the version, and can be as slow or be lost.
Testers got the 304 while the bucket was slow, after a rebuild had applied the write, and with the bucket's clock behind. The notes are gone.

**Test.** `TestALateWriteIsModifiedSinceADownloadAsSoonAsItIsAnswered`, `TestARebuildKnowsWhichWritesWereLate`, `TestACopyTakesNoLateWriteForTheVersionThatWasDownloaded`,
`TestAWriteThatTakesEffectLongAfterItsDateIsModifiedSinceADownloadInBetween` and `TestNoConditionTakesALateWriteForTheVersionThatWasDownloadedMeanwhile` in `internal/store`, and
`TestAVersionIsModifiedSinceEveryTimeBeforeItTookEffect` in `internal/metadata/catalog`, which fail without the fix. `TestACopyByDateIsNotRefusedBecauseItsSourceIsTaggedMeanwhile` fails without the second look.

**Cost.** Format 4, for such a record. Two catalogs of one log may differ in that one field, and `fsck` does not compare it. A rebuild lists the marks, and a copy by date makes one more lookup. Not measured. Such a copy gets 503 if its source shares its second and is tagged during each of 16 tries.
A time of the client's own that is before the noted one gets 200 or 412, even if the client has the version's bytes.
[Marks now hold that time](copied-bucket-makes-versions-late.md). For an entry without such a mark it can be too late: [that is open](time-of-effect-is-unknown.md).
