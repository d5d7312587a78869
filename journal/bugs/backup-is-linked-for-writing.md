# A backup, or another store, could be linked for writing

**State:** fixed. **Found by:** a tester who did not write the code, by reading.

**How it showed.** In a test, a link's user deleted the records of a store and of a backup.

**Cause.** A link was checked only for this store's own id, under one key, which a backup lacks too.

**Fix.** A link to S3 lists the three folders that mark a store, a backup and a server of segments (`linked/stores.go`). If one has such a key, changes get 403, reads go on, and `status` says why.
A link that is being written to is looked at again each minute, in the background, since a backup can begin later. Credentials that may not list those folders keep working, as the guide promises.

**Cost.** Three listings when a link opens, and at most three a minute after that.

**Test.** `TestABackupOrAnotherStoreCannotBeChangedThroughALink` in `internal/s3api` fails without the fix.
