# A copy onto itself in parts undid an acknowledged change

**State:** fixed. **Found by:** testers of commits and of linked buckets, who did not write the code.

**How it showed.** With no fault, the Complete got 200 and undid a PUT that was under way when the upload began; new tags, if the parts named an ETag; and, on a link, new metadata on the same bytes.

**Cause.** "Has the key changed?" had three approximate answers. The upload kept the log's stamp, and any lower one passed for older, but a staged version is stamped before it takes effect. A part that named an ETag skipped the test. A link noted only the ETag.

**Fix.** The upload keeps what the key held, and Complete requires exactly that.

- In the store's own buckets, `Upload.Stamp` is now the stamp of that version. The record's layout is the same, and a gateway of 505ead59, which takes the lower of this and its source's stamp, reads it rightly.
- On a link, a note has the ETag and a hash of the date, size, version id, attributes and tags. Complete compares it under the key's lock. No note means that the key was absent, so an upload of a new key still commits nothing. An upload that was begun at the bucket directly therefore cannot copy its own key through Mayfly.

**Options.** A new field would have needed a new level, and protected nobody for an hour after the upgrade. Stamping a version when it is resolved is impossible, since a resolution passes the log.

**What is left.** An upload that a leader of 505ead59 opened has only the bound, which [no longer passes](earlier-upload-misses-a-staged-write.md). On a link, such an upload's key is noted at its first copied part.
A direct writer who changes only tags or metadata between the last look and the Complete is not seen, since S3 has no condition for that.

**Tests.** `TestACopyOntoItselfDoesNotUndoAWriteThatWasStagedWhenItsUploadBegan` in `internal/store` and `TestACopyOntoItselfInPartsNeedsItsKeyAsItWasWhenItBegan` in `internal/s3api` fail without the fix. `TestALinkedUploadIsSharedWithGatewaysOfTheEarlierRelease` covers the upgrade.

**Cost.** Not measured. CreateMultipartUpload reads one more record, and costs a staged write of the same key a second trip. On a link it reads the tags of a key that has some, and a copy onto itself takes one more HEAD.
