Stands

# How a lookup gets past the work that fills the cores

## The problem

With its cores full, a gateway should answer a lookup within 5 times its idle p99. [Uploads gave way](write-cost.md#small-calls-on-full-cores) already, by waiting until Go next looked at the network.
Downloads did not, and nothing measured them until `mayfly bench lookups`. That holds a gateway to two cores and sends it 200 HEADs a second. Beside 32 downloads their p99 was **about 30 times** the idle one.

## The options

These are single runs of 5 s on a busy machine, where the idle p99 was 5 to 11 ms.

| beside 32 downloads | HEAD's p99, ms | GB/s read |
| --- | --- | --- |
| as it was | 118, 242 | 3.4, 3.5 |
| downloads give way as uploads did, before they send | 142 | 2.8 |
| and before they fetch | 49 | 2.9 |
| and before they decode | 105 | 2.1 |
| 4 threads on the two cores, or 8 | 137, 128 | 3.3, 2.8 |
| one large system call at a time, and 2 threads | 33 | 1.4 |
| two at a time, and 3 threads | 25 | 2.6 |
| **two at a time, and 4 threads** | 18 | 2.8 |
| two at a time, and 8 threads | 19 | 2.5 |

Giving way failed, probably because most of a download's work starts when one of dozens of instances' sockets becomes ready, and nothing could make that wait. More threads alone only let more bulk work run.
It takes both a bound and threads beyond it. I had rejected each of the two by itself in the earlier entry, the bound because "a turn cannot be held while reading from a client". It can be held for one
system call, since [our sockets](../internal/cluster/network/nonblock/nonblock.go) never wait in one.

So `turns.Line`, which the scratch disk already used, now bounds large socket writes, the reading of instances' replies, dealing, coding and MD5. `turns.Background`, its pipe and its wrapper for connections are gone,
from the agent too. A plain `Read` takes no turn, because the time spent in it is what marks a sender as slow.

## The result

    bin/mayfly bench lookups --duration 6s --scratch /dev/shm

The variants ran in turn, three times, on a machine of 32 cores that did nothing else.

| | giving way | **turns from 32 KiB** | turns from 200 KiB |
| --- | --- | --- | --- |
| HEAD's p99 when idle, ms | 5.0, 5.3, 4.3 | 5.4, 4.4, 5.0 | 5.2, 4.1, 3.7 |
| beside 32 downloads | 159, 157, 136 | 18.6, 22.0, 17.0 | 17.8, 17.2, 16.7 |
| beside 48 uploads | 31.0, 15.0, 17.5 | 16.7, 17.7, 17.9 | 91, 81, 150 |
| GB/s downloaded | 2.65, 2.78, 3.03 | 2.14, 2.13, 2.23 | 2.48, 2.27, 2.54 |
| the slowest of those uploads, s | 15.0, 13.1, 11.9 | 12.7, 11.9, 12.8 | 10.5, 10.1, 10.3 |

**It has a price: two full cores download about a fifth less**, probably because every turn is handed to another thread. A gateway of the usual size fills its link with downloads before it fills half of its 8 cores,
and a turn that nobody waits for costs one lock. With the higher threshold the bucket's PUTs, which are written 32 KiB at a time, escape the bound. The threshold was then lowered to 16 KiB, which is what an agent copies
at a time for [a crowd](runs/four-failed-runs.md#a-crowd-on-an-agent-9718). [The results](../docs/results.md) have the final figures.

It does not help two gateways that share the same two cores, where the p99 stayed at 190 to 550 ms. The queue is then in the kernel.

## What a crowd showed

The checker's run with 1,000 slow clients on an agent (seed 9718) had [just been made to pass](runs/four-failed-runs.md#a-crowd-on-an-agent-9718), on 8 cores that carry the whole cluster and the crowd.
With the turns it **failed**: once with a stall of 3.88 s in `slow-get-stops` alone, on shared cores, and then in the whole run, with 3.50 s in `slow-mixed`. Two things were wrong, and one was not new.

1. **Small requests waited in the line too.** A PUT of 300 kB took a dozen turns, each behind the whole crowd. While uploads gave way, small ones had been spared. Now the first 256 KiB of each request or answer take no turn,
   and neither does the work on a stripe of up to 1 MiB. Hashing has a class of its own. This cause is from reading the code and the stalled requests.
2. **The agent's garbage collector still ran without a pause** in the mixed crowd, with 140 MB alive of the 141 that it may use. That crowd is mostly uploads, and only downloads were counted. Now all requests are,
   and read-ahead that is under way stops. The heap is then 65 MB.

These are all the comparisons of the longest stall, in seconds. In the first column two or three runs shared a machine of 32 hyperthreads, each held to 8, and they slowed each other: the last two rows met the most neighbours.
In the others each run had a virtual machine of 8 cores.

| | `slow-mixed`, shared | `slow-mixed`, alone | `slow-get-stops`, alone |
| --- | --- | --- | --- |
| giving way (c62486f) | 2.6, 2.1, 1.7, 2.1, 3.2, 2.3 | 1.7, 2.1, 2.7, 1.7, 1.5, 1.5 | 4.3, 2.6, 3.4, 3.6, 2.7, 3.7 |
| turns, as first built | 2.4, 3.8, 4.5, 3.2, 2.8 | | |
| and an agent's uploads take turns too (rejected: under 820 of the crowd got started in `slow-get-stops`) | 2.5, 1.8 | | |
| turns, and read-ahead stops in a crowd of downloads | 2.5, 2.4, 2.2, 1.2, 5.0, 3.5 | | |
| the same in a crowd of any requests | 5.2, 4.2, 3.0, 2.2, 3.6 | | |
| either, with only 2 cores for each gateway (rejected) | 4.0, 2.6, 2.2, 4.9, 3.3, 2.5 | | |
| small requests pass, and downloads are counted | 3.6, 4.3, 3.6, 2.5 | 1.6, 2.3, 2.1, 1.8, 3.4, 1.3 | 2.9, 4.1, 3.6, 4.3, 6.1, 2.8 |
| **small requests pass, and all requests are counted** | 5.1, 4.3, 2.8, 3.1 | 1.8, 2.1, 2.3, 2.8, 2.2, 1.3 | 3.0, 3.4, 4.3, 3.9, 3.4, 4.3 |

On the shared machine some writes were also refused, in one run of the first row and in several of the later ones. In ten of those runs my script removed the bucket before the last reading, which then failed for that reason.

**So a crowd on an agent is not mended on 8 cores.** When 1,000 large downloads begin at once, every variant passes the 3 s in most runs, the old one included, and the turns may be half a second worse. The agent, three gateways, the catalog
and the crowd's own process then all want the same cores, and the gateways' probes of the catalog fail. No process can order a queue that is in the kernel. The promise names crowds on gateways, and
[the final check](runs/fourth-round-check.md) has both kinds on 32 cores.

## The local cluster

`mayfly up` let four gateways each take all 32 cores for its own, and held each to 25 Gbit/s, [because that happened to ration the cores](what-earns-its-place.md#the-pace-on-loopback). Its rival, the bare bucket, has no such limit.
Traces showed a quarter or more of a slow read's time in waits for that imaginary link. These ran in turn on the same idle machine, with the seeds 101, 102 and 103. Its host withheld up to 2 % of the cores, in bursts. The last two columns had turns from 200 KiB.

    bin/mayfly bench --rows scatter.x10,cli.stage --against none --duration 15s --seed 101 --scratch /dev/shm

| p99 in ms | 32 cores, 25 Gbit/s | 32 cores, 200 | 4 cores, 200 | **8 cores, 200** |
| --- | --- | --- | --- | --- |
| `scatter.x10`, 10 to 64 MB | 213, 456, 403 | 163, 307, 440 | 239, 345, 448 | 220, 328, 409 |
| 64 to 512 MB | 500, 745, 590 | 454, 420, 510 | 358, 498, 568 | 354, 454, 407 |
| `cli.stage`, 10 to 64 MB | 241, 143, 122 | 276, 121, 185 | 244, 274, 168 | 226, 127, 130 |
| 64 to 512 MB | 861, 390, 545 | 637, 298, 407 | 670, 389, 591 | 594, 269, 334 |
| the scatter's whole pipeline, median | 2,022, 2,073, 2,377 | 1,720, 1,688, 2,265 | 1,769, 1,827, 2,183 | 1,719, 1,691, 2,167 |
| its gateways' core-seconds for each GB | 3.62, 3.93, 3.76 | 3.60, 3.60, 3.97 | 3.06, 3.29, 3.20 | 3.12, 3.36, 3.50 |

So a local gateway now has its share of the cores, and 8 at least, and is told of a link of 200 Gbit/s. **These are settings of the lab, and no gain for a deployment**, where a gateway has a real link and its own cores.
**The fast link has a price, which I found only afterwards.** In turn, with the same seeds, a chain of region reads had a p99 of 454, 486 and 305 ms at 200 Gbit/s, and 379, 356 and 341 at 25. It billed 344 to 377 GB-seconds for each GB
against 226 to 253. With all 32 cores for each gateway it was no better. In two calm pairs of the same runs, the scatter billed 28 where 5d001b0 billed 22, and its small reads' p99 was 356 and 365 against 287 and 354. The setting stays for the scatter's large reads and whole pipeline, but that is a close call.
The baseline never paced itself, and would probably save some processor time on 8 threads too.

## Wrong guesses

- That one queue in order of arrival was fair enough. It is beside 32 downloads, and not beside 1,000.
- That readers only needed the calls that uploads already made.
- That huge pages might win on a machine that keeps its memory. Touching a GB took 2.4 to 2.6 s in them, and 0.5 s in small ones, as [before](instance-processor-time.md#what-lost).
