# Completing an upload right behind its last part can take four trips to the bucket, and not one

**State:** fixed. **Found by:** review of the test changes. The answer is right.

**How it showed.** `TestAPartAndItsCompletionEachWaitForTheBucketOnce` gives its client 1 ms between the two calls. Without that, Complete took 200 ms on a bucket of 50 ms.

**Cause.** A part is confirmed [in the background](../parts-beside-their-commit.md). A Complete that reaches the log first is refused, and its gateway confirms the part itself and commits again.

**Fix.** A part is answered only once the leader has queued its confirmation (`Log.CommitSoon`). A gateway could instead send its own pending confirmations with the Complete, but that does not help a Complete that goes to another gateway.

**Test.** `TestACompletionRightBehindItsPartWaitsOnlyForItsOwnCommit` in `internal/store` has no delay. It failed now and then before the fix.

**Cost.** A part waits for one call to the leader. An election loses the confirmations that the old leader held, and the Completes of those uploads take the slow path.
