# A copy onto itself in parts revived a key that was deleted meanwhile

**State:** fixed. So is [a write that comes before the copy's first request](copy-in-parts-joins-versions.md), which this entry took for beyond repair. **Found by:** review of ced245f.

**How it showed.** The AWS CLI changes or encrypts a large object by copying it onto itself in parts. A delete or a PUT that was acknowledged before the Complete was undone by it.

**Cause.** Complete did not know that its parts came from its own key.

**Fix.** Such a part's record keeps the stamp of its source, and Complete requires the key to hold that version still. Otherwise it gets 412, or 404 if the key is gone. New tags or a new ACL count as a change, since the copy would undo them.
A tester found that a write between CreateMultipartUpload and the first part was still cut to the old size. So Complete is also refused if that source is newer than the upload, unless the part named it by its ETag.
A write between the client's HEAD and its CreateMultipartUpload comes before every request of the copy, so only `x-amz-copy-source-if-match` can guard against it.

**Test.** `TestACopyOntoItselfInPartsUndoesNothing` and `TestACopyOntoItselfInPartsTakesNoVersionThatIsNewerThanItsUpload` in `internal/s3api`, which fail without the fix.

**Cost.** Such parts are not announced, so each waits for the bucket twice. Not measured. An upload that appends to an object by copying it now fails if the object changes meanwhile, where S3 lets it win. Format 3.
