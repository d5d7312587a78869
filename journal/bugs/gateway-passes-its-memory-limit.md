# A gateway passes its memory limit

**State:** fixed. That a gateway with under 400 MB keeps fewer idle connections than promised under TLS is open. **Found by:** testers of reads and of overload, who did not write the code, and by `.ci/run`, in which `TestThePromisesHoldBesideSlowClients` once saw 506 MB of 500.

**How it showed.** Evictions beside slow downloads took a gateway of 2 GB to 2.4. One of 500 MB took 576 under 24 readers and 24 writers, and 743 beside 1,000 slow clients.

**Causes.** The budgets were shares of the whole limit, and these counted against none:

- The program's image (47 MB resident) and an idle gateway's heap (15 MB). At 256 MiB, the collector's own limit and the image were already too much.
- Connections and requests: 55 KiB for one that waits, and up to 150 for a slow reader.
- Parity, and blocks for hashing, of which a gateway of 500 MB allowed 330 MB.
- A cached piece that was evicted while it had readers.
- The columns that a stream had last sent. Its list of cells kept them from the collector while it waited.

**Fix.** Package `ledger` takes the fixed costs off the limit, then a price for each connection and request, and then whatever else the last collection found. The data path gets the rest. Its cache and idle buffers give way to
work at once, and its budgets shrink to 40 % at the least. Requests beyond that get SlowDown, by shares. A piece that is in use always counts against the cache, the young generation or the readers.

A slow client also holds less. In a crowd its block has 16 KiB and not 64, and a reader no longer holds a second block or net/http's unused 32 KiB.

**Options and wrong guesses.** Smaller fixed shares would not do: 1,000 slow clients need half of the least gateway's heap, which would then lie idle at all other times. Measuring alone was not tried, since 3,000 clients come
within a collection or two. With a crowd that never reads, the peak was still 254 MB. I blamed its sudden arrival, and set 48 MiB aside in advance, which gained under 10 MB. The stale list of cells was the cause.
With only a sixteenth of the allowance for idle buffers, 1,000 slow clients still took 246 MB, since buffers were made faster than they were collected. A stripe's worth is now kept.

Peaks in MB, one run of 15 s each, with the cluster and its clients on five busy cores. The runs at 500 MB came before that last change.

| load | 256 MiB (268 MB) before, 12 s | 256 MiB | 500 MB | 2 GB |
| --- | --- | --- | --- | --- |
| 24 readers and 24 writers | 363 | 222 | 423 | 1,254 |
| 1,000 slow clients | not run | 228 | 418 | 1,334 |
| those, and 24 fast ones | 450 | 222 | 422 | 1,520 |
| 3,000 cold ranges | 401 | 237 | 420 | 1,157 |
| 3,000 small writers | 357 | 215 | 412 | 1,205 |
| 200 copies | 308 | 221 | 422 | 1,721 |

**Cost.** One more lock for each request and connection. At 256 MiB a gateway takes about 1,200 requests at once, and its cache gets about 90 MB at most. At 500 MB it takes about 2,900 requests, and at 2 GB
11,000. With TLS they are a third fewer. These are by arithmetic. A default gateway hashes in line if its uploads' own blocks pass 128 MiB.

One run each of 24 readers and 24 writers, before and after: at 2 GB they read 13.3 and 10.0 GB, and wrote 1.3 and 2.2. At 500 MB they read 4.9 and 7.6, and wrote 1.2 and 1.4. The machine was too busy to tell more.

**Connections.** At 20 KiB each, a gateway of 256 MiB at first took 3,700 of the promised 16,384. Nearly all of that price is net/http's goroutine and buffers. So once connections hold a quarter of their room,
idle ones are parked: net/http lets go of them, and one epoll instance watches their sockets (`connlimit/park.go`). A goroutine for each was not tried, since its stack alone is too much.

A gateway of 256 MiB then kept 16,300 connections beside 24 readers and 12 writers, and peaked at 231 MB. When all of them sent a GET at once, a quarter got SlowDown.
At first 878 were reset instead, since connections whose requests had not been read yet were taken for idle. `TestLittleMemoryKeepsManyConnections` is in `internal/cluster/network/connlimit`.

A parked connection counts for 2 KiB. Under TLS it at first counted for 10 to 38, since crypto/tls keeps its largest buffer, and parked ones could hold only half of their room.
A tester of the fix so saw a gateway of 256 MiB keep 962 that had uploaded, which makes about 8,100 at 2 GB. Two changes mend most of that:

- Parked connections borrow the room that requests do not need, and the longest idle are closed when requests do. That alone kept 2,000, but the gateway peaked at 277 MB: an uploader really holds about 50 KiB.
- A connection that is parked frees those buffers (`bulktls/rest.go`), and counts for 6 KiB. A heap profile shows 4.2. crypto/tls has no call for that, so it is done by reflection. With a Go that lacks the fields, a test fails, and such a connection counts for 50 KiB.

With both, and seven eighths of the clients' memory to borrow, it kept 10,700 uploaders. It peaked at 258 MB when all asked at once, which is close to its limit, so they may borrow only three quarters. It then kept 8,700, answered them all at once, and peaked at 239 MB.

**The rest is open:** `TestLittleMemoryKeepsManyConnectionsUnderTLS` is expected to fail. By arithmetic, all 16,384 fit from about 400 MB on. At 256 MiB their keys and sockets would leave no room for requests. 505ead59 kept them by passing its limit.

**Tests.** `TestTheSmallestGatewayKeepsToItsMemoryLimit` in `test` fails on the programs of 505ead59. `TestParkedConnectionsBorrowSpareMemoryUntilRequestsNeedIt` is in `connlimit`, and `TestAConnectionRestsOnlyWithoutUnreadBytesAndLosesNone` in `bulktls`. `TestEvictedPiecesThatAreStillBeingReadCountAgainstTheReadersBudget` and
`TestTheCacheAndIdleBuffersFollowTheAllowance` are in `internal/datapath`, and the ledger has its own.
