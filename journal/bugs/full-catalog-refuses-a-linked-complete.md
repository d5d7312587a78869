# A full catalog refused every linked Complete

**State:** fixed. **Found by:** a tester of [an earlier fix](linked-complete-revives-a-key.md), who did not write it.

**How it showed.** The upload and its parts were accepted, and its Complete got 507.

**Cause.** The note that that fix keeps of a Complete counted as growth.

**Fix.** It no longer does. It is removed once the Complete's outcome is known.

**Cost.** A full catalog can gain a small record for each key whose Complete has an unknown fate.

**Test.** `TestALinkedUploadIsCompletedThoughTheCatalogIsFull` in `internal/s3api` fails without the fix.
