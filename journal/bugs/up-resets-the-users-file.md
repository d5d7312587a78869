# A restart of `mayfly up` revived removed keys, and dropped added ones

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A key that had left `users.json` worked again after a restart on the same folder.

**Cause.** Each start wrote the file anew.

**Fix.** It is written only if it is missing.

**Test.** `TestARestartKeepsTheUsersFile` in `lab/cluster` fails without the fix.

**Cost.** None expected, and none was measured.
