Record

# Where the time goes

## The whole peak, at e6179d92

**The questions.** Have the changes since 5f9b1a43 moved the tail at the whole peak, and at four times each gateway's load? And was [b37724ed's worse tail](#the-whole-peak-at-b37724ed) a regression, or its hosts?
One machine holds a fifth of the peak, and single runs on different hosts cannot be compared. So all builds were played on the same machines.

**The answers.**

- **At the peak nothing has moved.** Small reads have p99s of 75 to 94 ms, against 72 to 103 before. The goal is 55, and the limit 39. e6179d92 has no change to how small blocks travel. A trial of such changes cut the p50 by 3 ms and the p90 by 9, and did not show a better p99.
- **At four times the load, the goal is met**: small reads have p99s of 96 to 137, under 200 and under the bucket's, where 5f9b1a43 has 192 to 373.
- **No regression shows since the release 62376a93.** On the same machines and seed it had 121, 101 and 119, and 5f9b1a43 had 89, 72 and 86. One starved gateway is enough for that difference. b37724ed itself was not played again.
- **Small uploads take 70 ms longer than in that release**, which is [the Create's trip to the bucket](what-the-create-costs.md).

### Every run

All ran on the same 115 virtual machines of 382 cores, slowed 16 times, with the lab of 5f9b1a43: 24 gateways with no cache, 48 agents and 5,000 instances. Each began with an empty store, and counted 15 s, where earlier tables have 18.
Half of the files were old, and a storm killed 8 % of the instances. **Every byte was checked, and nothing failed in any run.** Sixteen of 131 machines were dropped before the first run, for being starved, and none after it. That helped little, since starvation moves from one machine to another within minutes.
The processors are of several makes, and all traffic goes through tunnels.

The runs are in the order in which they were played, so both of 5f9b1a43 came before both of e6179d92. Three figures are the p99s in ms of one stream, ten ranges and the CLI, on about 1,070, 305 and 29 reads each, so a large read's p99 is the slowest.
*Calm* reads met no gateway, nor their own agent, with over 15 % withheld in that second. That count sees neither a relay's source nor the instances' machines.

| build, seed | withheld of the median and the worst gateway; agent, % | 10 to 64 MB | their p50, p90 and calm p99 | to 512 MB | to 2 GB | small uploads, p50 and p99 | $ an hour |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5f9b1a43, 8211 | 5, 18; 4, 29 | 89, 72, 86 | 38, 56, 77 | 446, 327, 369 | 1,369, 750, 899 | 307, 423 | 94 |
| 62376a93, 8211 | 5, 14; 5, 38 | 121, 101, 119 | 39, 59, 80 | 437, 307, 320 | 1,357, 820, 1,030 | 234, 383 | 95 |
| 5f9b1a43, 8212 | 4, 24; 3, 28 | 93, 78, 103 | 38, 57, 73 | 391, 313, 400 | 985, 870, 818 | 309, 1,397 | 95 |
| **e6179d92**, 8212 | 7, 29; 5, 24 | 94, 77, 93 | 38, 60, 76 | 440, 299, 368 | 1,149, 939, 839 | 303, 443 | 93 |
| the trial, 8212 | 5, 20; 4, **54** | 89, 119, 116 | **35, 51**, 77 | 397, 482, 479 | 1,050, 915, 810 | 305, 456 | 93 |
| **e6179d92**, 8211 | 4, 14; 3, 28 | 84, 75, 93 | 39, 58, 77 | 416, 332, 370 | 1,376, 877, 928 | 303, 426 | 94 |

- **62376a93** had 25 of its 33 slowest small reads in one second, and 20 of them came from one gateway. Its calm reads have a p99 of 80, against 77 on the same seed.
- **The slowest large reads of e6179d92 are slower in all six cells**, by 1 to 17 %. Each is a single read, and 62376a93 differs from 5f9b1a43 by as much. Their medians are 474 and 482, against 447 and 480. So a small loss is neither shown nor ruled out.
- **The uploads' 1,397** came in the one run in which an object server's disk was full of work, at 98 %, and was late with 90 PUTs.
- **The trial**, which was not kept, is e6179d92 with [four changes to small blocks](what-the-socket-waits-for.md): a home sends only one copy, their receive buffers have 2 MB, they go first at a gateway's cores, and gateways send with Reno. It took the place of a third run of 5f9b1a43.
  Its p99s are worse, and 20 of its 32 slowest were on the agent of which 54 % was withheld. Without that machine's own reads, which is a choice made afterwards, its small reads take 35, 50 and 83 at p50, p90 and p99, against 38, 60 and 90.
  No other run had so starved an agent, so it is not known whether the trial suffers more from one. The gateways' links carried 3 points more each way.

### Where its time goes

This is the run of e6179d92 with seed 8212, which read 24.0 GB/s and wrote 5.9. The columns are [those of the first table](#the-whole-peak-at-f7dd1c64): the middle tenth of the operations, the slowest 1 %, and the means that half, 90 % and all of the machines stayed within.

| ms | 10 to 64 MB: typical | slowest | machines | to 512 MB: typical | slowest | machines | to 2 GB: typical | slowest | machines |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **a read**, of so many | 3,156 | | | 905 | | | 88 | | |
| lookup and plan | 2.0 | 5 | 2.5, 3.2, 3.4 | | | | | | |
| waking instances | **21** | 17 | 13, 15, 16 | 18 | 6 | 18, 24, 25 | 74 | 25 | 37, 88, 164 |
| transfer from them | 0.9 | 2 | 0.8, 1.4, 1.9 | 7 | 2 | 6, 9, 11 | 40 | 14 | 18, 46, 86 |
| the bucket, or a spill to it | 0 | 9 | 0, 0, 1.6 | 0 | 0 | 0, 0, 1 | 0 | 0 | 0, 0, 2 |
| a turn at the gateway's link | 1.9 | 2 | 1.9, 2.3, 3.0 | 3 | 8 | 4, 6, 8 | 27 | 115 | 22, 60, 88 |
| from its socket to the agent | 7.4 | **43** | 11, 13, 15 | 19 | 123 | 22, 37, 67 | 79 | 192 | 58, 106, 194 |
| a relay from another agent | 5.2 | **25** | 9, 12, 18 | **41** | **251** | 40, 60, 90 | 40 | 213 | 106, 306, 585 |
| a turn at the reader's link | 0 | 0 | 0, 0, 0 | 20 | 60 | 27, 43, 61 | **228** | **591** | 182, 338, 449 |
| the last byte | 38 | 104 | 39, 42, 48 | 108 | 449 | 123, 143, 195 | 489 | 1,150 | 517, 715, 839 |
| its p50 and p99 | 38 | 90 | | 108 | 371 | | 482 | 1,149 | |
| the limit | 28 | 39 | | 57 | 200 to 234 | | 283 | 683 to 776 | |
| **over the limit** | 1.4 | **2.3** | | 1.9 | 1.7 | | 1.7 | 1.5 | |
| **an upload**, of so many | 789 | | | 219 | | | 23 | | |
| Create | **81** | 85 | 78, 82, 86 | 76 | 77 | 77, 86, 90 | 78 | 48 | 78, 93, 103 |
| its parts | **137** | 288 | 151, 163, 172 | **343** | 842 | 391, 522, 691 | **1,397** | 2,724 | 1,445, 2,274, 2,724 |
| Complete | **85** | 85 | 83, 86, 87 | 86 | 86 | 85, 90, 91 | 92 | 92 | 89, 98, 105 |
| its p50 and p99 | 303 | 443 | | 506 | 995 | | 1,566 | 2,863 | |
| the limit | 63 | 100 | | 111 | 239 | | 358 | 668 | |
| **over the limit** | **4.8** | **4.4** | | **4.6** | **4.2** | | **4.4** | **4.3** | |
| **8 or more machines on one file**, p50 and p99 | 60 files | | | 17 | | | 2 | | |
| half had finished | 43 | 75 | | 115 | 339 | | 251 | 628 | |
| 90 % had | 51 | 109 | | 139 | 451 | | 320 | 682 | |
| the last had | 53 | 109 | | 144 | 451 | | 524 | 831 | |

Of the 15 s that were offered, half of the machines had finished after 15.0 s, 90 % after 15.6, and the last after 17.2, which is as long as a large upload takes.

**How the limits were counted.** A read's is that of a store that answers at once over the reader's link of 25 Gbit/s. A small one also waits for the tenth of 14 instances to wake, and for its column at 75 MB/s. An upload's is the writer's link and one trip to the bucket.
The p99 limits of medium and large reads are this run's. The others are the first table's, whose traffic has the same sizes.

| half of the nodes, 90 %, the most | cores computing | cores in the kernel | link in, % | link out, % | disk busy, % | waiting, and for what |
| --- | --- | --- | --- | --- | --- | --- |
| 24 gateways, of 8 cores | 2.0, 2.3, 4.0 | 1.4, 1.8, 2.9 | 24, 26, 27 | 47, 49, 50 | 0 | A GET spends 45 % on its socket, 38 % on waking, 9 % on the transfer and 8 % in line for the link |
| 48 agents | 0.4, 0.5, 0.7 | 0.8, 1.0, 1.2 | 16, 22, 24 | 8, 12, 13 | 0 | Blocks spend 47 % on gateways, 29 % on relays and 24 % in line for the link |
| 28 machines of instances | 0.6, 0.7, 1.1 | 1.4, 1.9, 3.5 | 10, 12, 12 | 11, 13, 14 | 0 | For invocations |
| 3 members | 1.3, 2.8, 2.8 | 0.9, 1.4, 1.4 | 0.2 | 0.3 | 0.4 | Create and Complete wait for the bucket |
| 12 object servers, a stand-in | 0.5, 0.7, 1.3 | 1.6, 2.3, 2.4 | 16, 20, 21 | 3, 5, 5 | 4, 8, 12 | Their own delays, which imitate S3's |

So machines mostly wait. **The hour costs $93**: instances 24, calls 12, PUTs 30, GETs 5, gateways 17 and the rest 5. A GB took 6.5 core-seconds. The old files had 47 GB. Instances sent 153 GB, and the bucket 18, which includes repairs.

**Why the last were last.** Of the 32 slowest small reads, 20 waited mostly for a gateway's socket, 9 for a relay and 3 for the bucket. The first two are [waits for others](#what-a-block-waits-for-between-a-socket-and-its-agent), namely for large blocks on the same link.
**A slower machine** adds to that: 26 of the 32 met a starved one, as did 45 % of all. Those have a p99 of 97, and the rest of 76. Eight came from the one gateway that left the roster for being starved.
Of the 10 slowest medium reads, 7 waited mostly for a relay. The slowest large read had **more work**, and waited for its own link. The slowest uploads waited for their parts.

### At four times each gateway's load

Three gateways carried half of the peak for 7 s, with a storm and no old files, on 46 further machines of 146 cores. The builds took turns, and nothing failed or was refused.
So short a run reads less than it is offered, because readers follow uploads by up to 5 s. A quicker build therefore also gets more to read.

| build, seed | withheld of the worst gateway, and agent, % | GB/s read, written | links out, % | 10 to 64 MB | their p50 | to 512 MB | to 2 GB | small uploads, p50 and p99 | $ an hour |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5f9b1a43, 8221 | 2, 20 | 8.3, 2.6 | 98 | 192, 326, 373 | 112 | 1,571, 1,205, 1,079 | 3,215, 3,458, 3,162 | 820, 1,207 | 90 |
| **e6179d92**, 8221 | 3, 26 | 9.9, 3.0 | 81 | **135, 96, 134** | 46 | 530, 489, 611 | 984, 984, 1,133 | 331, 486 | 67 |
| 5f9b1a43, 8222 | 12, 34 | 8.8, 2.8 | 101 | 231, 336, 312 | 116 | 3,208, 1,704, 1,820 | 3,342, 3,236, 2,705 | 816, 1,335 | 92 |
| **e6179d92**, 8222 | 6, 39 | 12.8, 3.1 | 83 | **132, 115, 137** | 48 | 787, 816, 655 | 1,483, 1,400, 1,073 | 341, 591 | 65 |
| [the bare bucket](runs/baseline-results.md#the-whole-peak), at the peak | | | | 753, 147, 250 | | 5,478, 624, 992 | 20,254, 2,094, 3,336 | | |

[Large files now give way](past-the-peak.md), so the links are no longer full. The bucket sends 64 to 73 % of what is read, against 54 to 64 %. Of the 17 slowest small reads, 15 waited mostly for a spill, of about 110 ms.
Medium reads in ten ranges were slower than the bucket's on one seed of the two. These runs have no old files, so they do not show what the stripes that stay out of memory cost later readers.

### A fifth on one machine, at 9b9b5861

That build also has [a megabyte for each wait at the cores](a-megabyte-for-each-wait.md), which the runs above lack. It ran in turn with 5f9b1a43 on 32 quiet cores, by `journal/trials/figures.sh fifth SEED`. Nothing failed.

| seed | build | withheld, % | 10 to 64 MB | to 512 MB | to 2 GB | $ an hour |
| --- | --- | --- | --- | --- | --- | --- |
| 1131 | 5f9b1a43, the machine's first run | 0.3 | 125, 86, 130 | 245, 195, 256 | 450, 226, 311 | 94 |
| | 9b9b5861 | 0.2 | 80, 64, 85 | 243, 196, 230 | 318, 230, 292 | 93 |
| 1132 | 5f9b1a43 | 0.2 | 74, 67, 73 | 240, 232, 262 | 889, 762, 755 | 91 |
| | 9b9b5861 | 0.2 | 112, 61, 72 | 263, 242, 238 | 714, 587, 584 | 90 |
| 1133 | 5f9b1a43 | 0.1 | 64, 58, 63 | 300, 296, 346 | 451, 279, 442 | 93 |
| | 9b9b5861 | 0.5 | 64, 54, 62 | 282, 293, 323 | 445, 306, 444 | 93 |

So nothing has moved here either, and large reads are no slower.

### What stands in the way now

| goal | what stands in the way | the measurement |
| --- | --- | --- |
| Small reads with a p99 of 55 | Waking instances takes 40 ms at p99 by itself, which leaves 15 for the rest. A block shares its gateway's link equally with large ones, and one starved machine sets a file's time | Calm reads have a p99 of 73 to 80 in every run. A small block's socket takes 10, 25 and 51 ms at p50, p90 and p99, and [bare TCP on these machines](#what-a-block-waits-for-between-a-socket-and-its-agent) takes 12 at p99 with no load at all |
| Uploads within twice the limit | Create, the parts and Complete each wait for the bucket, one after another | Create and Complete alone take 166 ms, which is 2.6 times a small upload's limit |

## What a block waits for between a socket and its agent

**The question.** At the whole peak, the slowest small reads spend 46 to 55 ms between a gateway's socket and the agent, and 25 to 58 on a relay, where the link needs 3.
How much of that is the product, how much the machines' tunnels and TCP's unslowed timers, and how much the hypervisor? One machine has no tunnels, and all its nodes share one hypervisor, so it cannot say.
A fifth of the peak on 25 machines gives each gateway and agent the load of the whole. Bare TCP transfers of 8 MiB run between the same machines, beside the product's blocks.

**The answer: it is mostly the wait for a share of the gateway's link, behind the product's own large blocks.** Bare TCP has the same tail when it runs beside them, and a third of it when it does not.

These are p50, p90 and p99 in slowed ms, at 5f9b1a43, with seed 8201 and 10 s of load. [The probe](trials/bare-tcp-probe.patch) used pooled connections and the agent's receive buffer of 384 kB, and added about 7 % of a link to each gateway's traffic.

| 8 MiB from a gateway | transfers | p50 | p90 | p99 |
| --- | --- | --- | --- | --- |
| the link alone | | 2.7 | 2.7 | 2.7 |
| bare, before the load | 64 | 4.3 | 9 | 12 |
| bare, under load, with BBR | 207 | 7.1 | 23 | 42 |
| the same with CUBIC | 227 | 6.2 | 21 | 45 |
| those two, while the gateway had under 2 sockets with a backlog | 208 | 5.2 | 8 | 16 |
| with 2 to 7 | 147 | 8.5 | 19 | 30 |
| **with 8 or more** | 79 | **21** | **40** | **51** |
| those two, with under 3 % withheld at both ends | 129 | 5.7 | 21 | 45 |
| with over 10 % | 150 | 7.6 | 24 | 49 |
| bare, under load, with BBR and no limit on the receive buffer | 123 | 5.4 | 11 | 19 |
| the product's blocks of files up to 20 MB | 101 | 7.4 | 27 | 48 |
| of files of 20 to 64 MB, whose blocks also share the reader's link | 598 | 13 | 29 | 52 |

- **The product's part is the largest, about 30 of a slow block's 45 ms.** A fifth of the time a gateway has 8 or more sockets with a backlog. They hold 26 to 45 MB that have had their turn at its pacer, and 3 to 5 MB in flight, so the link's queue stands at 2 ms.
  Each socket then gets its window once for each round trip, whatever the pacer thinks of it. Of the samples of such sockets, 70 % were bound by the reader's window, 12 % by a reader that had stopped, 12 % by pacing and 2 % by BBR's probe of the round trip. Relays look the same: a bare transfer from an agent took 6, 18 and 28 ms.
- **The tunnels and their hosts cost 2 ms at the median and about 10 at p99**, even with no load. A round trip takes 5 real ms there, so the receive buffer is the bound half of the time.
- **The hypervisor added 2 to 4 ms** in this run, in which 1 to 5 % of each gateway was withheld. It adds more when it starves one: in the second run below, the same rows were 5, 25, 34 and 10, 34, 54.
- **TCP's timers are not the cause**, which was a wrong guess. All gateways and agents together had 20 timeouts, and no transfer in the table's rows with a limited buffer had one.

Three more runs had the same machines and seed. Each has only about 136 small reads for each way, so its p99s are its second slowest reads.

| | most withheld of a gateway, % | storm | small blocks' socket | bare beside them | small reads' p99s | medium reads' |
| --- | --- | --- | --- | --- | --- | --- |
| 5f9b1a43 | 5 | yes | 13, 29, 50 | 7, 23, 42 | 77, 66, 90 | 494, 639, 377 |
| with CUBIC on all machines | 10 | yes | 12, 30, 51 | 9, 33, 53 | 94, 71, 101 | 826, 944, 539 |
| a trial: small blocks get a wider window and go first at the cores, with Reno | 10 | no | **8, 22, 38** | 9, 28, 42 | 79, 69, 80 | 576, 723, 496 |
| and large blocks keep only 256 kB unsent | 18 | no | 9, 21, 37 | 8, 28, 58 | 76, 100, 80 | 659, 781, 509 |

So the congestion control does not matter here, and a wider window does. Keeping little unsent cut the backlog from 21 to 36 MB to 3 to 5, but not the bytes in flight, and the queue stood as before.
The last two runs had no storm by mistake: their schedulers began to `play` before any instance existed, and so drew no victims. Nothing failed in any run. The machines had 82 cores, and were held for 36 minutes.

## The whole peak, at b37724ed

**The question.** One machine of 32 cores holds a fifth of the peak. Nearly all of its slowest small reads meet a moment when the lab's own cores are full, and its five gateways meet sharper bursts than 24 would.
So it cannot say what the last build's waits and bill are at the whole peak, or whether the changes to reads, writes and the gateway's entrance since [3ead8562](#the-whole-peak-at-3ead8562) have moved them.
One run was to answer that, with that table's machines, sizes and slow motion, and a fresh seed. The instances' memory and the gateways' links set the number of machines. [The steps](../docs/testing/benchmarks.md#on-separate-machines) were first tried at a hundredth of the peak, in 12 network namespaces on one machine.

**The answer: the medians and the bill did not move, and the tail was worse.** Small reads had p99s of 125, 84 and 122 in one stream, ten ranges and the CLI, against 98, 79 and 97. Medium reads had 507, 543 and 451, against 399, 401 and 414.
Each build has one run, on other hosts and with another seed, so **it is not known whether the build is the cause**.

**This run had a flaw of slow motion**, which 9581c3e4 mends. Since 937c79fe a gateway whose work has waited assumes 0.5 GB/s for each core, and a slowed one did not count its one core for the 16 that it stood for. So it spilled reads sooner than a real one would.
That is the likely cause of the new row of spills below, but it is not proved. Spills are 3 of the slowest small reads' 146 ms, and 16 of the slowest medium reads' 552, so they are not most of the loss.

The run had seed 7131, and read 23.4 GB/s and wrote 6.0 for 18 s. Every byte was checked, and nothing failed. The 115 machines had 382 cores, and were held for 19 minutes. Before the load, one gateway's machine was replaced, because its hypervisor had withheld about two thirds of its busy time.
During the load, 11 % of the median gateway was withheld, and up to 26 %. So were 7 % of the median agent, and up to 37 %, and up to 48 % of a machine with instances.

| ms | 10 to 64 MB: typical | slowest | machines | to 512 MB: typical | slowest | machines | to 2 GB: typical | slowest | machines |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **a read**, of so many | 3,827 | | | 1,026 | | | 67 | | |
| lookup and plan | 2.3 | 6 | 2.5, 3.3, 5.3 | | | | | | |
| another gateway, and finding the holders | 0 | 9 | 0, 0.8, 2.8 | 0 | 0 | 0, 1, 2 | 0 | 0 | 0, 0, 1 |
| waking instances | **19** | 10 | 14, 17, 18 | 18 | 26 | 18, 25, 29 | 96 | 154 | 59, 123, 124 |
| transfer from them | 0.8 | 9 | 0.7, 1.2, 2.6 | 7 | 11 | 7, 10, 13 | 54 | 78 | 29, 63, 79 |
| the bucket, through a gateway | 0 | 2 | 0, 0, 1.2 | 0 | 2 | 0, 1, 2 | 0 | 0 | 0, 0, 0 |
| spilled to the bucket | 0 | 3 | 0, 0.9, 1.5 | 7 | 16 | 3, 7, 9 | 15 | 25 | 8, 26, 40 |
| a turn at the gateway's link | 2.2 | 0 | 1.6, 2.3, 2.7 | 3 | 7 | 4, 5, 7 | 36 | 89 | 32, 66, 76 |
| from its socket to the agent | 9.0 | **46** | 11, 16, 25 | 26 | **221** | 30, 57, 101 | **194** | **814** | 86, 218, 586 |
| a relay from another agent | 6.3 | **58** | 10, 14, 20 | **46** | **181** | 59, 96, 121 | 39 | 0 | 38, 326, 662 |
| a turn at the reader's link | 0 | 0 | 0, 0, 0 | 26 | 88 | 27, 38, 65 | 126 | 64 | 187, 353, 486 |
| the last byte | 40 | 146 | 41, 47, 64 | 133 | 552 | 147, 193, 244 | 562 | 1,225 | 559, 790, 972 |
| its p99 | | 119 | | | 509 | | | 1,225 | |
| the p99's limit | | 39 | | | 226 to 250 | | | 655 to 756 | |
| **over the limit** | | **3.1** | | | **2.1** | | | 1.6 | |
| **an upload**, of so many | 930 | | | 238 | | | 23 | | |
| Create | 4 | 13 | 3, 5, 7 | 3 | 3 | 3, 6, 15 | 2 | 3 | 3, 6, 7 |
| its parts | **140** | 329 | 153, 171, 179 | **412** | 892 | 444, 574, 731 | **1,916** | 2,887 | 1,927, 2,591, 2,887 |
| Complete | **88** | 89 | 84, 87, 91 | 88 | 89 | 87, 93, 101 | 91 | 86 | 89, 99, 111 |
| its p50 and p99 | 231 | 387 | | 506 | 974 | | 2,015 | 2,977 | |
| **8 or more machines on one file**, p50 and p99 | 76 files | | | 22 | | | 1 | | |
| half had finished | 45 | 117 | | 162 | 507 | | 790 | | |
| 90 % had | 57 | 151 | | 220 | 597 | | 917 | | |
| the last had | 64 | 151 | | 239 | 717 | | 917 | | |

Of the 18 s that were offered, half of the machines had finished after 18.0 s, 90 % after 18.3, and the last after 20.2. The columns and limits are [those of the first table](#the-whole-peak-at-f7dd1c64).

| half of the nodes, 90 %, the most | cores computing | cores in the kernel | link in, % | link out, % | disk busy, % |
| --- | --- | --- | --- | --- | --- |
| 24 gateways, of 8 cores | 2.0, 2.3, 2.8 | 1.4, 1.9, 2.0 | 24, 24, 25 | 45, 46, 48 | 0.1 |
| 48 agents | 0.4, 0.5, 0.7 | 0.7, 1.1, 1.4 | 16, 20, 23 | 8, 12, 14 | 0 |
| 5,000 instances, together | 18 | 50 | | | |
| 3 members | 1.9, 3.2, 3.2 | 1.5, 1.6, 1.6 | 0.2 | 0.3 | 0.8 |
| 12 object servers, a stand-in | 0.5, 0.6, 1.2 | 2.2, 2.4, 2.6 | 15, 21, 21 | 4, 5, 5 | 6, 8, 8 |

The old files had 56.5 GB. Instances sent 179 GB, and the bucket 26, which includes repairs. The hour costs $94: instances 25, calls 12, PUTs 30, GETs 5, gateways 17 and the rest 6. A GB took 6.9 core-seconds.

**Why the last were last.** Of the 39 slowest small reads, 19 waited mostly for a relay and 14 for a gateway's socket. Twelve were on the two agents of which 37 and 35 % were withheld. The four slowest all came from one gateway, in a second in which 67 % of its core was withheld.
But **starved machines do not explain all of the loss**. Two thirds of the small reads met a gateway or their own agent with over 15 % withheld in that second, as before. They have a p99 of 123, against 97. The 1,365 that met none have 87, against 77.
That count sees neither a relay's source nor the instances' machines. Gateways left the roster for being starved four times, twice in the warm-up.

## The whole peak, at 3ead8562

**The changes since [the first table](#the-whole-peak-at-f7dd1c64) did not move the waits.** No small read waits for the bucket any more, and instances take a fifth less processor time. Everything else is within what the hosts' noise explains.

The seed, the sizes, the slow motion of 16 and the way of counting are that table's. The hosts were worse: 10 % of the median gateway was withheld, and up to 24 %, and 6 % of the median agent, and up to 34 %. Every byte was checked, and nothing failed.

| ms | 10 to 64 MB: typical | slowest | machines | to 512 MB: typical | slowest | machines | to 2 GB: typical | slowest | machines |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **a read**: lookup and plan | 3.3 | 8 | 3.4, 4.1, 4.9 | | | | | | |
| another gateway | 0 | 3 | 0, 0.8, 1.2 | 0 | 0 | 0, 0, 1 | 0 | 0 | 0, 1, 5 |
| waking instances | **20** | 13 | 14, 16, 17 | 18 | 15 | 16, 21, 24 | 39 | 116 | 49, 76, 110 |
| transfer from them | 0.6 | 4 | 0.8, 1.1, 1.4 | 7 | 7 | 6, 8, 10 | 22 | 63 | 26, 40, 64 |
| the bucket | 0 | 0 | 0, 0, 0 | 0 | 0 | 0, 0, 1 | 0 | 0 | 0, 0, 4 |
| a turn at the gateway's link | 1.8 | 1 | 1.6, 2.2, 2.7 | 3 | 4 | 3, 4, 6 | 15 | 68 | 18, 38, 68 |
| from its socket to the agent | 8.7 | **55** | 12, 17, 24 | 25 | 116 | 24, 48, 82 | 64 | **374** | 85, 165, 303 |
| a relay from another agent | 5.6 | **25** | 9, 12, 14 | **39** | **216** | 55, 82, 113 | **173** | 166 | 141, 291, 518 |
| a turn at the reader's link | 0 | 0 | 0, 0, 0 | 21 | 103 | 26, 38, 47 | **167** | **344** | 164, 286, 621 |
| the last byte | 40 | 110 | 40, 46, 55 | 113 | 460 | 132, 177, 208 | 482 | 1,132 | 536, 693, 945 |
| its p50 and p99 | 40 | 94 | | 112 | 399 | | 487 | 1,082 | |
| the limit | 28 | 39 | | 57 | 260 | | 283 | 730 | |
| **over the limit** | 1.4 | **2.4** | | 2.0 | 1.5 | | 1.7 | 1.5 | |
| **an upload**: Create | 5 | 6 | 5, 6, 7 | 6 | 7 | 4, 7, 9 | 4 | 2 | 4, 6, 11 |
| its parts | **142** | 273 | 152, 165, 181 | **364** | 915 | 399, 532, 713 | **1,513** | 2,867 | 1,498, 2,640, 2,867 |
| Complete | **89** | 91 | 87, 89, 90 | 92 | 86 | 89, 93, 97 | 95 | 93 | 96, 102, 111 |
| its p50 and p99 | 235 | 356 | | 463 | 971 | | 1,603 | 2,962 | |
| the limit | 63 | 100 | | 111 | 239 | | 358 | 668 | |
| **over the limit** | **3.7** | **3.6** | | **4.2** | **4.1** | | **4.5** | **4.4** | |
| **8 or more machines on one file**, p50 and p99: half had finished | 46 | 72 | | 119 | 323 | | 401 | 591 | |
| 90 % had | 52 | 140 | | 176 | 388 | | 558 | 763 | |
| the last had | 59 | 140 | | 176 | 452 | | 558 | 765 | |

Of the 18 s that were offered, half of the machines had finished after 18.1 s, 90 % after 18.6, and the last after 20.5.

| half of the nodes, 90 %, the most | cores computing | cores in the kernel | link in, % | link out, % | disk busy, % | waiting, and for what |
| --- | --- | --- | --- | --- | --- | --- |
| 24 gateways, of 8 cores | 2.2, 2.5, 2.6 | 1.6, 1.9, 2.1 | 24, 24, 25 | 46, 47, 48 | 0.1 | A GET spends 45 % on its socket, 39 % on waking, 9 % on the transfer and 7 % in line for the link |
| 48 agents | 0.4, 0.5, 0.7 | 0.9, 1.1, 1.3 | 16, 22, 22 | 9, 12, 14 | 0 | Blocks spend 48 % on gateways, 32 % on relays and 20 % in line for the link |
| 5,000 instances, together | 17 | 44 | | | | They are awake for 5 % of the time. Page faults take 31 % of their samples |
| 3 members | 1.3, 3.2, 3.2 | 1.0, 1.9, 1.9 | 0.1 | 0.1 | 0.6 | A lookup takes 1 ms. Complete waits for the bucket |
| 12 object servers, a stand-in | 0.5, 0.8, 1.0 | 1.9, 2.8, 2.9 | 15, 20, 20 | 3, 4, 4 | 6, 10, 13 | A PUT takes 88 ms, and a part 130 |

**Why the last were last.** Of the 40 slowest small reads, 27 waited mostly for a gateway's socket and 11 for a relay, and 36 met a starved machine. So did two thirds of all small reads, which makes that weaker evidence than before. The 1,349 that met none have a p99 of 77, and the others of 97.
Of the 12 slowest medium reads, 8 waited mostly for a relay. Gateways left or returned four times, and 13 blocks then came from the bucket, where three departures had cost about 100 before [a new home asked the former one](homes.md#young-stripes-stay-behind-when-a-home-moves). Two of the four fell in the warm-up, which has fewer reads.

### What stands in the way

| goal | what stands in the way | the measurement |
| --- | --- | --- |
| Small reads with a p99 of 55, or twice the limit | Waking instances takes 38 ms at p99 by itself. A block's way from the socket to the agent, and its relay, come on top, and no block is asked for elsewhere while its bytes trickle | Even reads that met no starved machine take 77. The socket takes 14 ms at the median and 51 at p90, where the link needs 3. These tunnels are part of that, by an amount that is not known |
| Uploads within twice the limit | The client sends ten parts at a time, each waits for the bucket, and then so does Complete. Two trips of 89 ms are already 2.8 times the small limit | A part takes 130 ms. With early parts, a fifth of the peak took 225, 339 and 892 ms for the three sizes, so small files gain nothing: their Complete takes 197 |
| $70 an hour, or $52 with caches and early parts | Gateways, the rest and the bucket's PUTs cost $45 before any instance runs, even with early parts | $92 here: instances 23, calls 12, PUTs 30, GETs 5, gateways 17, the rest 6. With caches and early parts, a fifth gave $75: 19, 7, 22, 3, 17 and 7 |

That run of a fifth was `make peak PEAK='--reads 0 --no-bucket --duration 10s --seed 781 --cache 7GB --agent-flag=--early-parts'` at 06f92d91, with 13 % withheld. Its small p99s were 214, 112 and 187, and all five of the slowest met the lab's full cores.
On hosts, with `--seed 782 --up-flag=--hosts=14` in place of its last three flags and at 983db32d, waking took 1 ms, and yet small reads of old files had p99s of 147, 114 and 191. That run had 23 % withheld, so [the calm one](runs/results-of-earlier-builds.md#on-hosts) says more about the product.

## The whole peak, at f7dd1c64

**Machines mostly wait.** A typical small read waits for instances to wake, and the slowest ones for a gateway whose machine is starved. Medium and large reads are within twice their limit, small reads are at 2.6 times, and uploads at 4 to 5.

One run of seed 761: 24.7 GB/s read and 5.9 written for 18 s, through 24 gateways with no cache, 48 agents and 5,000 instances. Half of the files were old, and 8 % of the instances were killed. Every byte was checked, and nothing failed.
It ran on 115 virtual machines of 2 to 4 cores, 382 in all, **slowed 16 times**, because [their links carry no more](runs/the-limits-on-separate-machines.md). A gateway's one core so stood for 16, where the guide advises 8.
The hypervisors withheld 3 % of the median machine, and 17 to 21 % of three gateways. The machines' processors are of several makes. `mayfly-lab peak-report` prints these figures from [the run's records](../docs/testing/benchmarks.md#on-separate-machines).

Times are in ms. *Typical* is the mean of the middle tenth of the operations, and *slowest* that of the slowest 1 %, so that the phases add up. *Machines* are the means that half, 90 % and all of the 48 machines stayed within.

| | 10 to 64 MB: typical | slowest | machines | to 512 MB: typical | slowest | machines | to 2 GB: typical | slowest | machines |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **a read**, of so many | 3,951 | | | 1,113 | | | 108 | | |
| lookup and plan | 2.5 | 8 | 3.1, 3.5, 4.2 | | | | | | |
| finding the holders | 0 | 3 | 0, 0, 0.7 | 0 | 0 | 0, 0, 0 | 0 | 0 | 0, 0, 0 |
| waking instances | **21** | 15 | 14, 16, 18 | 15 | 15 | 16, 19, 25 | 38 | 130 | 44, 69, 92 |
| transfer from them | 0.6 | 6 | 0.8, 1.5, 1.7 | 5 | 7 | 6, 7, 9 | 18 | 69 | 23, 38, 53 |
| the bucket | 0 | **29** | 0, 1.3, 2.8 | 0 | 0 | 0, 2, 5 | 0 | 0 | 0, 0, 14 |
| a turn at the gateway's link | 1.5 | 1 | 1.9, 2.3, 2.8 | 4 | 6 | 4, 5, 6 | 16 | 91 | 22, 53, 90 |
| from its socket to the agent | 7.4 | **50** | 10, 12, 13 | 17 | 46 | 21, 28, 33 | 71 | 98 | 44, 88, 128 |
| a relay from another agent | 3.8 | 13 | 7, 9, 12 | **42** | **178** | 49, 63, 82 | **168** | 27 | 127, 289, 454 |
| a turn at the reader's link | 0 | 0 | 0, 0, 0 | 22 | **173** | 28, 41, 59 | **137** | **630** | 187, 305, 667 |
| the last byte | 37 | 124 | 38, 41, 43 | 105 | 425 | 124, 150, 169 | 448 | 1,046 | 507, 658, 986 |
| its p50 and p99 | 37 | 100 | | 104 | 357 | | 446 | 986 | |
| the limit: the reader's link | 8 | 23 | | 57 | 230 | | 283 | 810 | |
| the limit, from sleeping instances | 28 | 39 | | | | | | | |
| **over the limit** | 1.3 | **2.6** | | 1.8 | 1.6 | | 1.6 | 1.2 | |
| **an upload**, of so many | 932 | | | 262 | | | 25 | | |
| Create | 4 | 9 | 4, 5, 6 | 5 | 3 | 3, 8, 12 | 7 | 2 | 3, 9, 12 |
| its parts | **141** | 320 | 153, 163, 172 | **351** | 839 | 393, 535, 746 | **1,506** | 2,885 | 1,400, 2,556, 2,885 |
| Complete | **87** | 101 | 86, 89, 93 | 88 | 98 | 87, 92, 95 | 86 | 97 | 90, 97, 102 |
| its p50 and p99 | 232 | 382 | | 443 | 929 | | 1,646 | 2,984 | |
| the limit: the writer's link, and one trip to the bucket | 63 | 100 | | 111 | 239 | | 358 | 668 | |
| **over the limit** | **3.7** | **3.8** | | **4.0** | **3.9** | | **4.6** | **4.5** | |
| **8 or more machines on one file**, p50 and p99 | 75 files | | | 20 | | | 3 | | |
| half had finished | 41 | 107 | | 118 | 282 | | 445 | 555 | |
| 90 % had | 45 | 110 | | 146 | 439 | | 555 | 603 | |
| the last had | 47 | 110 | | 146 | 472 | | 555 | 667 | |

The job as a whole is offered for 18 s. Half of the machines had finished after 18.0 s, 90 % after 18.6, and the last after 20.4. So the store keeps up.

**How the limits were counted.** A reader's link carries 25 Gbit/s. Its p99 is that of a store that answers at once, whose links carry the shortest read first. From sleeping instances, each block of 8 MiB also waits for the tenth of 14 invocations,
with a median of 13 ms and a p99 of 50, and then for a tenth of its bytes at 75 MB/s. That limit is the platform's, and a read that finds its bytes in a gateway can beat it. A trip to the bucket takes 55 ms, and 80 at most.

| half of the nodes, 90 %, the most | cores computing | cores in the kernel | link in, % | link out, % | disk busy, % | waiting, and for what |
| --- | --- | --- | --- | --- | --- | --- |
| 24 gateways, of 8 cores | 2.3, 2.3, 3.0 | 1.7, 1.8, 2.3 | 25, 26, 27 | 47, 49, 50 | 0.1 | Half of 8 cores are idle. A GET spends 42 % on its socket, 39 % on waking, 9 % on the transfer and 8 % in line for the link |
| 48 agents | 0.5, 0.6, 0.8 | 0.8, 1.0, 1.5 | 16, 22, 23 | 9, 12, 14 | 0 | Blocks spend 44 % on gateways, 30 % on relays and 25 % in line for the link |
| 5,000 instances, together | 17 | 59 | | | | They are awake for 5 % of the time, and a column's transfer takes under half as long as its waking |
| 3 members | 1.4, 3.6, 3.6 | 1.0, 1.9, 1.9 | 0.1 | 0.1 | 0.6 | A lookup takes 1 ms. Complete waits for the bucket |
| 12 object servers, a stand-in | 0.5, 0.5, 1.0 | 2.2, 2.4, 2.4 | 15, 20, 21 | 3, 4, 5 | 5, 6, 6 | A PUT takes 89 ms, and a part 127 |

Cores are what the node would need with no slow motion. That overstates whatever a process does when it idles, and so most of all the members. By samples of two to four machines of each role, a gateway spends 61 % of its time computing, 21 % sending and receiving,
and 17 % in the rest of the kernel. Its largest function is MD5, with 12 %. An agent has 39, 39 and 21 %. **Instances spend 47 % on page faults**, which are dear on these hosts, 19 % on the network, and 15 % computing.

### Why the last ones were last

| who | why | the evidence |
| --- | --- | --- |
| The slowest small reads | **A slower machine.** A file has two to eight blocks, and one starved gateway among them sets its time | 30 of the 40 slowest met a gateway or an agent of which over 15 % was withheld in that second. The 3,019 reads that met none have a p99 of 80, and the other 932 of 134. 22 of the 40 ended at the same two gateways |
| 12 of those 40 | **The remedy for it.** A gateway that finds itself slow leaves, 2 to 3 s after it was first starved. Fresh files then came from the bucket, after up to 52 ms of looking for their holders | They fall in the two seconds in which gateways left. One departure moved 3, 5, 3 and 12 of the 40 shards, where a gateway has under two. Four of the 24 left, and none came back |
| Small reads on calm machines | **Waiting for the platform.** Nearly two thirds of all blocks that gateways sent waited for instances to wake | Waking takes 19 ms at the median and 39 at p99. A file that is read within 0.7 s of its upload takes 21 ms, and any other 40. A block then spends 12 ms on its socket, and 50 at p90, where the link needs 3 |
| Medium reads | **More work, and waiting for others** who have more | 7 of the 12 slowest waited mostly for their own link. The other 5 waited for a relay: of 7 machines on one file of 503 MB, half had finished after 0.4 s and the last after 0.6 |
| Large reads | **More work** | Their own link takes three fifths of the time |
| Uploads | **Waiting for the bucket**, once for each ten parts and once more for Complete | A part takes 127 ms, of which its link needs 3. Only [early parts](early-parts.md) let this client have more than ten under way |

## In real time, at f7dd1c64

Slow motion makes one thread 16 times as quick. Without it, 32 cores hold a twenty-fourth of the peak: one gateway of 8 cores and 25 Gbit/s, 20 agents, and 208 instances. At a twelfth, the lab's other cores were full for 85 % of the time, and small reads took 560 ms at the median, so that run measured the lab.
**Even this one is not clean.** The hypervisor withheld 14 % of the cores, and the lab's were full for 5 % of the time, which all five of the slowest small reads met. All of a file's blocks also cross one link here, so larger reads are not comparable with the above.

    make peak SLOW=1 PEAK='--reads 0 --no-bucket --slowest 4 --warmup 2s --duration 45s --share 0.0417 --gateways 1 --seed 771'

| ms | 10 to 64 MB: typical | slowest | machines | to 512 MB: typical | slowest | machines |
| --- | --- | --- | --- | --- | --- | --- |
| **a read**, of so many | 425 | | | 119 | | |
| lookup and plan | **16** | 103 | 31, 38, 42 | | | |
| waking instances | 13 | 21 | 13, 21, 22 | 44 | 11 | 25, 34, 46 |
| transfer from them | 3 | 81 | 5, 18, 23 | 33 | 1 | 14, 30, 44 |
| a turn at the gateway's link or memory | 2 | 9 | 3, 5, 5 | 76 | 23 | 54, 109, 149 |
| from its socket to the agent | **26** | **171** | 28, 51, 61 | **106** | 130 | 87, 163, 276 |
| spilled to the bucket | 0 | 84 | 11, 26, 28 | **111** | 175 | 85, 189, 266 |
| a relay from another agent | **24** | 72 | 28, 43, 65 | 81 | **947** | 195, 337, 603 |
| from the agent to the client | 5 | 54 | 7, 16, 19 | | | |
| the last byte | 90 | 601 | 135, 168, 178 | 457 | 1,329 | 528, 685, 994 |
| the limit, as above | 28 | 39 | | 57 | 140 | |
| **an upload**: Create, parts, Complete | 40, 195, 115 | 337, 669, 281 | 411, 709, 913 | 21, 503, 152 | 166, 3,390, 266 | 658, 1,635, 1,874 |

The gateway computed on 1.2 cores and was in the kernel on 2.4, and its threads were ready with no core for 1.6 more. Its link was 39 % full outwards, and dropped 2,963 packets. All instances took 0.4 and 1.9 cores, and the leader 0.3 and 0.2.
With TLS and 8 % withheld, the same seed had small p50s of 71 to 91 and p99s of 407 to 550, and the gateway took 3.2 core-seconds a GB against 2.8.

So the steps that slow motion hides are the ones that need a core at once: the plan, the socket and the relay take 66 ms here, and 14 above. How much of that is this host is not known.
