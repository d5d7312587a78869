# A change of a linked key that the bucket refused could abort another client's upload

**State:** fixed. **Found by:** a tester of [an earlier fix](linked-complete-revives-a-key.md), who did not write it.

**How it showed.** A Complete got 503. Another Complete of that key named a wrong part, and was refused. The first upload was gone, so its client had to begin anew.

**Cause.** The upload was aborted before the change that it could undo was sent. The gateway [foresaw a failed condition](refused-change-aborts-an-upload.md), but some refusals, as by a policy, only the bucket knows.

**Fix.** The abort comes after the bucket has made the change, and before that is acknowledged (`linked/joins.go`).
A HEAD then shows whether the late Complete landed in between. If so, the change gets SlowDown, so no acknowledged change is undone.
A late Complete may make the ETag that the key has already. It then shows by its upload, which was listed before the change and has gone by the abort.

The change's own ETag is known by then. So a Complete of other parts, or new tags on another version, no longer abort anything.

| option | verdict |
| --- | --- |
| Judge parts and tags in the gateway | It misses policies, KMS and quotas. |
| Try every change first with a condition that fails | S3 does not say in which order it judges, and tags take no condition. |
| Send the change again if it was undone | It would take effect twice in one request. Only a delete that had found nothing goes on. |

**If another write has replaced the key** since the failed Complete, [the abort must come first](late-abort-revives-a-failed-complete.md), and a refusal still cost the upload.
Such a change is now rehearsed (`linked/rehearse.go`): the bucket gets the same request with flaws, and any other objection is the change's answer.
If the key exists, its `If-Match` is false. A PUT also has a wrong MD5 and a wrong SHA-256. A Complete names a part that is not there, and its real parts are compared with a listing.
At first a PUT had only the MD5. Review found that a proxy which drops that header would have let it replace the object (`TestARehearsalIsRefusedWhicheverCheckAServerLeavesOut`).
The doubt about the order of S3's checks does not hold for rights, since a 412 would tell a stranger about the key. A Complete whose parts make another ETag aborts nothing.

**What stays.** A change that succeeds still ends the upload of a Complete that could undo it. Its client had asked for that upload to end, and a delete or PUT would have taken its object too.
So does the seventeenth Complete of a key behind sixteen of unknown fate, to bound the note.
So does a change that passes its rehearsal and then fails, as when a policy changes in between. The abort and the change are two requests, and one must come first.

**Cost.** Up to four more requests, only beside a Complete of unknown fate. A change gets SlowDown if that Complete, over 45 s late, lands within one round trip after it.

**Tests.** In `internal/s3api`, `TestACompleteWithAWrongPartLeavesTheUploadOfAFailedComplete`, `TestAChangeThatOnlyTheBucketKnowsToRefuseLeavesTheUploadOfAFailedComplete` and `TestACompleteOfOtherPartsLeavesTheUploadOfAFailedComplete` fail without the fix.
`TestAChangeIsNotAcknowledgedIfAFailedCompleteLandsBeforeItsAbort` covers the new gap.
`TestARefusedChangeLeavesTheUploadOfAFailedCompleteWhoseKeyHasChanged` and `TestACompleteOfWrongOrOtherPartsLeavesTheUploadOfAFailedCompleteWhoseKeyHasChanged` fail without the rehearsal.
