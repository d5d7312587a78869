# A copy onto itself in a linked bucket brought back old bytes or old tags

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** In parts, as the AWS CLI changes a large object's metadata, it undid a write or delete made between its parts and its Complete. In one request it undid new tags.

**Cause.** Complete had no condition, and `If-Match` does not cover tags.

**Fix.** A part that is copied from its upload's own key notes that ETag in the log, and the Complete requires it. Such a part is refused if the key has been replaced since the upload began, unless it names its source's ETag. A copy in one request looks at the tags and metadata again under the key's lock, and starts anew if they differ.

**Test.** `TestACopyOntoItselfInPartsUndoesNoWriteOrDelete` and `TestACopyOntoItselfUndoesNoNewTags` in `internal/s3api`, which fail without the fix.

**Cost.** Format 3 has kind 51, and a record of 50 bytes or so for an upload over an existing key, which stays if that is neither completed nor aborted through Mayfly. Beginning an upload costs a HEAD, and over an existing key its beginning and its end each cost an entry of the log. Not measured.
