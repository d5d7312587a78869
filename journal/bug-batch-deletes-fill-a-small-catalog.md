# After batches of deletes, a small catalog stayed full for good

**State:** fixed. **Found by:** a tester.

**How it showed.** With `--quota 16MiB`, 200 batches of 1,000 keys left an empty store that answered every PUT with 507, also after a rebuild.

**Cause.** Each deleted key leaves a receipt and a fence's record, of about 220 bytes together. They go two or three thousand entries later, and a full catalog refuses the writes that would make those entries.

**Fix.** If the catalog is full, and a thousand commands have shared entries since it last did so, the leading gateway commits 3,136 commands that do nothing, one by one (`commitlog/room.go`).

**Test.** `TestACatalogThatBatchDeletesHaveFilledGetsRoomAgain` in `internal/store`, which fails without the fix, and `TestTheLogOfACatalogThatStaysFullComesToRest`.

**Cost.** That many entries each time, and usually a checkpoint. They take a minute or two at a bucket that is near, and six at 100 ms a commit. The room comes with the next compaction.
