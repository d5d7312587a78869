# On a server other than S3, a Complete that is never answered locks its key for almost six minutes

**State:** fixed. It ended with its cause: [only S3 is linked for writing, or for objects that change](../links-only-on-s3.md). The tests named below are gone. **Found by:** review of [a key that was refused for too long](linked-lock-outlasts-its-minute.md).

**How it showed.** In a test, the server takes a Complete and says nothing, while it answers other requests. The key's other changes wait 15 s and get SlowDown for five minutes, and are refused for 45 s more, even if the Complete's client left at once. The promise is 60 s.
On any server, an answer that begins and then stops is given 25 s before those 45 s, so a key can be refused for 74 s after the last sign of work.

**Cause.** Such a server may [join the parts in silence](linked-slow-upload.md) for minutes, and a request that was lost looks the same.

**What was tried.** The lock of every other change lapses once its client has left. That was not done for these Completes, since a join that outlasts its lock can undo a later change. The next change [aborts a join](linked-join-outlasts-its-lock.md) only on versitygw,
and [not always there](linked-write-held-for-minutes.md). Today that takes the death of a gateway, and then a client that hangs up would be enough. A wrong answer is worse than a refusal.

**What a user can do.** Repeat the change later, or write another key. Reads are not held up.

**Test.** `TestALostCompleteLocksItsKeyForAMinuteAtMostOnAServerThatMayJoinInSilence` in `internal/linked`, which is expected to fail.

**Cost.** None.
