# A HEAD or a copy got 400 or 403 when a link's credentials had expired

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A GET got 503, but a HEAD and a copy passed the bucket's status on, which blames the client.

**Cause.** The answer to a HEAD has no code.

**Fix.** As for [a missing bucket](linked-missing-bucket.md), a small GET is asked for the code.

**Test.** `TestAHeadThatIsRefusedForTheLinksFaultGets503` in `internal/s3api`, which fails without the fix.

**Cost.** None expected, not measured.
