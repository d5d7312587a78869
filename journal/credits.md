Stands

# A full gateway lets in only what it can carry in a second

## The problem

A gateway [began to refuse](overload.md) after 3 to 6 s of overload, so that a burst is never refused. Until then it let everything in, and what is in cannot be taken back.
At four times the capacity that is up to 24 s of work. Writes of 10 MB then took over 10 s, they held the memory that small writes needed, and reads failed for seconds after the load had fallen.

## The design

Waiting and refusing are now two decisions. While its cores or its link are full, a gateway gives each user credit for a second of its measured rate, in each direction.
A transfer beyond that waits at a [door](../internal/datapath/overload/door.go), in order of arrival. Its body is still with the agent or the client, so it costs the gateway a goroutine.
The judge is as before, and sees the door's wait too. Once it sheds, the line is cut to 0.75 s, and newcomers beyond that get SlowDown at once. A later part or range may wait 3 s.

A user's reads all [spill](spilled-reads.md) while that user's writes are behind, since writes have nowhere else to go.

This took the place of the judge's second trigger, the backlog, with its three constants and `RefusesWithBacklog`, and of the shedder's own meter of rates. One meter, `Pressure`, serves the doors and spilling.
The entrance stays: it paces small requests by the scheduler's queue, which no count of bytes shows.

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
