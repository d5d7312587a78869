# Made-up ids of earlier tries filled the catalog for good

**State:** fixed. **Found by:** a tester, on 62376a93.

**How it showed.** A user sent DeleteObjects requests whose `Mayfly-Repeat` named four earlier tries, with ids far beyond the log's end. A store without any object then answered every PUT with 507, for good.

**Cause.** A recall leaves a receipt under the id that it recalls, one for each key. Receipts sort by the entry that the id has seen, and the sweep clears those that are 2,048 entries old. These never became old.

**Fix.** The judge treats an id that has seen more than the log holds as it treats an expired one, and stores nothing. The request gets 503.
A leader's first sweep also clears all receipts beyond the log's end. The upkeep of a full catalog moves the log on until a sweep has run, so a store that is full of them recovers by itself.

**Tests.** `TestARepeatOfATryThatCannotHaveBeenMadeLeavesNoReceipt` and `TestTheReceiptsOfMadeUpTriesAreSwept` in `internal/store`. Both fail without the fix.

**Cost.** One more range is cleared under each leader. If the store is restored to an earlier state between a write's tries, its agent's repeat gets 503, where it went on as a new write.
