# `fsck --read` called sound objects spoilt during an outage

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code, at 505ead59.

**How it showed.** The bucket failed GETs for 15 s, and answered listings. `fsck` named ten sound objects as damaged, and the guide says to write or delete those.

**Cause.** Two failed reads, each followed by a listing that worked, counted as a segment that fails its checksums.

**Fix.** Only bytes that have arrived can be spoilt. A blob that could not be read is tried again at the end. If that fails too, its keys are named under `unread`, with the error, and the exit status is 1.

**Tests.** `TestAuditNamesTheKeyOfASegmentThatTheServerCannotRead` in `internal/metadata/gc`, which fails without the fix, and `TestAuditTakesNoPassingFailureForDamage`.

**Cost.** None on a sound bucket.
