# A segment on the wrong server counted as present

**State:** fixed. **Found by:** testers of backups and of `fsck`, who did not write the code, at 505ead59.

**How it showed.** A backup to the same three servers in another order exited with 0, and a third of its objects could not be read. `fsck` passed a segment that had been put back on the wrong server, while a GET gave 503.

**Cause.** A listing merged all servers' keys, but a read asks only one server.

**Fix.** A listing marks what is misplaced, and the one walk over segments leaves that out. Backup, export, and members that open a backup also refuse a list by which most of a server's segments are misplaced.

**Options.** To drop such keys from every listing would make a store with swapped servers look vacant. Labels on a target's servers would not protect the backups that exist.

**Tests.** `TestAuditFindsASegmentOnTheWrongServer` in `internal/metadata/gc`, which fails without the fix, and `TestABackupsServersAreRefusedInAnotherOrderButNotForAStraySegment` in `internal/metadata/identity`.

**Cost.** Sixteen listings for each server but the first.
