Record

# Why reads are slower in real time than in slow motion

**It is mostly the lab's cores, and not serial work.** A smaller share of the peak has fewer bursts, but each is as large. In real time a burst meets a quarter of the cores, and fills them.
A lone read in real time takes 1.4 to 2.1 times its limit. One cost is real, and slow motion hides it: **one stream leaves an agent at 1.7 GB/s**, where its link brings 2.8.
Two cures were tried, and neither showed a gain. Nothing here changed the product.

## The table

    make peak SLOW=1 PEAK='--reads 0 --no-bucket --duration 10s --warmup 2s --seed 704 --share 0.042 --gateways 1 --slowest 3'

Each column is one run on a quiet AMD EPYC of 32 cores, with at most 1.7 % withheld. No operation failed. Times are in ms. A cell has the mean of the middle half of the reads, and of the slowest twentieth.
A run has about 100 small reads and 30 medium ones. The last column is a fifth of the peak with another seed, slowed four times, under the profile `bursts`.

| 10 to 64 MB | one gateway | again | two gateways | two, all from their caches | slow motion |
| --- | --- | --- | --- | --- | --- |
| lookup and plan | 9, 33 | 9, 53 | 7, 52 | 14, 39 | 3, 5 |
| waking instances | 18, 21 | 15, 48 | 18, 19 | | 17, 19 |
| transfer from them | 1, 14 | 1, 0 | 0, 0 | | 2, 42 |
| a turn at the gateway's link | 5, 1 | 7, 4 | 2, 1 | 1, 0 | 2, 1 |
| from its socket to the agent | 10, 53 | 12, 55 | 10, 70 | 14, 48 | 6, 7 |
| a relay | 20, 0 | 15, 27 | 14, 70 | 19, 216 | 10, 13 |
| a spill to the bucket | 0, 56 | | | | |
| from the agent to its client | 4, 38 | 4, 7 | 5, 32 | 8, 13 | 1, 2 |
| **the last byte** | 67, 216 | 63, 194 | 56, 248 | 56, 337 | 39, 89 |
| the limit, from sleeping instances | 28, 39 | 28, 39 | 28, 39 | 8, 20 | 28, 39 |
| those that met full cores, % | 0, 40 | 1, 40 | 7, 100 | 23, 100 | 0, 0 |
| **to 512 MB: the last byte** | 352, 547 | 296, 453 | 345, 561 | 371, 1,098 | 129, 404 |
| those that met full cores, % | **61, 100** | **61, 100** | **66, 100** | **61, 100** | 4, 57 |
| agents' core-seconds a GB | 2.6 | 2.3 | 2.0 | 2.4 | 2.0 |

[The whole peak's table](where-the-time-goes.md) says how the limits were counted. *Full cores* are those that agents, clients, instances and stand-ins share. A gateway has its own, and used a third of them at most.

**A wrong reading:** that the cores were free, since they were full for only 1.5 to 6.5 % of a run. Those moments are when the reads are.
This seed's worst burst is 12 readers of 119 MB and 6 of 158, or 2.4 GB. An agent and its client take about 2.7 core-seconds for each, so the burst needs 270 ms of 24 cores, and 400 ms of the 16 that two gateways leave.
Slowed four times, 22 cores stand for 88, and it needs 73. Real machines have cores of their own, so only [separate ones](../docs/testing/benchmarks.md#on-separate-machines) with fast links could show the peak's waits in real time.

**One gateway is the other half.** All of a burst crosses one link, and a small file with a few readers crosses it up to four times: twice in whole blocks, and twice in the ranges of those who cut it in ten.
The same command, slowed four times on six cores, had small medians of 45 to 60 and p99s of 142 to 165.

## Lone reads

[A plan of one file at a time](trials/lone-reads.patch), in real time on six cores of a Sapphire Rapids that all roles shared. Links carried 25 Gbit/s. The cells are medians of 2 to 14 reads.

| | one stream | ten ranges | the CLI | the limit |
| --- | --- | --- | --- | --- |
| 48 MB from a gateway | 33 | 26 | 27 | 16 |
| 62 MB from two | 45 | 31 | 32 | 21 |
| 400 MB from one | 221 | 190 | 193 | 134 |
| 24 MB from instances | 46 | 47 | 48 | 26 |

From instances, the plan took 6 ms, waking 24 where the platform's delay explains 17, and the rest 12. The lookup alone takes 1.5 to 4 ms, and up to 12 while other downloads fill the cores.

**One stream** of 268 MB over loopback came at 2.5 GB/s from a gateway, and at 1.7 through an agent. The agent's one writer took 0.37 core-seconds a GB and the client 0.41, so each was busy for two thirds of the time.
Reno, and no bound on the unsent bytes, changed nothing. With cores of their own the two reached 1.9. Of the writer's time, two thirds are the kernel's zeroing and copying.

## What was tried

| idea | result |
| --- | --- |
| [A small download's blocks in order](trials/small-blocks-in-order.patch). They come side by side and end together, and one stream then needs 20 ms more for its client | **No gain.** Later blocks took turns at the agent's link, and were due 1 ms apart at gateways. They still ended together, since the cores held them back and not the turns. One stream took 1.3 times as long as ten ranges, against 1.45, but all ways were slower in that run |
| [Reno between agents and gateways](trials/reno-for-agents.patch) | **No clear gain**, as [before](the-tail-at-the-peak.md#bursts-again-and-again). See below |
| Lending the table's pages to the client's socket | Not built. A client may splice its socket into a pipe, so nothing shows when a page is free again. It would have to be dropped, in huge pages, and each stalled client could then pin megabytes outside every limit. The client would bound the gain at a fifth |
| Whole blocks for a client that reads in ten ranges, so that it shares with the others | Not built. It would halve a small crowd's copies, but a ticket covers only its range, and a task that wants one range would fetch up to seven times as much |

## Between the gateway's socket and the agent

The slowest small reads spend 20 to 40 ms there. **That is mostly two links that are shared, and no flaw of TCP's.** A file's blocks share their reader's link, so each of a file of 60 MB takes up to 20 ms, and not the 3 that one would alone.

`ss -ti` was sampled at one of two gateways, at 0.07 of the peak and slowed eight times. These are its sockets to agents that had bytes waiting.

| held back by, % | BBR | CUBIC |
| --- | --- | --- |
| the agent's window, which is mostly the pacing of large downloads | 56 | 50 |
| the sender's pacing, or the queue of its own link | 29 | 38 |
| the congestion window | 12 | 12 |
| BBR's probe of the round trip | 3 | |
| small reads: mean, and the slowest tenth, ms | 39, 85 | 42, 92, with 6 % withheld |

CUBIC does not pace, so the second row is the link's queue.

**A guess that did not hold:** that BBR's probe sets the tail. It keeps four packets on their way for 200 ms in every 10 s, which slow motion shortens. But eight bare connections that sent 8 MiB each through such a link had a p99 of 33 ms with BBR and with Reno.
Beside four flows that kept its queue full, on a busy machine, the median and p99 were 121 and 232 with BBR, and 152 and 188 with Reno.

    make peak PEAK='--reads 0 --no-bucket --seed 831 --old 0 --cache 7GB --duration 8s --warmup 3s --slowest 3'

| one run each | withheld, % | small: mean | slowest tenth | p99s | medium: mean | $ an hour |
| --- | --- | --- | --- | --- | --- | --- |
| BBR | 7.1 | 24 | 52 | 80, 58, 66 | 95 | 69 |
| Reno | 2.8 | 21 | 45 | 96, 49, 67 | 88 | 68 |

That difference may all be the hypervisor's. A run of Reno with no cache was void, with 32 % withheld: its small p99s were 680 to 746.

## What stands in the way of the other goals

**A gateway's 1.0 core-seconds for a GB from instances.** It takes 1.96 on the Sapphire Rapids with no encryption, and no part of that is large.

| receiving and sending, in the kernel | tags and CRCs | rebuilding from parity | requests and holds | invocations | the rest: Go's scheduler, allocation, HTTP |
| --- | --- | --- | --- | --- | --- |
| 0.67 | 0.39 | 0.18 | 0.16 | 0.10 | 0.46 |

The first two exceed the goal by themselves. [The earlier entry](read-path-cores.md) has the ways round them, and why none is taken. An agent's plain 0.7 is nine tenths kernel, whose copies and zeroing take 0.45.

**$70 an hour with no cache.** Instances are billed for little that moves no bytes. In a run of this seed that was slowed four times, they sent 2.4 GB and took in about 3.4, which at 75 MB/s needs 116 GB-seconds. They were billed for 146.
That run's bill was $89: $34 for the bucket's requests, 22 for instances' time, 17 for gateways, 11 for calls and 5 for the rest. With no idle time at all it would be 85. With caches it is 68 to 69.

**A small p99 of 55 from instances, and 40 from gateways.** The limit from sleeping instances is 39. Waking has a p99 of 39 to 49 ms in these runs, where the tenth of 14 invocations should have 29. The storm's dead holders probably explain some of that, which was not traced.
With caches, nine tenths of small reads take under 33 to 42 ms, and each of the four slowest met full cores.

On a fresh seed, 941, the tail is the same with no waking at all. Its slowest small reads are 13 machines on one file of 56 MB, who wait 90 to 140 ms for relays, from functions and from hosts alike. [Sending those blocks from their homes](the-last-of-the-read-tail.md) gained nothing.
