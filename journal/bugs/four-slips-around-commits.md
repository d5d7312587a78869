# Four slips around commits

**State:** fixed. **Found by:** reading.

| what happened | cause | fix | test, which fails without it |
| --- | --- | --- | --- |
| A change of a quota that its operator had given up could undo a later one. | It was committed without a fence. | It is a write like any other. | `TestAQuotaThatWasGivenUpUndoesNoLaterOne` |
| A body that got 507 at its commit stayed in the bucket until a sweep. | The gateway took every refusal for the log's, which releases the bytes. | It reports them as abandoned. | `TestABodyIsAbandonedIfTheCatalogFillsBeforeItsCommit` |
| DeleteBucket or CreateBucket could commit without end, if the records of an upload's parts were lost. | The loop that drops uploads ignored the results. | It ends at a failure. | `TestDroppingUploadsEndsIfTheirPartsAreLost` |
| A rule that aborts uploads had them all read in every round of expiry. | That scan had no rest. | With 100 uploads or more and none due, it rests until midnight, when the next can fall due. | `TestAScanOfManyUploadsRestsUntilSomeCanFallDue` |

**Cost.** One more read of the catalog for a change of a quota.
