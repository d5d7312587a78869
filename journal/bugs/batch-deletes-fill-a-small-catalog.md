# After batches of deletes, a small catalog stayed full for good

**State:** fixed. **Found by:** a tester.

**How it showed.** With `--quota 16MiB`, 200 batches of 1,000 keys left an empty store that answered every PUT with 507, also after a rebuild.
At the default quota, 500 batches made each later rebuild of an empty store take 24 s, where it had taken 7.

**Cause.** Each deleted key leaves a receipt and a fence's record, of about 220 bytes together. They go two or three thousand entries later, and a full catalog refuses the writes that would make those entries.

**Fix.** When the log is idle after 10,000 commands, the leading gateway counts the receipts. If there are 50,000, or 10,000 in a full catalog, it moves the log on by 3,136 entries, with commands that do nothing (`upkeep/room.go`).
The first fix sent those one by one, and only if the catalog was full. The tester's case then still had no room after 11 minutes. It now has after nine and a half.

**Test.** `TestACatalogThatBatchDeletesHaveFilledGetsRoomAgain` and `TestAnIdleCatalogDoesNotKeepTheRecordsOfManyDeletes` in `internal/store`, which fail without the fix, and `TestTheLogOfACatalogThatStaysFullComesToRest`.

**Cost.** That many entries each time, and usually a checkpoint. They take about a minute and a half at 100 ms a commit, and until then [a rebuild still loads those records](rebuild-right-behind-batch-deletes.md). The room comes with the next compaction after that.
