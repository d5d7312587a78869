# Leaders handed a rebuild round and round

**State:** fixed. **Found by:** a tester, with a proxy that accepted 100 new connections a second from all members alike.

**Cause.** There were three, and each fix showed the next. These are rebuilds of 900 entries, on four cores of a busy machine. Behind a quick proxy they took 8 or 9 s, of which 4 pass before the rebuild begins.

| after this change | seconds | handovers |
| --- | --- | --- |
| none. A replay opened 512 connections at once, and the leader's trial waited behind them | over 53 | 9 |
| the trial gets 25 ms for each request that the rebuild has under way, up to 5 s | 49, and over 60 | 4 and 3 |
| batches grow by less the longer the last one has queued, and only 16 hedges are under way at once | 26 and 23 | 0 |
| a GET whose hedge has won is no longer cancelled | 13 and 13 | 0 |

The last was the surprise. A request on a new connection lost to its hedge on an old one, and cancelling it closed the new connection. So each batch dialled the same connections again, 1,660 in one rebuild.

Batches were also sized by their whole time, so a bucket that was merely far away got only 16 entries at once. They are now sized by the time beyond two of the fastest trips.

A tester then read that hedges which hang would keep their 16 places for 5 s. A hedge now gives its place up after 250 ms (`TestHedgesThatHangHoldUpNoOthersInAReplay`).

**A wrong guess.** Counting answered reads as evidence for the leader. The guard's check needs a new connection too, so no read is answered while the queue lasts.

**Cost.** A leader that loses the bucket in the middle of a large batch hands over after up to 5 s, and not after one.

**Tests.** `TestALeaderWhoseTrialWaitsBehindItsRebuildStays` and `TestAReplayOpensFewConnectionsAtAProxyThatAcceptsThemSlowly`.

**The simulation's margin.** `TestSeeds` demands two answered writes for each of unknown fate, and every call is a chance of a fault. Its 10,000 seeds gave 2.004 before these changes, and failed at 1.993 with them, with no violation.
Trials for small overdue entries were needless, and are gone. And a member's rebuild looked its checkpoint up three times, where once is enough. That gave 2.011.
