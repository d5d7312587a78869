# A refused change of a linked key aborted another client's upload

**State:** fixed. **Found by:** a tester of [an earlier fix](linked-complete-revives-a-key.md), who did not write it.

**How it showed.** A Complete got 503. Another client's PUT or Complete of that key got 412 or 404. The repeat of the first Complete then got NoSuchUpload.

**Cause.** That fix aborted the upload before the bucket had judged the later change.

**Fix.** Where an upload is about to be aborted, the gateway first judges the change's condition by a HEAD, and asks whether a Complete's own upload exists. To abort after the change would leave the late Complete time to undo it. [A later fix](malformed-change-aborts-an-upload.md) does that all the same, and looks whether it has.

**Cost.** One or two requests, only beside a Complete of unknown fate.

**Test.** `TestARefusedChangeLeavesTheUploadOfAFailedComplete` in `internal/s3api` fails without the fix.
