# A guest's ticket outlived its revocation after a rename, and an edit in place revived one

**State:** fixed, but the fix ends some tickets needlessly. **Found by:** a tester.

**How it showed.** The owner renamed an object that a guest was downloading, and made it private. The download went on. In a second case the owner made an object private, and then shared a version that kept only its first part. The guest's old ticket worked again, and gave the part that had been removed.

**Cause.** The catalog knew a grant by a key and a content. A rename changes the key, and an edit in place keeps the content.

**Fix** (`catalog/acls.go`). A right is now to blobs.

- The key's present ACL decides only if its version still has the ticket's blobs.
- A noted ACL admits a reader only to the blobs of the version that had it.
- A loss of readers is noted under the bucket too. A ticket whose version has been renamed must pass both notes. At first so did any whose version had left its key, and a tester showed that making an archived copy private then ended a download.

To go by the version's id was rejected. The id changes with each rename, tagging or ACL, so it can say that something has changed, but not who may read now. Every overwrite would end a guest's download, or else no later revocation could.

**What is open.** A guest's ticket ends, although it has lost nothing, if its object is edited in place and another reader is then removed. So it does if its version is renamed, and a copy in that bucket loses the guest. The notes keep only the last ACL, which cannot say whether the guest was shut out in between. A note for each reader that is lost would, but a leader of the earlier release writes none, so during an upgrade a revoked ticket would pass. `TestAGuestsTicketOutlastsAnEditAndAnotherReadersLoss` is expected to fail.

**Cost.** A loss of readers takes twice the room in the table of notes, whose size is fixed. A ticket of the earlier release ends at any noted change once its version is gone.

**Tests.** `TestAGuestsTicketFollowsItsVersionThroughARename`, `TestAGuestsTicketOutlastsTheEndOfACopysGrant` and `TestAGrantOfAnEditedObjectGivesNoneOfTheBytesThatTheEditRemoved` in `internal/s3api`.
