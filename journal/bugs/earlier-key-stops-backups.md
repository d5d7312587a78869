# Disabling a target's earlier KMS key stopped all backups to it

**State:** fixed. **Found by:** a tester of the members, who did not write the code.

**How it showed.** The target's default key was changed, and the earlier one disabled. Each backup then ended with a bare `KMS.DisabledException`.

**Cause.** A run reads the last run's record, and the tables and segments that it keeps. Each stays under the key that it was written with.

**Fix.** A table or segment whose key is refused is copied anew, like one that has rotted. If the record's key is refused, a listing still gives the random name of the last backup's folder.
The store has a trace of that name only if the backup is of its own history, and the run then goes on. Otherwise it changes nothing, and says to enable the key for one more backup, or to use an empty bucket.

**Options.** To go on without the record or the trace could overwrite another store's backup, or one that holds what this store has lost. Either is whole again once its key is enabled.

**Cost.** Those bytes are copied once more. With `--trust-target` no segment is read, so none is replaced, unless the record's key is refused too.

**Tests.** `TestABackupReplacesWhatItsTargetHasUnderADisabledKey` and `TestATargetWhoseRecordIsUnderADisabledKeyIsTakenOnlyByItsOwnHistory` in `internal/backup`.
