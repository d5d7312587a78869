# A catalog that had been replaced acknowledged a write that was lost

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A catalog was cut off, and a second one was started with `--old-catalog-stopped`. It wrote, and truncated the log. The first came back, and acknowledged a PUT that no rebuild would ever read.

**Cause.** Only the compare-and-swap on the head kept an appender from using a number that truncation had freed, and the old catalog's head had not moved.

**Fix.** [Three rules](../../docs/design/format.md#a-catalog-that-was-replaced), which need no clock. A rebuild takes the copy's key at the log's end, truncation leaves that key and the twelve before it taken, and an appender that meets a taken key looks for a later epoch. Salvage does the same at its claim, since the rebuild after it ends 2,048 numbers further on; a tester found that gap. Programs before format 3 do not keep these rules, and are [stopped by a barrier](first-release-runs-on-beside-its-successor.md).

**Test.** `TestAReplacedCatalogAcknowledgesNothing` and `TestACatalogThatWasReplacedThroughASalvageAcknowledgesNothing` in `internal/metadata/commitlog`, which fail without the fix.

**Cost.** Format 3. Each rebuild leaves up to 14 empty objects for good. The first commit after it takes three more trips to the bucket, and a new leader that finds unapplied entries takes one more. Not measured.
