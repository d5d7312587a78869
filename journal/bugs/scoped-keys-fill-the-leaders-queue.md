# One user's many expiring keys can fill the leader's queue

**State:** open. **Found by:** a tester of [the queue's shares](one-user-fills-the-leaders-queue.md). Beside 48 tasks that deleted in batches, each under a policy of its own, 12 of another user's 33 DeleteObjects got SlowDown.

**Cause.** The leader knows only who signed, and each policy is another signer with a share of its own.

**A fix that is left to try.** Send the user and its weight with each offer. That changes the members' protocol.

**Test.** `TestOneUsersManyKeysLeaveRoomForAnothersBatch`, which is expected to fail.
