# A paused agent, or a gateway without the bucket, held up others' changes of the linked keys that it was changing

**State:** fixed. **Found by:** testers.

**How it showed.** While one gateway was cut off from the bucket, changes of one linked key through healthy gateways waited for up to 8.8 s, and then
got SlowDown. The checker allows 3 s, and [failed seeds 41018 and 10048](../runs/promise-checks.md). Beside a paused agent the recorder saw waits of 10 to 15
s. No answer was wrong.

**Cause.** Both came with [the lock on linked keys](linked-late-write.md). A change is refused soon only behind a holder that has stopped
renewing. A gateway renewed until its change gave up, and also while it waited 10 s for its client to say that it still wanted the change.

**Fix.** A change asks its client, and is noted in the log, as soon as it has its place in the line, and no longer at the front (`linked/turn.go`).
That is as safe, since whatever the client sends later is behind it. If the client has not answered in 1 s, the change leaves the line, and joins it
again when the answer comes. So its rivals succeed. A place is renewed only while the gateway has heard from the bucket within 0.6 s, which a HEAD
sees to. So the rivals of a cut gateway get SlowDown after about 2 s, as after any write of unknown fate, and those of a slow, sound write still wait
for it. A client that is late twice keeps its place at the third question, or one on a very slow link could never write.

Seed 41018 then passed. Seed 10048 failed, at a load average of 205: one SlowDown behind a paused gateway took 3.04 s, and half of them over 2.3 s. The 1.5 s of silence were counted only after the change's own commit,
and without the time that a busy machine adds to each sleep. They now run beside the commit, and count that time (`TestAChangeIsAdmittedWhileItWaitsInLine`).

**Test.** `TestAPausedAgentHoldsUpNoOtherClientOfALinkedKey` in `internal/s3api`, and `TestAChangeShowsLifeWhileItsBucketAnswersAndNoLonger` and
`TestAChangeLeavesTheLineWhileItsClientIsSlowAndGetsThroughAllTheSame` in `internal/linked`, which fail without the fix.

**Cost.** While changes take over 0.3 s, a gateway sends their bucket up to three HEADs a second. A bucket that answers nothing for 2 s has the
waiting changes refused. A change that is refused for a lock now has its entry in the log too. Not measured.
