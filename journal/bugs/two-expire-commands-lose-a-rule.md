# Two `mayfly expire` commands at once could lose or bring back a rule of one bucket

**State:** fixed. **Found by:** a tester, by reading the code.

**How it showed.** Both exited with 0.

**Cause.** The command read all the rules and wrote them back, and S3's call for that has no condition.

**Fix.** A gateway names the rules that it sends by their hash, and the command's write is conditional on that name. The leader judges it, and at a mismatch the command reads again.
The bucket's stamp would have done too, but it also changes with tags and ACLs, and a bucket without rules answers with an error that has no room for it.

**Cost.** The wire has one more kind of op, which a leader of 62376a93 refuses. So through a new gateway, the command fails until the members are new. A gateway of 62376a93 ignores the condition.

**Test.** `TestTwoCommandsAtOnceEachSetTheirRule` in `internal/s3api` fails without the fix.
