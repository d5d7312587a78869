# In a busy store, a client with a slow clock was refused on every new connection

**State:** fixed. **Found by:** a tester of [the fix that caused it](forgotten-date-revives-a-key.md), who did not write the code.

**How it showed.** After 600,000 other changes, `curl` with a clock five minutes behind got 503 at each try to write a new key. 505ead59 gave 200.
The AWS CLI, boto3, s3fs, pyarrow and s3cmd got through, since they try again on the same connection.

**Cause.** Its date is older than all that the catalog remembers, so its request could be one that was held up behind a delete. Only a second request on one connection shows that the clock is slow.

**Fix.** A date that leaves the table gets a record of its own for at least 20 minutes, which outlasts any signature (`catalog/spill.go`). So the answer is exact.
This was thought to need a level. But a full slot now begins with an extra name, which an earlier leader drops first. A slot without it is judged as before.
To let the slots grow was rejected: at 10,000 changes a second, each write would rewrite 7 kB.

**Tests.** `TestASlowClockCanWriteAKeyThatNobodyHasChanged` in `internal/metadata/catalog` fails without the fix. The two beside it hold the other side.

**Cost.** Once the table is full, each change reads and writes one more record of about 35 bytes, which stays for up to half an hour. A request that is older than the table takes two more reads of the catalog. No time was measured.
