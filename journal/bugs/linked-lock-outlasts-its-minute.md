# A linked key was refused for over 60 s after a write that its client had given up

**State:** fixed. No answer was wrong. **Found by:** the soak, in [seeds 103106056 and 824769742](../runs/promise-checks.md#the-soak-and-the-old-cases).

**How it showed.** The bucket left half of its requests unanswered for 13 s. Agents gave up on gateways that were failing, and answered their writes with 503. Six keys then got SlowDown for 63 to 67 s.
On a seventh, each Complete waited 15 s and got SlowDown, for 80 s, until the next fault ended the first. The key was refused for about 45 s more.

**Cause.** A gateway waits for the bucket's answer even when its client has left, since that answer frees the key. But it also went on renewing the lock, which takes 45 to 49 s to lapse after the last renewal.
So the 60 s began only when the gateway gave up: up to 27 s after it had sent a PUT or a DELETE, and five minutes after a Complete. The checker was right, and is unchanged.

**Fix.** The lock of a change or a batch is no longer renewed 5 s after its client has hung up (`linked/turn.go`). Nothing is sent after a hang-up, so the lock still outlasts the last byte by 45 s. An answer still frees the key at once.
A Complete that may be at work keeps its lock: one whose answer has begun, and [any on a server that may join in silence](linked-lost-complete-locks-for-minutes.md).
S3 begins its answer before it joins the parts, so there a Complete without one is now given up after 20 s, as any change is.

**Test.** `TestAnUnansweredChangeLocksItsKeyForAMinuteAtMostAfterItsClientHasLeft` and `TestACompleteThatS3NeverBeginsToAnswerIsGivenUpLikeAnyChange` in `internal/linked`, which fail without the fix.
`TestACompleteThatMayBeAtWorkKeepsItsLockWithoutItsClient` and `TestTheRivalsOfAChangeWhoseClientHasJustLeftStillWaitForItsAnswer` hold what must not change.

**Cost.** If the bucket answers over 6.5 s after a change's client has left, its rivals get SlowDown meanwhile, where they would have waited. That S3 begins a Complete's answer within 20 s is taken from its documents, and was not tried on AWS.
