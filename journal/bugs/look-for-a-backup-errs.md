# The look for a backup in a linked bucket erred both ways

**State:** fixed. **Found by:** a tester of [an earlier fix](backup-is-linked-for-writing.md), who did not write it.

**How it showed.** In three ways, of which that fix had caused the last two.

1. A backup was made into a quiet link's bucket. One DeleteObjects then deleted all 17 of its objects.
2. A key that was limited to `backups/*` wrote an object whose name had 20 digits. A minute later the link was read-only for everybody.
3. A link did not open, even for reads, while its listings failed.

**Cause.** A change went by the last look, however old. A name was taken for proof. And opening waited for a look that only changes need.

**Fix.** A change of a key that is named like a segment, or like a part of the log or of a checkpoint, waits for a look of the last second. Nothing else depends on a look's success. A record is read before it is believed, and no object that would be believed can be written through a link.
Making every change wait would have tied all writes to listings. Refusing the names alone would have refused honest objects.

**Cost.** Three listings a second on each gateway, while such keys are being changed. An object with both the name and the content of a store's record gets 403.

**Tests.** `TestABackupThatHasJustBegunCannotBeDeletedThroughALink`, `TestNoUserCanMakeALinkPassForAStore` and `TestALinkOpensThoughItsListingsFail` in `internal/s3api` fail without the fix.

**A slip in that fix.** Any key of a folder and 20 digits, such as `events/00000000000000000009.json`, was taken for a store's, so its PUT got 503 while listings failed. A review found it.
Only the forms of `docs/design/format.md` count now. `TestOnlyTheKeysOfAStoreNeedAListingToBeChanged` fails without that.
