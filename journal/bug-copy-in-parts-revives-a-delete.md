# A copy onto itself in parts revived a key that was deleted meanwhile

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** The AWS CLI changes or encrypts a large object by copying it onto itself in parts. A delete or a PUT that was acknowledged before the Complete was undone by it.

**Cause.** Complete did not know that its parts came from its own key.

**Fix.** Such a part's record keeps the stamp of its source, and Complete requires the key to hold that version still. Otherwise it gets 412, or 404 if the key is gone. New tags or a new ACL count as a change, since the copy would undo them.

**Test.** `TestACopyOntoItselfInPartsUndoesNothing` in `internal/s3api`, which fails without the fix.

**Cost.** Such parts are not announced, so each waits for the bucket twice. Not measured. An upload that appends to an object by copying it now fails if the object changes meanwhile, where S3 lets it win. Format 3.
