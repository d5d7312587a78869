# On versitygw, a linked Complete was acknowledged although it had made no object

**State:** fixed. **Found by:** a tester, and review.

**How it showed.** An upload was aborted, and its key had an older version. Its Complete got 200 and the new ETag, and the key kept the old bytes. So did the repeat of a
Complete while the server was still joining the parts, or after it had been killed in that. The object then never came. If the key had the very same parts already, the upload's metadata and tags were lost.

**Cause.** versitygw 1.8.0 answers so, to direct clients too, whenever it does not find the upload but finds its join or any file at the key. The gateway believed it.

**Fix.** Only a Complete that has made its object tells the type of its checksum. Any other answer is checked, under the lock (`linked/join.go`). While the parts are still there, the client gets SlowDown.
If the key holds what it held before, it gets NoSuchUpload, unless it repeats a Complete that succeeded.

Nothing that the server shows tells such a repeat from an aborted upload of the same parts. So a Complete whose upload exists leaves a receipt in the catalog, with what the key held then (`linked/receipt.go`). A refusal or an Abort removes it.
A repeat succeeds only with its receipt, and only if the key has been written since and has its parts. There are 16,384 places for receipts, so they cannot fill the catalog, and the loss of one gives an error and never a false success.
The upload is asked only for its last part. A tester showed that on a slow disk, the question about all of 600 parts took too long, and failed every Complete (`TestALinkedCompleteAsksOnlyAboutItsLastPart`).

**Test.** `TestLinkedBucketsOnAThirdPartyServer` in `test` ("a Complete that made nothing is no success"), and `TestTheCompleteOfAnAbortedUploadFailsThoughItsKeyHasTheSameParts` and
`TestOnlyTheCompleteThatMadeALinkedObjectCanBeRepeated` in `internal/s3api`, which fail without the fix.

**Cost.** Receipts are part of format 5, and take up to about 2 MB of the catalog. On [a server that may keep files](linked-slow-file-clock.md), each Complete costs a HEAD, a listing of one part and one or two more commits, and up to three more requests if it tells no type. Not measured.
One whose key was given the same parts in the last 15 minutes waits up to 1.2 s. A repeat gets NoSuchUpload if another upload has taken its receipt's place, which each does once in 16,384 times, or if its first try came before the upgrade.
After a crash in a join, that upload's Complete gets SlowDown for good, and the object has to be uploaded again.
