# An upload that a leader of 505ead59 opened can still miss a PUT that was under way then

**State:** open. **Found by:** reading, while [copies onto themselves](self-copy-in-parts-undoes-a-change.md) were mended.

**How it shows.** Such an upload copies its own key, and puts the old metadata on the PUT's bytes.

**Why it is open.** Its record has only a bound on stamps. The fix left to try is to refuse every copy onto itself whose upload has one, or whose source is also dated just before it. That fails sound copies for as long as the leader is old.

**Test.** `TestAnUploadOfTheEarlierReleaseDoesNotUndoAStagedWrite` is expected to fail.
