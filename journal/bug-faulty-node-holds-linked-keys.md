# A paused agent, or a gateway without the bucket, holds up others' changes of the linked keys that it was changing

**State:** open. **Found by:** testers.

**How it showed.** While one gateway was cut off from the bucket, changes of one linked key through healthy gateways waited for up to 8.8 s, and then got SlowDown. The checker allows 3 s, and failed:

    mayfly check --seed 41018 --clients 32 --rate 200 --up=--agents=3 --linked --expiring-keys --parts --retries --only '^(long-gateway-(cut_bucket|pause)|rewarm|backlog)$' --duration 3m

In a run of the recorder with a paused agent, 26 linked requests took over 3 s, most about 10 s and one 15 s. A Complete or a copy that waits over 10 s has its 412 or 404 sent in the body of a 200, which boto3 shows as a 500 and repeats. No answer was wrong.

**Cause.** Both came with [the lock on linked keys](bug-linked-late-write.md). A change is refused soon only behind a holder that has stopped renewing. The cut gateway renews until its change gives up, after about 8 s; that is from reading the code and the history.
A gateway also renews while it waits 10 s for an agent to say that it still wants its change. A direct client that is cut off should have the same effect.

**What was tried.** Nothing yet. One could refuse a change once the same holder has been ahead for 2.5 s, but then a slow, sound write refuses its rivals. The wait for an agent could be shorter under a lock.

**What a user can do.** Give changes of linked keys a timeout of over 15 s, and repeat them after SlowDown. Other keys are not held up.

**Test.** `TestAPausedAgentHoldsUpNoOtherClientOfALinkedKey` in `internal/s3api`, and `TestAChangeBehindOneThatGetsNowhereIsAnsweredInThreeSeconds` in `internal/linked/keylock`, which are expected to fail. In the second, a hold that is renewed and not released stands for the cut gateway.
