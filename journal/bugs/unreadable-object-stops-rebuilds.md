# One object that the server listed but could not read stopped every rebuild, although its copy was sound

**State:** fixed. **Found by:** a tester.

**How it showed.** The file of an entry, or of a checkpoint's part, was cut short on the server's disk, so that its GET broke off. Nothing repaired it, and after a restart of the members every request got 503. One such segment ended `fsck --read` without a report.

**Cause.** Only bytes that arrived and did not parse counted as damage. Any error of a GET ended the whole step.

**Fix.** An object that fails twice while its twin answers counts as damaged (`commitlog/twins.go`): a rebuild uses the twin, and the leading gateway writes a new checkpoint. A checkpoint's object and an epoch record
are read from their copies, and `fsck` counts such a segment as spoilt. A rebuild still waits if the twin is lost too, or if it is the copy of an entry that no mark covers, which may be a rival's. So do a rebuild and salvage if the server fails to read both, since that may be an outage. Nothing is lost by waiting, and deleting what cannot be read ends it.

**Test.** `TestOneObjectThatTheServerCannotReadCostsNothing` in `internal/metadata/commitlog`, `TestAuditNamesTheKeyOfASegmentThatTheServerCannotRead` in `internal/metadata/gc` and
`TestAnEpochRecordThatTheServerCannotReadIsReadFromItsCopy` in `internal/metadata/identity`, which fail without the fix.

**Cost.** A rebuild tries such an entry for 10 s.
