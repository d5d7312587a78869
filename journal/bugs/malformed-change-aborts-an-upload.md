# A malformed change of a linked key can abort another client's upload

**State:** open. **Found by:** a tester of [an earlier fix](linked-complete-revives-a-key.md), who did not write it.

**How it shows.** A Complete gets 503. Another Complete of that key names a wrong part, and is refused. The first upload is gone, so its client must begin anew.

**Cause.** The upload must be aborted before a change that it could undo is sent. The gateway [foresees a failed condition](refused-change-aborts-an-upload.md), but not every refusal. Nor does it foresee an unknown upload id if the bucket will not list parts, as the lab's stand-in will not.

**What is left to try.** To judge parts and tags in the gateway too. Some refusals, as by a policy, only the bucket knows.

**Test.** `TestACompleteWithAWrongPartLeavesTheUploadOfAFailedComplete` in `internal/s3api` is expected to fail.
