Stands

# A full gateway lets in only what it can carry in 0.6 s

## The problem

A gateway [began to refuse](overload.md) after 3 to 6 s of overload, so that a burst is never refused. Until then it let everything in, and what is in cannot be taken back.
At four times the capacity that is up to 24 s of work. Writes of 10 MB then took over 10 s, they held the memory that small writes needed, and reads failed for seconds after the load had fallen.

## The design

Waiting and refusing are now two decisions. While its cores or its link are full, a gateway gives each user credit for 0.6 s of its measured rate, in each direction.
A transfer beyond that waits at a [door](../internal/datapath/overload/door.go), in order of arrival. Its body is still with the agent or the client, so it costs the gateway a goroutine.
The judge is as before, and sees the door's wait too. Once it sheds, the line is cut to 0.75 s, and newcomers beyond that get SlowDown at once. A later part or range may wait 3 s.

A user's reads all [spill](spilled-reads.md) while that user's writes are behind, since writes have nowhere else to go.

This took the place of the judge's second trigger, the backlog, with its three constants and `RefusesWithBacklog`, and of the shedder's own meter of rates. One meter, `Pressure`, serves the doors and spilling.
The entrance stays: it bounds small requests by the scheduler's queue, which no count of bytes shows. [Later figures, and three changes to the door](places.md#a-flood-of-writes), replace those for a full core below.

| option, not built | why not |
| --- | --- |
| credits as tokens that agents hold | A token costs a round trip or goes stale, and 5,000 agents would each hold a sliver. An unread body already waits in the agent. Direct clients would have needed a door anyway. |
| agents' writes wait for 20 s, and are never refused | It suits a fixed number of uploaders. But then the gateway is full for 20 s after the load has fallen. |
| the newest waiter first | New writes would be quick at once after a peak, but a steady crowd would starve its oldest. |

## Figures

These are the writes of 10 MB in [the same runs](spilled-reads.md#figures), at four times the capacity. Each cell has three runs. The new build's second had a quarter of its cores withheld.

| limit | | b4d63ebe | now |
| --- | --- | --- | --- |
| the core | made in a second | 6.4; 8.4; 3.3 | 15.1; 3.9; 11.9 |
| | refused three times, % | 89; 76; 89 | 40; 85; 60 |
| | p99 with retries, s | 4.2; 4.2; 3.9 | 4.9; 13.1; 4.6 |
| the link | made in a second | 2.3; 1.9; 2.3 | 7.0; 7.1; 5.9 |
| | refused three times, % | 64; 64; 59 | none |
| | p99 with retries, s | 3.4; 3.1; 3.9 | 1.2; 1.6; 1.3 |

Most of that gain is the room that spilled reads leave. What the door gains alone was not measured, nor was the gateway's best rate of writes alone. At four times the capacity it made as many as at twice, within 2 %, or more.
The waits include the door's and the client's pauses, so they do not show whether an admitted write ever stalled for 3 s.

In the first 3 s after the load fell, the reads' p99 was under 160 ms in the calm runs, and none failed. b4d63ebe took over 2.3 s there, or failed them. In the starved run on the core it was 4.3 s, and still 1.6 s in the next 3.

**After 25 s without any gateway,** requests were at their usual speed from the third second on in the two calm runs. So they were in one of b4d63ebe's three, and from the sixth in the others.
In the starved run, reads of 10 MB still took 3.5 s at the median in the ninth second. The door does not bound small requests, which were most of those that had piled up. Whether that is the cause was not traced.

## A flood of writes alone

One gateway has one core, or a link of 2 Gbit/s. Its best rate of PUTs of 10 MB is found with 12 and 24 writers. Then four times that arrives at random for 14 s, with three tries each, and then 0.4 times.
It counts as calm once a second's median is within twice the usual. Each cell has three runs on a machine of their own. Nothing was withheld from the first set, and 13 to 16 % from the second, which also has other changes of that day.

| limit, and client | | % of the best rate | the slowest try that succeeded, s | a refusal's median, ms | calm after, s |
| --- | --- | --- | --- | --- | --- |
| the core, through an agent | with a credit of 1 s | 75; 67; 81 | 6.8; 5.5; 6.3 | 12; 11; 8 | 4; 4; 5 |
| | now | 72; 86; 85 | 4.2; 4.4; 4.2 | 29; 13; 13 | 4; 5; 4 |
| | now, if it sends `Expect` | 74; 90; 91 | 4.1; 4.1; 4.7 | 13; 7; 7 | 3; 5; 3 |
| the core, directly | with a credit of 1 s | 36; 51; 61 | 9.3; 10.9; 8.9 | 1,083; 4,380; 4,264 | 5; 8; 8 |
| | now, if it sends `Expect` | 63; 78; 78 | 5.4; 5.6; 6.8 | 9; 4; 6 | 5; 2; 3 |
| the link, through an agent | with a credit of 1 s | 99; 92; 96 | 3.0; 2.5; 2.6 | 36; 8; 6 | 3; 6; 4 |
| | now, if it sends `Expect` | 93; 103; 104 | 2.1; 2.2; 2.0 | 9; 4; 4 | 5; 3; 3 |

The goals were 90 %, 3 s and 3 s. **A full link meets the first two, and a full core none of them for certain.** A try's time includes its wait at the door, which is up to 4 s until the shedding begins, since a burst is never refused.

Three things were changed together, and were not measured apart.

- **The gateway read every refused body,** so that a client which sends before it listens gets its answer. That took 27 % of its core, and now 1.5 %: an agent does listen, so the gateway hangs up on it.
  A direct client that sends no `Expect` still costs its body at each try, and is answered up to 2 s late on purpose. It was not measured again.
- **The door closed only after 0.7 s of full cores,** by when four times that much work was inside. It now holds transfers back after 0.25 s, but refuses none any sooner.
- **The credit went from 1 s to 0.6.** If senders are slow, a small credit lowers the measured rate, and so the credit. A gateway that is shedding but not full therefore gives twice as much.

**Piled-up retries miss their goal of 3 s.** The only gateway has one core, which a mixed load about half fills, and it is dead for 20 s. It was calm 9, 7 and 5 s after its return in the first set, and 10, 8 and 7 s in the second.
Three tries of 5 s keep about 17 s of requests alive, and half a core needs longer than 3 s for those. Only serving the newest first, or failing the old ones, could meet the goal. Neither was built.

**The entrance was taken out, and put back.** Without it, 3,000 clients that write 64 kB to a gateway on one core got one answer in the counted 4 s, and no refusal. That is one run on a busy machine.
