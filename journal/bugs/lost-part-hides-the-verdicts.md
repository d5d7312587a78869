# A lost part of the checkpoint hid the last leader's verdicts from the next

**State:** fixed. **Found by:** a tester who did not write the code, [at 6c6cbab7](../runs/promises-at-6c6cbab7.md).

**How it showed.** With both copies of a part lost, a scan of the voids and promises failed, although they had been published after the checkpoint was opened. A new judge took that for "there are none".
No write was lost by it, since the judges' names are a second guard.

**Cause.** Those keys are no records, and opening a checkpoint deletes them. But Pebble opens every table whose bounds cover a key, also beneath a deletion.

**Options.** A judge that refuses to start would stop all writes for the loss of one table. Pebble's `Get` stops at the first level that has the key, but the promises need a scan. Cutting the range out of the tables reads them too.
So each state of the tables keeps those few pairs in memory, as it already kept the head. A judge now does without nothing but the list of missing keys, which is only for the operator.
A listing of uploads, which scans the promises, no longer fails for such a loss either.

**Tests:** `TestALostPartHidesNothingThatSortsBeforeTheRecords`, `TestANewLeaderDoesWithoutNothingButTheMissingKeys`.
