# A sync never sent an edit that was made during its file's upload in parts

**State:** fixed. **Found by:** a tester of plain use, who did not write the code, with the bare bucket as a control.

**How it showed.** With no fault. A file was edited in place, to the same size, while `aws s3 sync` uploaded it. The next sync exited with 0 and sent nothing. A BAM was also dated after its index, so htslib warned.

**Cause.** The object was dated by its Complete, which is after the edit. S3 dates it by the upload's start.

**Fix.** So does Mayfly, by [one rule for dates](../one-rule-for-dates.md). The record also keeps the time of the Complete, from which lifecycle rules count. Objects of earlier formats keep their dates.

**Tests.** `TestAnUploadInPartsIsDatedByItsStart` in `internal/store` and `TestAnUploadInPartsExpiresFromItsComplete` in `internal/metadata/gc` fail without the fix.
