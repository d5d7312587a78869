# A backup that was half synced over an earlier one was served as that one

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code. It came with [the fix for strays](late-manifest-hides-a-backup.md), and 505ead59 did not have it.

**How it showed.** A copy of a backup was brought up to date by a sync, which stopped among the segments. An export of it exited with 0, and members served it: the earlier state, with holes if the sync also deleted.

**Cause.** [The note that sorts first](unfinished-second-sync.md) had arrived, and the draft, which sorts last, had not. That was the definition of a stray, so the note was hidden or deleted.

**Fix.** A note is a stray only beside a manifest or a mark of its number, which a late run also stores. A sync brings those after the later run's record.
With both records nothing was ever a stray. If the sync has deleted the earlier record, the finished backup's number is too low for the run that is left, and now nothing is a stray then either. The second case was found by reading.

**Test.** `TestALaterBackupThatIsHalfSyncedOverAnEarlierOneIsNoStray` in `internal/backup` looks after each key of a sync, and fails without either half of the fix.

**Cost.** One GET, in a target that has strays. A late run of which only the note has landed leaves a target that is refused until the next backup, or until the note is deleted.
A tester of this fix, who did not write it, found that the next backup exited with 0 and was refused too. A run now deletes the notes beyond its own before it publishes (`TestTheNextBackupOpensThoughALateNoteHasLandedAlone`).
