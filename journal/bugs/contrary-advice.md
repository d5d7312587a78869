# `status` advised both to start a member and not to restart nodes

**State:** fixed. **Found by:** the journal.

**How it showed.** It did so with a member dead and the bucket cut at once.

**Cause.** Each problem's advice stood alone.

**Fix.** While no gateway has the bucket, advice to start a member begins with "Wait until the bucket is back."

**Test.** `TestAMemberIsNotToBeStartedWhileTheBucketIsDown` in `internal/admin/health`, which fails without the fix.

**Cost.** None expected, and none was measured.
