# A repeated write was looked for in entry 0

**State:** fixed. **Found by:** the recorder's trial `repeated`.

**How it showed.** Across an election, two writes that an agent had repeated got 503, although they had taken effect. In a store with a checkpoint, entry 0 would have counted as truncated, and the repeat been acknowledged without its confirmation.

**Cause.** A command whose write was concluded got the first try's result, which names no entry or an earlier one. A leader that inherits the command's entry tells the gateway only that result.

**Fix.** The judge gives that result the number of the entry that it is making.

**Test.** `TestTheResultOfARecallNamesTheEntryThatHoldsIt` in `internal/metadata/commitlog`, which failed before.
