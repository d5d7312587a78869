# A catalog whose first part was damaged could not be salvaged

**State:** fixed. **Found by:** a tester of [the fix for damaged parts](one-damaged-part-stops-all-writes.md), who did not write it. [A shorter check before a rebuild](slow-bucket-is-never-rebuilt-from.md) had opened smaller stores to it.

**How it showed.** Both copies of a table's first part were damaged. The rebuild never ended, and `status` advised salvage, which failed with a timeout.

**Cause.** Salvage first read the rebuild's obstacle, and that read needed the lost part. Behind that was a second cause: the rebuild, which needs the part for its intents, tried again every 2 s. Each try found the salvage's claim in the log, and called it off.

**Fix.** Salvage goes by the part that the leader has named, if the obstacle cannot be read. A rebuild that has failed on a lost part waits until that loss ends.

**What is left.** Each new leader tries once, and may call one salvage off. That changes nothing, and says so.

**Cost.** None without damage.

**Tests.** `TestSalvageNeedsNoRecordOfACatalogThatHasLostAPart` in `cmd/mayfly`, and `TestARebuildThatNeedsADamagedPartCallsNoSalvageOff` in `test`.
