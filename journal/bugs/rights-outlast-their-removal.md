# A removed guest, and an expired or narrowed key, could still change things

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A guest sent the headers of a PutBucketAcl, was removed by the owner, and then sent the body, which gave it full control again. A
key that had expired, and whose parent had become read-only, deleted an object that did not exist when its request began.

**Cause.** Rights were judged when the headers arrived. Before the commit, only the key's secret was looked at again.

**Fix.** `checkRights` in `s3api/rights.go` runs before every commit, in linked buckets too. It looks at the key's end, its entry in the users file,
its role's policy, a copy's source, and for a guest the bucket's ACL. A change that fails gets 503, and its next try is judged afresh.

**Test.** `TestAChangeIsJudgedByTheRightsOfItsCommit`, `TestAKeyThatExpiresBeforeItsCommitChangesNothing` and `TestAGuestCannotUndoItsRemoval` in
`internal/s3api` fail without the fix.

**Cost.** A guest's change takes one more read of the catalog. An upload that outlasts its key, or any edit of its role's policy, must be sent again.

**A gap that was left.** The owner's change of the ACL could land between a guest's last check and its commit. So a guest's command is flagged, and the log refuses it if the ACL was set after its gateway
read the log's position. The gateway then checks again. `TestAGuestIsJudgedAgainIfTheACLChangesJustBeforeItsCommit` in `internal/store` fails without that. It costs a flag in format 3.
