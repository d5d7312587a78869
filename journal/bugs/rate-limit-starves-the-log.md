# At the bucket's rate limit the commit log starves

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** With the bucket at 105 writes a second and 1,000 writers of 20 kB, writes got ServiceUnavailable in place of SlowDown, deletes failed, and gateways turned unready.

**Cause.** Admission bounds bytes, and not requests. A thousand segments were each repeated by themselves, so the bucket refused nineteen requests in twenty, the log's entries among them.

**Fix.** The PUTs of segments pass through [a window](reads-fail-at-the-rate-limit.md) as well, which holds still when one request in five is throttled. A throttled one goes back
in line, so a burst is over after one round trip. Entries, checkpoints and probes do not wait in it.

The log must not starve the segments either. With an entry and its copy for nearly each write, only 41 % of the bucket's rate became writes. So for 5 s after the bucket has
throttled an entry, the appender leaves 200 ms between entries.

The collector starved the log too. The bucket takes a batch of 500 deletes whole, and then refuses everybody for 5 s. So deletes pass through the same window, in batches
no larger than it is wide, and of 100 keys at most.

**Test.** `TestSegmentsLeaveRoomForTheLogAtTheRateLimit` in `internal/backing`, with two gateways and with eight, `TestDeletesLeaveRoomForTheLogAtTheRateLimit` beside it, and
`TestTheLogTakesFewRequestsOfABucketAtItsRateLimit` in `internal/store`. All fail without the fix.

**Cost.** A write to a bucket that only throttles is refused after 20 s, where it was 5 s. At the rate limit a commit takes up to 200 ms longer, and garbage waits behind the writers. Collecting takes five times as many requests.

**The window's floor.** It was four PUTs. Eight gateways at that floor still sent a bucket of 100 writes a second too much, and the first test failed often, mostly with under 40 entries in 20 s.

| floor | failed runs |
| --- | --- |
| 4 | 117 of 800 |
| 3 | 13 of 300 |
| **2** | 2 of 1,000 |

In both of the last two, one entry was refused for all of the 5 s for which the test repeats it. A count of the tries showed why. At a floor of two, eight gateways kept 48 % of them refused, where the window aims at 20.
The refusals were independent, so 14 in a row come about once in 400 runs (arithmetic). A floor of one gave 33 %, but one hung PUT would then hold up all others.
So a PUT that is refused at the floor now pauses 250 ms longer in its turn. The unchanged test then passed 2,000 runs of 2,000.
