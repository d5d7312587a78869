# Salvage left out copies and conditional requests that were right

**State:** fixed in format 7: [salvage judges nothing after a loss](../salvage.md#format-7-salvage-never-guesses), so the key is in doubt. The rest of this entry is about the salvage before that. **Found by:** a tester.

**How it showed.** An entry that held an unrelated write was lost, with its copy. After salvage, later moves had not reached their new names. Their bytes were under `salvaged-…`, and each was reported.

**Cause.** This was the price of [no longer carrying out what never happened](salvage-carries-out-what-never-happened.md). A plain copy did not say which version it read, and nothing says which keys a lost entry changed.

**Fix.** Each copy and each conditional write carries [a forecast](../../docs/design/format.md#salvage): how it would have been judged at the entry that its gateway had just read, and which version it would have made.
If that entry is at or after the loss, and no command for its keys came in between, salvage judges it just so.

A forecast says nothing of an entry that was lost while its command was on the way, and an earlier release's log has none. There, what survives is the same whether the lost entry replaced the source or not,
so no salvage can be right in both cases. The request is left out and reported, and its bytes are kept.

**Test.** `TestSalvageCarriesOutAMoveThatNoLostEntryTouched`, `TestSalvageJudgesConditionsOnLostVersionsAsTheyWereJudged` and `TestAStoresMovesOutliveTheLossOfAnUnrelatedEntry` in `internal/metadata/commitlog`, which fail without the fix.
So does `TestSalvageOfRandomHistoriesWithoutEachEntryInTurn`, which has its former demands back.

**Cost.** Format 4, and up to about 20 bytes for each such command. The read that gives a commit its fence now fetches the records too. A DeleteObjects takes one more read for each 16 keys that have conditions. Not measured.
