# A linked Complete that outlasted its lock revived a deleted key

**State:** fixed. **Found by:** a tester who did not write the code, by reading.

**How it showed.** In a test, a Complete lost its answer and its lock lapsed. A DELETE was acknowledged, the bucket then finished the Complete, and the key was there. New tags, and a PUT of the same bytes, were undone alike.

**Cause.** S3 may join parts for minutes, and a lock lasts 45 s. The Complete's condition was all that was left, and these changes leave it true. [An earlier guard](linked-join-outlasts-its-lock.md) had gone with the writing to other servers.

**Fix.** Each Complete is noted in the catalog until its outcome is known. A later change that might leave its condition true first aborts its upload (`linked/joins.go`).
Refusing such changes instead has no end, since a lost Complete looks like a slow one. Aborting before every change would take uploads from clients who can safely repeat their Complete.

This rests on S3's making no object of an upload after it has answered an abort with 204 or NoSuchUpload. That could not be tried on S3. Gateways of the earlier release neither write nor read the note.

**Cost.** Two commits for each linked Complete, and one read of the catalog for each change of a key. Not measured. The client of an aborted upload must begin it anew.

**Test.** `TestACompleteThatOutlastsItsLockRevivesNoDeletedKey` and `TestACompleteThatOutlastsItsLockUndoesNoChangeThatKeepsTheETag` in `internal/s3api` fail without the fix.
