# After a failover and the way back, the members served the other bucket with no new restore

**State:** fixed. **Found by:** a tester of backups, who did not write the code.

**How it showed.** A site failed over to its backup and went back, each time with `mayfly restore`. It was later started on the backup by mistake, and served old versions and deleted keys.

**Cause.** A note was void if the bucket had any restore that the note did not list. But a note listed only the restores of its own bucket, so the backup's old one always looked new.

**Fix.** A restore is good for one use. Before they rebuild, the members record in the bucket which notes it replaces, and it voids no others. A note also lists every restore that any member has known. `lineage/restores.go` has the rules.

**Options.**

- Only the longer list: it is lost if all disks are replaced, and the original's members never hear of a restore that a drill has used.
- Only the record of the use: it is lost if the bucket is put back to before it.
- `mayfly restore` could name the notes itself, but the members are stopped then.
- Dates: they need clocks, and a copy of the bucket changes them. They are used only for a restore of an earlier release, whose use nothing else shows.

**What is left.** A restore that no members have ever used stays good for its one use.

**Cost.** A rebuild waits for one more request in a row, and for one to three more in a bucket with restores. At first, [an old disk could stop a restored bucket](old-disk-stops-a-restored-bucket.md).

**Tests.** `TestTheRestoreOfOneFailoverAdmitsNoSecond` in `test`, and `restores_test.go` in `internal/metadata/lineage`.
