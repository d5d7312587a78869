# Without the right to delete, nothing was collected and nothing was reported

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** With `s3:DeleteObject` refused, garbage stayed for ever, and `status` and `doctor` passed.

**Cause.** A failed pass was only counted, and logged at the lowest level.

**Fix.** Once every collection has failed for a minute, for whatever cause, the gateway has the problem `garbage-stays`, with the last error.

**Test.** `TestACollectorThatCannotDeleteSaysSo` in `internal/metadata/gc`. Without the fix there is nothing that it could ask.

**Cost.** None expected, not measured.
