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
