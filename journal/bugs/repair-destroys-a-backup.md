# `fsck --repair`, given the live catalog and a backup of the bucket, destroyed the backup

**State:** fixed. **Found by:** a tester.

**How it showed.** It wrote the live catalog's checkpoint into the backup, and truncated the backup's log. A key that the backup had held was gone after a restore.

**Cause.** The tools compared only the store's id and the bucket's name, which a backup shares. Nor did they look for the labels of further servers, so salvage could take the bytes on one that had come up empty for collected.

**Fix.** Before `fsck --repair` or `salvage --accept-loss` changes anything, it proves that the catalog sees what it writes, and heeds the labels, as a gateway does. Members need no labels: they keep nothing on further servers.

**Test.** `TestARepairLeavesABackupAlone` in `test`, which fails without the fix.

**Cost.** Both need the catalog's leader to reach the bucket.
