# A backup was taken from a bucket that the members refused

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code, at 505ead59.

**How it showed.** The object server came up on an earlier snapshot, and the members refused it. A backup exited with 0, without an acknowledged write. Its trace went to the snapshot, so the target refused the real store afterwards.

**Cause.** The backup took the catalog's position without asking whether that was ready. A stuck rebuild's position is never beyond the short log.

**Fix.** It waits for a ready catalog, and fails at once with a rebuild's obstacle, before it writes to the target.

**Test.** `TestNoBackupIsTakenWhileTheMembersRefuseTheBucket` in `cmd/mayfly`, which fails without the fix.

**Cost.** A backup waits out a rebuild.
