# Opening a backup could erase the only copy of its objects

**State:** fixed. **Found by:** a tester who did not write the code, at b4d63ebe.

**How it showed.** Nodes were started on a backup that was two hours old, and had a rule of one hour. Within seconds its object gave 404, and its segment was gone.

**Cause.** A backup keeps the lifecycle rules, and the collector applied them at once. So it did after `mayfly restore`. The guide only warned.

**Fix.** [The rules are paused](../lifecycle-pause.md) until `mayfly lifecycle resume`, and `status` says so.

**Tests.** `TestAnOpenedBackupExpiresNothingUntilItsRulesAreResumed` in `test`, `TestNoRuleRunsUntilThePauseIsEnded` and `TestOnlyTheFirstOpeningOfABackupPauses` in `internal/metadata/gc`, and `TestRestoreSaysWhatTheBucketHolds`.

**Cost.** A rebuild makes one more listing. Its time was not measured.
