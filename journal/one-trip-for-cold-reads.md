Stands

# A cold read takes one trip, and a short one is sent twice

## The problem

The goal is never a worse read than the bucket's. [The earlier work](cold-reads.md) left gaps of a tenth to a half, and had timed few shapes of read.
`mayfly bench reads` now times 19 shapes in six states. Its first run found a far larger gap: 4 MB of a range without an end, which is how htslib reads a region, took three to five times the bucket's time.

## Where the time goes

The bucket answers after 30 to 80 ms, and then sends 90 MB/s on each connection. So the slowest of n answers comes after 30 + 50 × 0.5^(1/n) ms at the median: 55 for one, 74 for five and 77 for ten. Any p99 is 80.
The limit is that wait and the transfer, for the requests that Mayfly now makes. Everything else is what the hops and the cores add.

The times are p50/p99 in ms, through an agent, with no cache, on 32 quiet cores. Each is the median of three runs of 10 to 25 reads, so a p99 is a run's slowest read. *Before* is f7dd1c64.

| read | the bucket | before | now | the limit | what it waited for before |
| --- | --- | --- | --- | --- | --- |
| own: a seek of 64 kB | 58/82 | 81/91 | 68/84 | 62 | the slowest of five GETs |
| own: 4 MB of a region | 106/125 | 303/388 | 93/98 | 80 | three trips in a row, and a pause of 50 ms |
| own: htslib's query\* | 234/284 | 234/260 | 202/239 | 179 | three trips, two of them of ten GETs |
| own: 10 MB in ten ranges | 90/94 | 95/101 | 98/107 | 88 | the slowest of ten GETs |
| own: 100 MB in ten ranges\* | 190/193 | 149/158 | 150/155 | 126 | GETs of 4 MiB |
| a link's first read: a seek\* | 64/82 | 61/85 | 51/82 | 45 | one GET |
| 4 MB of a region | 104/126 | 480/632 | 102/126 | 89 | a HEAD, a spare GET beside the first fetch, the pause, and further fetches |
| htslib's query | 237/284 | 562/638† | 250/305 | 184 | a HEAD before each GET, and a fetch of a short rest in whole |
| 10 MB in ten ranges | 90/94 | 95/100 | 96/101 | 88 | the slowest of ten GETs |
| 10 MB as the CLI\* | 210/239 | 230/274 | 159/198 | 133 | a HEAD for each range, and then its bytes |
| 10 MB as the Common Runtime | 224/264 | 240/291 | 242/274 | 225 | the same |
| 30 MB in ten ranges | 113/116 | 184/212 | 119/133 | 110 | the same |
| 100 MB in ten ranges\* | 191/198 | 232/252 | 197/200 | 188 | the same |
| 100 MB as the CLI\* | 347/378 | 331/374 | 260/294 | | the same |
| 12 kB under an immutable prefix\* | 63/82 | 123/158 | 64/85 | 53 | a HEAD, and then a GET |
| a link's second cold read: 10 MB in ten ranges | 90/102 | 115/143 | 98/107 | 87 | one connection for a piece, or the refill |
| 30 MB in ten ranges | 113/118 | 172/198 | 104/139 | 89 | a HEAD, and then pieces |

\* These were timed before the last two changes, the three GETs for a piece and the bounds on guessing. † On three cores, and with a client that did not name htslib.
One of the three earlier runs was cut off before the row of 12 kB. Two of the later runs waited for their host's cores for about 5 % of the time.

With twelve clients at once on twelve cores, a query of an own object takes 226/355 where the bucket takes 233/294, and a link's region 104/126 where it takes 104/128.
**A region of an own object then takes 118 to 230 ms, and the bucket 100**, since only a few streams fetch 8 MiB at once.

**The machines wait, and it is for the bucket.** A trace of ten ranges of 1 MB on a link, on three cores, had 2.5 ms for asking the other gateways, 31 to 77 for the answers, 11 for each body, and about 6 in the agent and the client.
The last range was always the one whose answer began last. A lookup of an own key takes about 1 ms, and so does the directory.

## What each change gains

| change | its gain by itself | its cost |
| --- | --- | --- |
| A cold region fetches 8 MiB as soon as the directory has said that it is cold, and 24 MiB after that | 302 to 95 ms for 4 MB | a query of 1 kb moves about 7 MB from the bucket, as it does on the bare bucket, where it moved 1.5 |
| A long read of a link that may hang up is passed on, and the data path overtakes it after 24 MiB | 459 to 125 ms for 4 MB | such a read takes those bytes from the bucket even if memory has them |
| A key's first read is passed on up to 10 MiB, where two trips are as quick as one connection | 30 MB in ten ranges: 202 to 119 | such an object enters memory at its second read, which takes about 110 ms where it took 75 |
| The same under an immutable prefix, with the lookup beside it | 12 kB: about 120 to 64 | the bytes are fetched twice, so that the first read still fills memory |
| A guess at a key's bytes goes to their homes (`reading/expect.go`), so that planned reads gain too | 10 MB as the CLI: 226 to 179; a second cold read of 30 MB: about 175 to 139 | the homes hold the pieces for 250 ms |
| A GET of an absent key is passed on each time | one trip for each of htslib's two absent indexes, where it took two | |
| An awaited piece of a link is read in three GETs, and a stripe is gathered | a second cold read of 10 MB in ten ranges: 128 to 109 | 1,200 GETs a GB, where it took 400 |
| A short request is sent twice (`base/twin`) | a seek into an own object: 82 to 70; on a link: 62 to 49; 12 kB on a link: 51, where the bucket takes 54 | twice the GETs and bytes of such reads: a seek of 64 kB moves 2.5 times its bytes |

These were measured one after the other on three cores, in one run of 13 to 25 reads each.

**Twins are no hedge.** A copy that is sent 45 ms late ends after 75 ms at the earliest, so only one that is sent at once can help. A second GET costs $0.40 a million, and the same read from instances has 14 calls at $0.20.
The stand-in draws each wait by itself. On S3 two requests for one object may share some of their delay, and would then gain less. A request that is known to be long gets no twin, since the later answer would have to be cut off, and its connection with it.

## Wrong guesses

- Three GETs for a piece gained nothing at first. A trace showed why: the first ranges had started the stripe's refill, which took the other pieces, yielded the cores for 26 ms, and read them in one request. Gathering ended that.
- We took 6 MiB for more than the sockets hold. With twelve samtools readers on three cores, header reads passed it, and a query moved 50 MB. With 16 MiB it moves 34, and the bare bucket 16.
- With no bound on the streams that fetch 8 MiB, twelve cold queries of 1 kb on three cores took 449 ms, where they had taken 298. With one stream for each four threads they take 314 and 319, beside 308 and 239.
- Both twins shared the caller's headers, which could end the gateway. An independent checker found that by reading.
- A range that was passed on had the patience of the data path's GETs, so an agent's two gateways took 12 s to refuse it in an outage. `mayfly check --linked` found that.
  Its next run found an older bug: an agent's search, its try at the bucket and its search for the first block could add up to 30 s.

## What stands in the way

- **A seek into an own object** waits for five columns. With twins the limit is 62 ms, and with three copies of each it would be 55, at 3.8 times the bytes. Segments of rows would make it one GET,
  but a lost chunk would then be [rebuilt](recovery-source.md) from ten times its bytes. A link has such a layout, and its seek shows what that would give.
- **10 MB in ten ranges** makes the very requests that the bare client makes, so it is later by its hops. Twenty GETs would gain 4 ms, at 2,000 GETs a GB.
- **A HEAD of an absent linked key** still takes two trips, since only a GET's answer tells an absent key from an absent bucket. So does a GET whose `If-None-Match` fails.
- **Full cores.** Twelve cold samtools queries of 500 kb, on three cores with the whole cluster, take 700 to 750 ms from an own bucket and 570 on a link. They took 680 to 830 and 820, and take about 420 on the bare bucket.
- **250 GETs a GB** would need [fewer segments](cold-reads.md#fewer-requests-where-nobody-notices). Files of 100 MB take 340, and a lone file of 10 MB takes 1,000, as ten ranges of the bare bucket do.
