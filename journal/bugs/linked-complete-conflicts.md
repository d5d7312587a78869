# A linked Complete can get 409 for Mayfly's own condition

**State:** open. **Found by:** a review of the guide, which admits it.

**How it showed.** A Complete without a condition gets 409 `ConditionalRequestConflict` if S3 sees a direct write or delete of its key meanwhile. Nothing is lost, but the upload must begin anew.

**Cause.** Mayfly adds a condition to [keep a failed Complete from undoing a later write](linked-late-write.md). S3 reports conflicts only for conditional requests.

**Why no fix seems possible.** The Complete is sent with a condition or without.

1. Without one, a late Complete could replace an acknowledged direct write. And S3's guide to uploads in parts warns that after a delete of the key, such a Complete may report success though its object never appears.
   Mayfly would then acknowledge a write that no read returns, or have to fail it after all.
2. With one, S3 may answer 409, and AWS documents that the upload must then be begun anew. That takes the parts' bytes. S3 does not give out those of an open upload, and the client sends none with its Complete.
   Mayfly would have to store every part a second time, and then send up to 5 TB within the Complete. It never sees a part that was sent to the bucket directly, and the new upload can meet a conflict in its turn.

Completing under another key and copying would leave objects of Mayfly's own in the bucket. The lab's bucket ends the upload at a conflict, so sending the Complete again fails there too.

**Checked** by a developer who wrote none of this, by reading. The Go SDK's reference says of both conditions that after a 409 the upload must be begun anew, and each part sent again. The first choice would fix a refusal by allowing a loss.
One more way was considered: to answer 200, as if the Complete had come just before the write that it met. That is wrong if this write had a condition, which the bucket does not say, and the parts may never have been judged.
The argument holds. The guide has promised no more than this since 505ead59.

**Cost.** None.

**Test.** `TestALinkedCompleteWithoutAConditionGetsNoConflict` in `internal/s3api` is expected to fail.
