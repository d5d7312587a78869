# Where a restore has mixed the logs of two histories, salvage can give a key the wrong one's version, or undo a delete

**State:** fixed in format 7: [salvage judges nothing after a loss](../salvage.md#format-7-salvage-never-guesses), so the key is in doubt. The rest of this entry is about the salvage before that. **Found by:** a tester, in [the fix for one foreign entry](salvage-drops-the-log-before-a-foreign-entry.md).

**How it showed.** An older backup was restored and written to, and a newer one was then synced over it. The sync passed over about ten entries of equal size. The rebuild refused, and the operator ran `salvage --accept-loss`.
Five sound PUTs between two foreign entries were discarded, and a delete there was undone. Without `--delete` the abandoned history's marks stayed too, so its entries were applied over the backup's keys, and one replaced version was discarded.

**Cause.** An entry names its predecessor, and a mark its entry. Neither names its history, so behind a break nothing tells on which side of the fork a short chain lies.

**Fix.** In such a log, every version that an entry brings or replaces is now `Kept` unless a key has it (`commitlog/salvage.go`). In both of the tester's cases no bytes are lost any more.
A second tester found a foreign entry before a gap, where the mixture showed only behind it. So the replay is now repeated from the start once it shows (`TestSalvageKeepsWhatIsReplacedBeforeAGapIfTwoHistoriesShowBehindIt`).

**What is left.** An entry of the other history that has its own mark is applied, with no `Doubt`. A sound entry that has no mark before the next break is left out, with a `Doubt`, and that undoes its deletes.
If every foreign entry lies just before a gap, nothing may show the mixture, and then what they replace is listed as `Discarded`.

**What was tried.** To trust only the newest mark leaves the first kind out, and lost 35 versions in that case. To apply what is in doubt would apply the other history's writes. An entry could name its history, but no existing log does.

**What a user can do.** Restore into an empty bucket. If a rebuild says that an entry is not the one that was applied, mend the restore before you think of salvage:
stop every node, sync the backup again with `aws s3 sync --delete`, copy its `log/` and `log-copies/` with `aws s3 cp --recursive`, and start the nodes. That gives up the other history's writes.
The copy alone is not enough. A rebuild that is under way goes on refusing, and so does a new one while the other history's later entries and marks are there.

**Test.** `TestSalvageSetsAsideAWriteBetweenTwoEntriesOfAnotherHistory` and `TestSalvageKeepsTheVersionThatAMarkedEntryOfAnotherHistoryReplaces` in `internal/metadata/commitlog`, which fail without the fix.
`TestSalvageAppliesNoEntryOfAnotherHistory`, beside them, is expected to fail.

**Cost.** Such a salvage also keeps versions that were rightly replaced, if their bytes are still there.

**Checked** by a tester of the log's fixes, who wrote none of this, by reading. Salvage cannot name keys that no entry names. Only putting every key in doubt would avoid that, and the operator has accepted the loss.
