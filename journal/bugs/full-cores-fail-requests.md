# On overloaded cores, requests can fail with no node at fault

**State:** open. **Found by:** the checker and two benchmarks. No answer was wrong, and nothing was lost.

**How it showed.** In [seed 10047](../runs/fourth-round-check.md) an agent got no answer to two writes, at a load average of 274. That can now be repeated, with a whole cluster and its clients on three cores of a busy machine.
One write through an agent got 503 beside a crowd of slow readers, in both of two runs. With 600 clients, 648 of 4,191 writes failed while instances were killed, and no read did. Only the first of those was looked at, and it got the same 503.

These were seen on starved machines too, and have not been repeated, so they are not known to have the same cause:

- [The storm](../recovery-source.md#the-storm) failed 979 reads at c324624. Two suspected causes were mended.
- [One run of `overflow`](../misses.md) collapsed, and refused 19 writes. [Readers no longer keep writes from the cores](readers-get-writes-refused.md).
- In seed 10048 two writes got a 503 other than SlowDown.
- [A test machine stopped answering](../runs/second-round-check.md) during seeds 9210 and 9516, and its records are lost. Both passed elsewhere.

**Cause.** From reading the code: an agent must refuse a paused gateway's write within 4 s, and cannot tell it from a gateway whose answers are that late, or that has lost touch with the catalog, for want of cores.
It may not send the write again, since the first copy may have been applied.

**What was tried.** All that was done for [the stalls](full-cores-stall-requests.md). A more patient agent would break the promise of 4 s, and was not tried.

With [fair queues and shedding](../overload.md), and before agents repeated writes, no request failed in two of the test's three runs. In the third, 2 of 18,414 writes did. The one that was looked at got SlowDown, after 1.3 s.

Since agents repeat writes, the test has been run twice. Nothing failed in five of its six runs. In one storm 59 writes did, and the one that was looked at got SlowDown after 4.1 s.
A gateway that [has a core to itself](../overload.md#a-gateway-whose-cores-are-full) has given no other error either. The checker cannot yet tell a rightful SlowDown from a failure, so this stays open.

At babaaea2 the test was tried as a stage of CI, with compilers on the same three cores for part of the time. Two runs only stalled. The storm failed outright, since 72 writes got a 503 other than SlowDown in its finale, which the test does not expect.
423 more writes failed, 187 of them with no fault. The first of those was refused as superseded after 7.4 s. All three that were looked at were of contested keys.
That is far worse than the runs above.
The test of a gateway on one core then failed for small reads and for small writes, on a machine that also ran the end-to-end tests. [That has other causes](full-cores-stall-requests.md).
The stage took 9 minutes, and was left out of CI again.

**The storm's collapse, traced.** On three cores of a calmer machine, 505ead59 failed one write and 57380a8b 38. On two cores 57380a8b had 1,802 violations, and 1,450 of those were agents giving writes up.
The claim's trips raised a PUT's median from 1.5 to 2.6 s or helped to, but the causes are older:

1. A gateway told agents that it had lost the catalog whenever its roster's beat was 0.7 s old. That beat is several calls in a row, so calls of 0.2 s were enough. Now any read of the catalog counts.
2. Agents then moved its writes to a gateway that was just as busy, where each cost a recall and all its work again. Now a gateway that acknowledges writes keeps the others, however late its probes are.
3. A repeat was given up 9.5 s after its body, so that an outage of the bucket gets its 503 in time. Now those seconds count from the agent's last acknowledged write, up to 28 s in all.
4. A repeat's age was taken before it had a connection. By reading, that wait passed for its client's delay, and got it refused as superseded. It is now taken afterwards. No test shows this one.

With the first three, the storm on two cores had 137 violations, one of them a write refused as superseded. With all four it passed on three cores, at a load average of 222. Each figure is one run.
Nearly all of the 137 were commits that passed their 6 s. Some followed a leader that took itself for slow, being the busiest member, and handed over.

In one run each, "a fault" then only stalled, and in "a crowd" one read got SlowDown. So this stays open.

[Two more causes are mended](../full-cores-traced.md): the lab's object server fell silent for seconds, and spilled reads gave up behind slow clients. One write has failed in five runs of "a fault" since.

With [places at the entrance](../places.md), no request has failed in "a fault" or "a storm". "A crowd" failed two in each of two runs.
In nine later runs of it one request failed, and [that cause and a second are fixed](../writes-wait-in-agents.md#a-crowd). Only the last of those runs had both fixes, which is too few to close this.

**What a user can do.** Leave the SDK's retries on, and leave the nodes some spare cores.

**Test.** `TestNoRequestStallsOrFailsOnFullCores` in `test` is expected to fail. It [runs only when asked](full-cores-stall-requests.md).

`TestAGatewayWhoseLookupsSucceedIsInTouchThoughItsRosterIsLate`, `TestAGatewayThatAcknowledgesWritesKeepsThemThoughItsProbesAreLate` and `TestASlowRepeatIsAwaitedWhileOtherWritesSucceed` each fail without their fix.

**Cost.** An agent takes one more lock for each write. A repeat that hangs while other writes succeed gets its 503 after 28 s, and not 9.5.
