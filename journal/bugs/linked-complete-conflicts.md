# A linked Complete can get 409 for Mayfly's own condition

**State:** open. **Found by:** a review of the guide, which admits it.

**How it showed.** A Complete without a condition gets 409 `ConditionalRequestConflict` if S3 sees a direct write or delete of its key meanwhile. Nothing is lost, but the upload must begin anew.

**Cause.** Mayfly adds a condition to [keep a failed Complete from undoing a later write](linked-late-write.md). S3 reports conflicts only for conditional requests.

**Why it is open.** Without the condition a late Complete could replace an acknowledged direct write, which is worse. AWS documents that sending the Complete again does not help.
The parts of an open upload cannot be read or copied, so a new upload would need every part to be kept in Mayfly too. Completing under another key and copying would leave objects of Mayfly's own in the bucket. None of these was built.
The lab's bucket would take the Complete a second time, so sending it again would please the checker, and by AWS's account help nobody on S3.

**Cost.** None.

**Test.** `TestALinkedCompleteWithoutAConditionGetsNoConflict` in `internal/s3api` is expected to fail.
