# Two `mayfly expire` commands at once can lose or bring back a rule of one bucket

**State:** open. **Found by:** a tester, by reading the code.

**How it shows.** Both exit with 0.

**Cause.** The command reads all the rules and writes them back, and S3's call for that has no condition.

**A way to a fix.** Let the write name the bucket's stamp, and repeat on a mismatch. `SetBucket` has no such field, and nodes of one format must agree on their commands, so this belongs to the next format.

**Expected to fail:** `TestTwoCommandsAtOnceEachSetTheirRule`.
