Stands

# Hedging the log's PUT

## The problem

Entries are applied in order. So one slow PUT delays every commit behind it, and at 100 entries a second a commit has half a dozen ahead of it. When
1 % of requests take 200 to 1,000 ms longer, as in the profile `rough`, the p99 of a commit rose from 93 ms to over 300. A late PUT was already sent again, but only after 250 ms.

Every try carries the same bytes under `If-None-Match: *`, so any number of them is safe. The question is only when to send the second, and what that costs.
At the peak the log makes 100 PUTs a second, for $1.80 an hour.

## The options

Simulated, by `go test ./internal/metadata/commitlog/simulation -v -run SlowRequest`. Each rival is an edit of one or two lines in `commitlog/hedge.go`, and none was committed.
Times are in ms, and each cell is for 5, 50, 150 and 1,000 commits a second.

| the second try is sent | p50 | p99 | p99, 1 % slow | PUTs a second |
| --- | --- | --- | --- | --- |
| after 250 ms, as before | 63, 67, 71, 71 | 89, 92, 93, 94 | 213, 311, 309, 449 | 5, 45, 86, 100 |
| for the slowest 2 % | the same | the same | 95, 149, 156, 147 | 5, 46, 88, 102 |
| **for the slowest 5 %** | the same | the same | 93, 139, 138, 135 | 5, 47, 91, 105 |
| for the slowest 20 % | the same | 89, 92, 96, 96 | 102, 125, 137, 138 | 6, 54, 104, 120 |
| at once, always | 59, 63, 68, 69 | 88, 92, 92, 93 | 88, 92, 92, 94 | 10, 90, 173, 199 |
| at once, with entries 20 ms apart and not 10 | 60, 66, 68, 70 | 92, 99, 101, 102 | 92, 100, 101, 102 | 10, 72, 98, 100 |

**Chosen: the slowest 5 %, for $0.09 an hour at the peak.** The delay follows the bucket: each late entry lengthens it, and each timely one shortens it a little.
So it needs no tuning for a bucket that is quicker than the lab's, and a slow bucket gets no more tries than it did.
It has since been given [the estimate that the bucket's client uses](one-of-each.md).

**I expected sending twice to trim the ordinary wait by 8 ms or more, and it trims 2 to 4.** The try that answers first is often not the one that landed first. It gets a 412, and must read the
entry to learn whose it is. A hedge that waits trims nothing, since a second try that leaves at 78 ms cannot beat a first that ends by 80.

The last row is the real rival. It costs the same at the peak, and is 35 ms better at p99 when requests are slow. I left it for three reasons. It is 8 ms worse at p99 when they are not.
It costs half as much again, or twice, through the quiet hours. And it rests on what the lab cannot show: S3 may answer racing conditional writes with 409, and each abandoned try costs a connection.

On real processes, `mayfly-lab full-catalog --objects 2000 --rounds 1 --duration 6s --up=--gateways=4 --up=--profile=rough` gave the old code a p99 of 322 and 352 ms at 1,000 commits a second
(one short run on a shared machine). **The new code was not timed that way.**

## Through another member

**This has been [removed](leader-without-the-bucket.md).** Every try now leaves from the leader, at the same times as before.

The second try goes through another catalog member, and the third through the last one. That costs a hop of about a millisecond. In return a leader that has lost the bucket
[goes on appending](appender.md), and the code for that runs several times a second, not only in a rare fault.

The first draft doubled the delay after every try. Then one entry whose first two tries were both slow gave a p99 of 228 ms at 1,000 commits a second. Now the delay doubles only once every member has been tried.
