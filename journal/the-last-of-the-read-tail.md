Stands

# Relays and trickles in the tail of small reads, and where each read goal stands

**Neither cure for the small reads' tail won, so the product keeps its rules.** A home that sends small blocks itself moves the wait from the relay to its own link. A second gateway for a block that trickles helps beside a starved gateway, and harms a calm store.
[The table at the end](#the-goals) has every goal for reads.

## The problem

At [the whole peak](where-the-time-goes.md), small reads have a p99 of 94 ms, and the goal is 55. The slowest 1 % spend 55 ms between a gateway's socket and the agent, and 25 in relays, although gateways' links are under half full.

## The method

Each change ran in turn with itself switched off, which is how `62376a93` behaves. Every byte was checked, and no operation failed. Each row is one run, and its times are in ms. [A script](trials/peak-tails.py) prints the mean of the slowest tenth, which varies less than the p99.

*A fifth* ran on 32 cores of an AMD EPYC that did nothing else. Seed 941 lasted 8 s, and has 320 small reads. Seed 977 has 280.

    make peak PEAK='--reads 0 --no-bucket --duration 6s --warmup 1s --seed 977 --slowest 4 --scratch /dev/shm'

*Mostly small* ran on four cores of a busy EPYC, with [a plan](trials/mostly-small-reads.patch) in which 70 % of the bytes are in small files, nearly all of them still in gateways. A run has 115 to 175 small reads. The agents share what stands for 32 cores.

    make peak SLOW=16 PEAK='--share 0.11 --gateways 4 --machines 16 --old 0 --storm 0 --reads 0 --no-bucket --duration 3s --warmup 0.3s --seed 12 --slowest 4 --scratch /dev/shm'

## A home that sends small blocks itself

In [the trial](trials/home-sends-small-blocks.patch), a home counts the bytes of small downloads that it has been asked for and has not sent. It refers a reader to another agent only once its link would need longer for them than an allowance. It also refers from the 14th reader of a block on, and when it is full.
The runs of seeds 941, 11 and 12 had the allowance alone. Large downloads are not touched, so neither is the crowd of 400, whose file has 100 MB.

| | the allowance | withheld, % | the lab's cores were full, % | small: mean | slowest tenth | p99 | medium: mean | $ an hour |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a fifth, seed 977 | **none** | 4.9 | 2.5 | 33 | 60 | 76 | 103 | 91 |
| | 15 | 4.5 | 2.5 | 34 | 61 | 80 | 109 | 91 |
| | none | 30 | 6.7 | 59 | 123 | 151 | 179 | 101 |
| | 15 | 19 | 3.3 | 45 | 99 | 136 | 133 | 96 |
| a fifth, seed 941 | none | 15 | 14 | 55 | 133 | 177 | 160 | 97 |
| | 26 | 12 | 10 | 47 | 91 | 119 | 130 | 94 |
| | 320, so no small block is relayed | 0.1 | 6.9 | 40 | 70 | 81 | 106 | 90 |
| mostly small, seed 12 | **none** | 0.1 | 3.3 | 18 | 44 | 54 | 135 | |
| | 15 | 1.5 | 5.0 | 20 | 47 | 52 | 126 | |
| | 40 | 0.4 | 3.3 | 20 | 52 | 61 | 162 | |
| mostly small, seed 11 | none | 1.8 | 18 | 30 | 90 | 118 | 402 | |
| | 15 | 0.2 | 12 | 25 | 68 | 91 | 302 | |
| | 40 | 1.7 | 18 | 28 | 71 | 88 | 418 | |

**Where the host was equally calm, the change ties at 15 ms and loses at 40.** The other rows of a fifth follow what was withheld, so they rank nothing. The change gains a quarter only in seed 11, where the cores that the lab's agents share were full. Real machines have cores of their own.

**Why a half-empty link does not help.** The links are half full on average, but a crowd asks for all its copies at once. In seed 12, 13 machines read one file of 38 MB. That is 494 MB, which four gateways need 40 ms for.
The slowest waited 46 ms for their relays. With the allowance of 40, they waited 50 ms for a gateway's link, or 57 for a relay behind that link. More gateways would not change this, since the file has only five blocks, and so five homes.
With no small block relayed at all, the slowest 1 % of a fifth still spent 43 ms on the socket, beside 19 on waking and 8 on the plan.

**A wrong guess:** that the time in relays was there to be saved. It includes the source's own wait for the block, and the reader's link. In seed 977 the typical read's relay fell from 2.2 ms to nothing, and its turn at the link and its socket rose from 5.4 to 7.6.
[An earlier trial](relays.md#small-reads-traced) of the same idea had lost in one run on a busy host. The change would also have kept the recorder's small crowds from meeting any relay, unless they set its flag.

## A second gateway for a block that trickles

In [the trial](trials/rival-for-a-trickle.patch), an agent follows the median of how long small downloads' blocks wait for each MiB. A block that has waited 25 ms more than four times that asks the next gateway for its rest, once, and within `route.MostHedged`.
It goes on reading meanwhile, and changes over when the second gateway has begun to send. If all gateways are starved, the median rises, and no second gateway is asked.

The runs are *mostly small*, for 2.5 s, with `--fault slow-gateway`. One gateway of four was stopped for 60 ms of every 80, and the runs end before it has found itself slow.

| | | withheld, % | the lab's cores were full, % | small: median | slowest tenth | p99 | second gateways asked | changed to |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seed 13, share 0.08, with the allowance of 40 | without | 0.4 | 2 | 51 | 173 | 205 | | |
| | with | 1.2 | 0 | 62 | 144 | 148 | 41 | 12 |
| seed 14 | without | 0.3 | 14 | 48 | 201 | 240 | | |
| | with | 1.1 | 2 | 42 | 137 | 155 | 48 | 7 |
| seed 12 for 3 s, **with no fault** | without | 0.1 | 3.3 | 15 | 44 | 54 | | |
| | with | 1.2 | 5.0 | 15 | 52 | 85 | 16 | 12 |

In seed 13, a block that fell silent still ignored its second gateway. That was mended for the later runs. The first row of seed 12 is the earlier table's, and so of another build.

**It is not taken.**

- With no fault it asked 16 times, and the tail grew. A burst makes a sound gateway look starved, and the second fetch then adds to the burst.
- Beside the starved gateway, four of five second fetches were in vain. The starved gateway is usually the block's home, which has the young stripe and knows the holders, so the second one probably waits for it too. Seven changes can hardly explain seed 14's gain, whose other run met full cores.
- It cannot reach the peak's tail, by arithmetic. A block's socket takes 14 ms at the median, so the rule would act after about 80, and a second gateway needs about 25 more. The slowest 1 % spend 55.
- An agent cannot tell a starved gateway from a slow bucket. Cold blocks among warm ones would be fetched twice just when the bucket is slow. The bound of 1.15 bytes was not measured, and would need a further budget.

A gateway that stays starved [leaves within 3 s](slow-nodes.md), and one that falls silent [is passed by in a fifth of a second](silent-machines.md).

## Mechanisms

| mechanism | verdict |
| --- | --- |
| the agent's count of the paths that are read ahead | Deleted. It follows from the series |
| timing in two places, joined by a value in a context | The value is gone. A client's request is timed around its handler, and a mount's range where it is sent |
| the counts of open files and of cold regions | Each is now a library's semaphore. They bound an agent's connections and a gateway's cores, so they cannot be one budget |
| the 28 s before a read's first byte | Kept. A deadline in `route.Search` would not cover the wait: a try at the bucket is no search, and the first block's search belongs to the table, and may be another download's |
| `triedEnough` | Kept. It serves the promise of a refusal within 10 s, and not that of an answer within 30 |
| `base/twin`, beside the bucket's hedge | Kept. [It takes a seek from 82 to 70 ms](one-trip-for-cold-reads.md#what-each-change-gains), which no later copy can, and it also serves links |
| `route.MostHedged` | Kept. It is the agent's only budget of hedges. [One budget with the gateway's](lateness-adds-no-work.md#not-built-one-budget-for-hedges-repeats-and-exclusions) would starve the bucket's hedges in a storm |

The kept ones were judged by reading, and by the linked measurements. None was run again with the mechanism taken out.

## The goals

Times are in ms. Three figures in a cell are the p99s of one stream, ten ranges and the CLI. *A fifth* is the calm run of seed 977 above. Figures with a star are of `70707457`, on four cores of a busy machine:

    bin/mayfly bench reads --scratch /dev/shm --rows cold.seek,cold.10.x1,cold.10.x10,cold.100.x10,warm.4k,warm.query

The others are from the linked entries, and of earlier builds. [The results](../docs/results.md) have the last build's. *Out of reach* means that the measured floor of this design is beyond the goal, or leaves it no room. *Missed* means that the floor allows the goal.

| goal | figure | the goal's | the floor | verdict |
| --- | --- | --- | --- | --- |
| p99 of 10 to 64 MB | 75, 65, 98 at a fifth; 94 at the whole peak | 55 | 39 by the platform. 49 as measured: the p99 of waking, 37.5, and a typical read's other 11.5 | **Out of reach.** That leaves 6 ms for all queues, and 13 readers of 38 MB need 46 to 57 by either way. With no relays it is 81, and [with no starved machine](where-the-time-goes.md#what-stands-in-the-way) 77 |
| to 512 MB, over what readers' links allow | 1.8, 1.3, 1.8 at a fifth; 1.5 at the whole peak | 1.25 | 1.29 at a fifth: 139 ms at the 90 % of a link that agents use, after a start of 25. 1.21 at the whole peak | **Out of reach** at a fifth, and **missed** at the whole peak. [96 % of the link](the-tail-at-the-peak.md#bursts-again-and-again) gained 4 % at the mean, and lost 253 packets where 25 were lost |
| to 2 GB, likewise | 1.5 at the whole peak | 1.25 | 1.15, by the same arithmetic | **Missed.** The slowest wait 374 ms on sockets, and 344 for their own link |
| small p99 from gateways' caches | [80, 58, 66](reads-in-real-time.md#between-the-gateways-socket-and-the-agent) | 40 | 20 by the readers' links. 54 as measured above, with cores nearly free | **Missed.** Nine tenths take under 42. The rest are crowds, and the lab's shared cores |
| the same table with TLS | small [1.14 to 1.18 times](read-path-cores.md#a-stalled-instance), medium 1.2 to 3.1 | 1.15 | | **Missed**, in one disturbed run |
| the same through a gateway's death | [113, 124, 101](read-path-cores.md#a-stalled-instance) | 55 | that of the first row | **Out of reach**, as that row is |
| under the profile `bursts` | [114, 78, 100](window-of-instances.md#measured) | to be reported | | **Holds** |
| a stall of 100 ms | [a gateway waits for 140](read-path-cores.md#a-stalled-instance) | no second invocation | | **Holds**, by the waker's test alone |
| a gateway's core-seconds for a GB from its memory | [1.0](read-path-cores.md#the-method) | 0.5 | 0.56 with no encryption, and 0.55 sealed up to the agent | **Out of reach** |
| from instances | 2.85 | 1.0 | 1.81 sealed up to the agent. [The kernel and the checks alone](reads-in-real-time.md#what-stands-in-the-way-of-the-other-goals) take 1.06 | **Out of reach** |
| the instances' share | 1.47, from 1.91 | half | 1.47 with no encryption | **Out of reach** |
| the agent's | 1.14, as before | two thirds, or 0.76 | 0.71 with no encryption, and 0.93 sealed up to the agent | **Out of reach** with any cipher that was tried |
| core-ms for a GET of 12 kB | [4.0](small-requests.md#processor-time) | 2.0 | 2.1, which a HEAD takes | **Out of reach** |
| the share of the peak on 32 cores, in real time | [a twenty-fourth](read-path-cores.md#real-time) | a fifth | A fifth needs about 60 cores, with the stand-ins and the clients | **Out of reach** |
| a cold seek of 64 kB: bytes for each that is read | 2.5\* | 3 | 1.25 without twins | **Holds** |
| its copies into instances | none\* | none | | **Holds** |
| its median, beside the bucket's | 66 and 62\*; 68 and 58 on quiet cores | no worse | [62](one-trip-for-cold-reads.md#where-the-time-goes), for the slowest of five pairs of GETs, where one GET takes 55 | **Out of reach.** Three copies of each would take 55, but move 3.8 times the bytes. The p99s are equal, at 82\* |
| 10 MB cold in ten ranges, likewise | 96 and 90\* | no worse | 88, and the hops | **Out of reach.** It makes the bare client's own ten GETs, and crosses an agent and a gateway too. In one stream it takes 94, and the bucket 164\* |
| GETs for a cold GB, in files of 100 MB | 342\* | 250 | [286](cold-reads.md#fewer-requests-where-nobody-notices), since a stripe of 10 MiB is three objects | **Out of reach** in this format. It holds on a link, at 194 |
| in lone files of 10 MB | 1,000\* | 250, and no slower | 300 | **Out of reach.** Three GETs for a file take 140 ms, where ten take 101 to 123 |
| bytes that a full fleet copies, for each that a scan reads | [0.00](cold-reads.md#a-full-fleet-waits-for-a-second-read) | 0.2 | 0 | **Holds** |
| unread copies, with a working set of three times the memory | 0.34 and 0.14\*, from 0.83 and 0.30. Hits are 0.305 and 0.809\*, from 0.304 and 0.805 | half, and as many hits | | **Holds** |
| calls for 4 KiB from instances | 2.0\* | 3 | 1 | **Holds** |
| with no longer a wait | median 20\*, from 25.5; p99 [42 to 52](small-reads.md#figures) on quiet cores and 71\*, from 35 | no longer | 44 for the waking alone, at 3.3 calls | **Holds** at the median, and **out of reach** at p99 |
| a query of 1 kb: MB, and its median | 1.7 and 66 [by samtools](small-reads.md#a-query-of-samtools), from 5.3 and 182; 1.1 and 73\* by its model | 2, and no longer | | **Holds** |
| its calls | 39 by samtools, and 33\* by its model | 12, and no longer a wait | 11 if only the wanted columns' holders wake: nine for the region, and at least one each for the header and the file's end | **Out of reach** at that wait. In 20,000 draws, the last of nine holders wakes after 30 ms, and 77 at p99. The first ten of 14 take 17 and 27 |

The run with a star also read 100 MB cold in ten ranges. That took 205 ms, and the bucket 190, on four cores for the whole cluster. On 32 it takes 150.
