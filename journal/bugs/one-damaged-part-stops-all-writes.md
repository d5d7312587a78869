# One damaged part of a checkpoint stopped all writes, and could not be salvaged

**State:** fixed. **Found by:** testers of the members and of upgrades, who did not write the code.

**How it showed.** Members had opened a checkpoint with both copies of one part damaged. One writer of a key in that part got every other writer 503. `status` said nothing, and salvage said that no rebuild was stuck.

**Cause.** One failed read failed the judge's whole entry, and its commands were queued again together. Each try fetched both copies anew. Only a rebuild could tell salvage of a loss.

**Fix.**

- The tables remember a lost part, and fail its readers at once. Only the download asks for it again.
- The judge halves its commands until it has found those that need the part. They get the result of a command whose fate is unknown, which earlier gateways understand.
- The leader names the part in etcd. `status` shows `catalog-damaged`, and salvage takes that as it takes a stuck rebuild.
- The members then [turn to the salvaged checkpoint](late-checkpoint-takes-the-rebuilt-tables.md) by themselves.

**Options.** Stopping the catalog would let salvage run as before, but cost every key.

**What is left.** A part that holds a bucket's record, or a table's index, is needed by more keys than its own. Salvage gives up the part's whole table. Until then, a member that restarts cannot copy the tables.

**Cost.** None without damage.

**Tests.** `TestADamagedPartCostsOnlyItsKeysAndCanBeSalvaged` in `test`, `TestACommandWhoseRecordsAreLostFailsAlone` in `internal/metadata/catalog`, and `TestALostPartIsAskedForOnlyByTheDownload` in its `tables`.

**Checked** by a tester of the log's fixes, who wrote none of this, by reading. With both copies of a part damaged, nothing can bring its records back once the earlier checkpoint and log are truncated.
