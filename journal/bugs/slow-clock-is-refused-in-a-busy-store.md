# In a busy store, a client with a slow clock is refused on every new connection

**State:** open. **Found by:** a tester of [the fix that caused it](forgotten-date-revives-a-key.md), who did not write the code.

**How it showed.** After 600,000 other changes, `curl` with a clock five minutes behind got 503 at each try to write a new key. 505ead59 gave 200.
The AWS CLI, boto3, s3fs, pyarrow and s3cmd got through, since they try again on the same connection.

**Cause.** Its date is older than all that the catalog remembers, so its request could be one that was held up behind a delete. Only a second request on one connection shows that the clock is slow.

**Fix.** None yet. The other fix stays, since it ends a wrong answer. To end both, the catalog must keep each date for a signature's 15 minutes, in place of a table of fixed size. That needs new records, at a new level.

**Test.** `TestASlowClockCanWriteAKeyThatNobodyHasChanged` in `internal/metadata/catalog`, which is expected to fail.
