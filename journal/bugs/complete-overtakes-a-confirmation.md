# Completing an upload right behind its last part can take four trips to the bucket, and not one

**State:** open. **Found by:** review of the test changes. The answer is right.

**How it showed.** `TestAPartAndItsCompletionEachWaitForTheBucketOnce` gives its client 1 ms between the two calls. Without that, Complete took 200 ms on a bucket of 50 ms.

**Cause.** A part is confirmed [in the background](../parts-beside-their-commit.md). A Complete that reaches the log first is refused, and its gateway confirms the part itself and commits again.

**What was tried.** Nothing was built, as this is a matter of speed. A gateway could send its own pending confirmations with the Complete, but that does not help a Complete that goes to another gateway.
For that, the part's answer must wait until the leader has queued the confirmation, which needs a new kind of answer from the leader, and adds a round trip to every part.

**Test.** `TestACompletionRightBehindItsPartWaitsOnlyForItsOwnCommit` in `internal/store` has no delay, and is expected to fail.

**What a user can do.** Nothing is needed. The upload is completed a few trips later.

**Cost.** None, since nothing was changed.
