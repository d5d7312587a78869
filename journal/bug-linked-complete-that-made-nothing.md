# On versitygw, a linked Complete was acknowledged although it had made no object

**State:** open. **Found by:** a tester, and review.

**How it showed.** An upload was aborted, and its key had an older version. Its Complete got 200 and the new ETag, and the key kept the old bytes. So did the repeat of a
Complete while the server was still joining the parts, or after it had been killed in that. The object then never came.

**Cause.** versitygw 1.8.0 answers so, to direct clients too, whenever it does not find the upload but finds its join or any file at the key. The gateway believed it.

**Fix.** Only a Complete that has made its object tells the type of its checksum. Any other answer is checked, under the lock (`linked/join.go`). While the parts are still there, the client gets SlowDown.
If the key holds what it held before, and that has another ETag, it gets NoSuchUpload. The repeat of a Complete that succeeded still succeeds, if the server makes ETags as S3 does.

**What remains.** If the key already has the very same parts, the Complete of an aborted upload still gets 200. The bytes are right, but the upload's metadata and tags are not stored. Nothing that the server shows tells
it from the repeat of a Complete that succeeded. To refuse both would fail every upload whose answer was lost, and a note of each upload that has ended would fill the catalog.

**What a user can do.** Do not complete an upload that may have been aborted, or check the metadata afterwards. S3 is not affected.

**Test.** `TestLinkedBucketsOnAThirdPartyServer` in `test` ("a Complete that made nothing is no success"), which fails without the fix. `TestTheCompleteOfAnAbortedUploadFailsThoughItsKeyHasTheSameParts` in `internal/s3api` is expected to fail.

**Cost.** On [a server that may keep files](bug-linked-slow-file-clock.md), a HEAD for each Complete, and up to three more requests if it tells no type. Not measured. After a crash in a join, that upload's Complete
gets SlowDown for good, and the object has to be uploaded again.
