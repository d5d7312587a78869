Record

# What `45033b0` and its forerunners measured

These are the figures that later work is compared with. All ran on the stand-ins, and waits are in ms.

## The baseline, `45033b0`

These ran on 32 cores of an AMD EPYC that did nothing else, with `PRODUCT` naming that commit's checkout. [The journal](../ages-crowds-and-writes.md#the-baseline) has the commands, and every run.

### A fifth of the peak, with half of the files old

`make peak`, in **slow motion**, 4 times. Each cell has the seeds 102, 103 and 104, in which the hypervisor withheld 0.7, 0 and 0 % of the cores. Seed 101 is left out, with 32 %.
A seed has about 285 small reads in each cell, 75 medium ones and 3 to 11 large ones, and the seeds are not pooled. The disk made 180 to 810 PUTs late in each. The bucket's runs shared the machine,
so its small p99s are about a tenth too long. No operation failed.

| p99 | the bare bucket | Mayfly | floor | gain | goal |
| --- | --- | --- | --- | --- | --- |
| 10 to 64 MB, one stream | 790, 701, 747 | 151, 132, 276 | 21, 26, 22 | 5.2, 5.3, 2.7 | 10 |
| ten ranges | 162, 158, 163 | 146, 109, 351 | 21, 20, 21 | 1.1, 1.5, 0.46 | 2 |
| AWS CLI | 265, 276, 294 | 134, 118, 427 | 20, 19, 20 | 2.0, 2.3, 0.69 | 3.5 |
| to 512 MB, one stream | 5,668, 5,735, 5,200 | 537, 1,020, 763 | 170, 175, 160 | 10.6, 5.6, 6.8 | 12 |
| ten ranges | 634, 648, 588 | 527, 513, 455 | 164, 205, 162 | 1.2, 1.3, 1.3 | 2 |
| AWS CLI | 1,006, 1,083, 940 | 344, 525, 445 | 168, 173, 160 | 2.9, 2.1, 2.1 | 3 |
| to 2 GB, one stream | 16,138, 15,915, 17,503 | 813, 1,831, 2,797 | 459, 530, 671 | 19.9, 8.7, 6.3 | 15 |
| ten ranges | 975, 1,685, 2,149 | 460, 1,074, 2,031 | 303, 605, 615 | 2.1, 1.6, 1.06 | 2 |
| AWS CLI | 2,612, 2,757, 3,000 | 746, 900, 1,500 | 501, 484, 678 | 3.5, 3.1, 2.0 | 3 |

| | Mayfly | goal |
| --- | --- | --- |
| an upload of 10 to 64 MB, as a ratio to the bucket's median | 1.9, 2.0, 1.9 | 1.1 |
| its hand-off, likewise | 1.2, 1.3, 1.2 | |
| GB of old files read; GB that the bucket sent, recovery included | 10.2, 12.0, 10.4; 1.7, 2.0, 1.5 | |
| dollars an hour at the whole peak | 133, 131, 134 | 85 |
| of which the bucket's requests | 61, 58, 61 | 32 |
| core-seconds for each GB | 6.8, 6.5, 6.4 | 4 |

Those bills scale PUTs by all bytes moved. The report now scales them by the bytes written, which would make them about $1 to $5 lower.

### Crowds

One run of `make crowd`, slowed 32 times, with at most 0.1 % withheld. The links allow 32 ms, and the goal is 150. Without retries the bare bucket refused 382 of the 400 readers, and served the rest in 191.

| readers of 100 MB | p50/p99 | copies sent by instances | by the bucket |
| --- | --- | --- | --- |
| 400 machines, a fresh file | 677/773 | 11 | 3 |
| an old one | 661/808 | 10 | 2 |
| a fresh linked one | 2,233/2,346 | 3 | 450 |
| an old linked one | 1,183/1,272 | 10 | 0 |
| eight tasks on one machine, whose link took in 8 copies | 289/444 | 1.3 | 0 |

### Writes

One run of `make bench BENCH=writes`, through agents, with nothing withheld. A crowd's cluster was idling on the same machine.

| p50/p99 | the bare bucket | Mayfly | ratio | goal | dollars a million: the bucket, Mayfly |
| --- | --- | --- | --- | --- | --- |
| a PUT of 1 kB | 57/83 | 160/227 | 2.8/2.7 | 1.35 | 5, 13 |
| a delete | 53/82 | 156/183 | 3.0/2.2 | 1.35 | 0, 14 |
| a PUT of 12 kB | 61/83 | 269/322 | 4.4/3.9 | 1.45 | 6, 19 |
| of 100 kB | 58/84 | 272/337 | 4.7/4.0 | 1.45 | 5, 19 |
| of 1 MB | 69/94 | 288/343 | 4.2/3.6 | 1.45 | 5, 19 |
| of 10 MB | 165/197 | 362/448 | 2.2/2.3 | 0.85 | 7, 35 |
| 10 to 64 MB by the AWS CLI | 286/318 | 558/667 | 2.0/2.1 | 1.05 | 32, 108 |
| 512 MB to 2 GB | 2,011/3,101 | 3,163/4,722 | 1.6/1.5 | 1 | 693, 3,441 |
| htslib's parts | 665/1,503 | 1,304/2,616 | 2.0/1.7 | 0.95 | 45, 195 |
| a linked PUT of 1 kB | 56/82 | 291/371 | 5.2/4.5 | 2 | 5, 19 |
| of 10 MB | 164/192 | 372/438 | 2.3/2.3 | 1.35 | 6, 24 |
| a linked upload by the CLI | 284/314 | 962/1,253 | 3.4/4.0 | 1.2 | 34, 116 |
| the hand-off, to one stream | 733/2,200 | 675/2,968 | 0.92/1.35 | 0.5 | 28, 122 |
| to the CLI | 582/1,677 | 601/2,790 | 1.03/1.7 | | 29, 127 |
| a task, at 100 a second | 1,801/1,994 | 2,689/2,957 | 1.5/1.5 | 0.8 | 73, 36 |

### Neighbours

One run of `make bench BENCH=neighbours`, beside the same idle cluster. The goal is a p99 of at most 3 times the calm one, or 25 ms more.

| the quiet user's p99 | calm | in a flood of GETs | of PUTs |
| --- | --- | --- | --- |
| a HEAD | 9 | 260 | 58 |
| a read of 1 MB | 41 | 971 | 178 |
| a read of 10 MB | 51 | 2,841 | 343 |
| a write of 1 MB | 488 | 951 | 1,085 |
| a write of 10 MB | 370 | 930 | 1,772 |

None of its hot data stayed in memory when another user wrote twice what the fleet holds, or scanned that much twice. All of it stayed through one scan of its own. The goal is 90 %.

## The whole peak

This is the only run on separate machines. It is older than `45033b0`, and every file in it was fresh. Its figures are in **slow motion**, 16 times, which flatters serial work and the disk. Ninety-six machines carried 24 GB/s of reads and 6 GB/s of writes for 15 s.
There were 24 gateways of 25 Gbit/s and 8 cores, with no cache, and 5,000 instances. **In this run 400 instances and one gateway were killed.** It is one run of `7d0b951`, made by
[this recipe](../../docs/testing/benchmarks.md#on-separate-machines). The column for DNS is a run of `2c9d983`, in which only instances were killed.

![The p99 of reads at the whole peak: through agents, through DNS, and from the bare bucket](../images/whole-peak.svg)

| p50/p99 | reads | the bare bucket | through agents | gain | goal | through DNS |
| --- | --- | --- | --- | --- | --- | --- |
| 10 to 64 MB, one stream | 1,049 | 318/753 | 47/88 | 8.6 | 7 | 65/398 |
| ten ranges | 1,053 | 102/147 | 44/98 | **1.49** | 1.5 | 59/**480** |
| AWS CLI | 1,053 | 213/250 | 49/88 | 2.8 | 2.5 | 64/**396** |
| to 512 MB, one stream | 290 | 2,023/5,478 | 137/652 | 8.4 | 7 | 345/1,956 |
| ten ranges | 284 | 276/624 | 111/412 | 1.52 | 1.5 | 284/**933** |
| AWS CLI | 288 | 461/992 | 114/293 | 3.4 | 2.5 | 298/**1,251** |
| to 2 GB, one stream | 27 | 11,360/20,254 | 1,016/2,095 | 9.7 | 7 | 1,967/4,345 |
| ten ranges | 26 | 1,208/2,094 | 739/1,240 | 1.7 | 1.5 | 1,162/1,731 |
| AWS CLI | 25 | 1,941/3,336 | 586/1,158 | 2.9 | 2.5 | 1,107/2,945 |
| uploads of 10 to 64 MB | | 267/317 | 280/340 | | | **317/846** |
| to 512 MB | | 529/1,048 | 514/976 | | | **771/2,547** |
| to 2 GB | | 2,630/3,336 | 2,399/3,020 | | | **2,946/5,737** |

**Bold misses its goal.** DNS should only be no worse than the bucket. Uploads may take 1.1 times the bucket's median and 1.5 times its p99.
No read failed, and 99.9 % of the bytes came from memory. Three uploads got 503 for a part that the dying gateway had, and this load never retries. The bill was $95 an hour: $27 for instances, $17.5 for calls, $30 for the bucket's requests, and $21 for gateways and the rest.

What is missed, or not shown:

- **One small read in 300 takes about 250 ms**, which looks like TCP's timeout after a lost packet. Nine of the ten were in ten ranges, and two more would have made that row's p99 worse than the bucket's.
- **After the gateway's death, the slowest read should take at most 3 times the calm p99.** For files under 16 MB it took 3.9 times: 248 ms against 63. That was one of those reads, and they are as frequent before the death as after it.
- **This was the sixth run of the whole peak, and all had one seed.** [The other five](the-full-peak.md) were of earlier commits. Through agents they met 7, 5, 8 and 5 of the nine goals for reads, and two of them led to fixes.
- **The runs are too short to fill memory.** In [the simulated day](scaling-measurements.md#a-whole-day) 84 % of all bytes come from memory, and 70 to 88 % in the hours around a peak, because the tails of large objects were then left to the bucket. [They no longer are](../bugs/hot-tail-stays-in-the-bucket.md), which adds about $8 to the peak's hour.
- A gateway whose machine falls silent takes a second to notice, and was not tried at this size.

## The new design, before it was tuned (72d26606)

### A fifth of the peak

`make peak PEAK='--reads 0 --seed 301 --scratch /dev/shm'`, three times at `8a6e8b3f`, on 32 cores, of which the hypervisor withheld 1.0, 2.4 and 0.3 %. It is in **slow motion**, 4 times, through agents, with no cache, a storm, and half of the files old.
A run has 260 small reads in each cell, 78 medium ones and 8 large ones. No operation failed. Instances sent 51 GB, and the bucket 2.4. **Medium and large reads were quicker [in an earlier build](../the-tail-at-the-peak.md).**

| p99 | the bare bucket | Mayfly | gain in the median run | goal |
| --- | --- | --- | --- | --- |
| 10 to 64 MB, one stream | 770 | 131, 142, 144 | 5.4 | 10 |
| ten ranges | 147 | 95, 95, 85 | 1.6 | 2 |
| AWS CLI | 249 | 123, 116, 112 | 2.2 | 3.5 |
| to 512 MB, one stream | 5,484 | 864, 1,093, 751 | 6.4 | 12 |
| ten ranges | 623 | 889, 731, 749 | **0.83** | 2 |
| AWS CLI | 989 | 742, 875, 728 | 1.3 | 3 |
| to 2 GB, one stream | 19,660 | 1,902, 1,961, 1,856 | 10 | 15 |
| ten ranges | 2,030 | 1,607, 1,661, 1,470 | 1.3 | 2 |
| AWS CLI | 3,205 | 1,530, 1,658, 1,432 | 2.1 | 3 |

| | Mayfly | goal |
| --- | --- | --- |
| an upload of 10 to 64 MB, as a ratio to the bucket's median | 1.12, 1.12, 1.10 | 1.1 |
| and to its p99 | 1.30, 1.41, 1.39 | 1.5 |
| its hand-off, at the median | 0.66, 0.67, 0.66 | |
| dollars an hour at the whole peak | 114, 113, 113 | 85 |
| of which the bucket's requests | 47, 47, 47 | 32 |
| core-seconds for each GB | 6.9, 6.8, 6.6 | 4 |

The bills scale up the log's requests, which stop growing before the whole peak, and so are up to $14 too high.

**Without agents, six of the nine cells were slower than the bucket's**, in [one run](../relays.md).

### Crowds

Single runs of `make crowd`. The goal is 150, and the bare bucket's p99 for 400 machines is 862. *First* is the first read of agents that have just started. [The journal](../relays.md) has the method, and worse runs of earlier builds.

| p99 of readers of 100 MB | first | a fresh file | an old one | fresh and linked | old and linked |
| --- | --- | --- | --- | --- | --- |
| 400 machines, slowed 64 times | **477** | 140 | not run | not run | not run |
| 60 machines | 84 | 86 | 84 | **731** | 134 |

### Zones

A fifth of the peak for 12 s, slowed four times, through six gateways with caches, with every file read within 5 s. These are single runs, so each p99 rests on about 170 small reads or 50 medium ones,
and the host was nearly full. [The journal](../zones.md) has the command, and the ways to fill a zone that lost.

| | one zone | three zones | goal |
| --- | --- | --- | --- |
| bytes that cross a border | | 0.02 % | 1 % |
| small reads' p99: one stream, ten ranges, the CLI | 198, 165, 167 | 222, 147, 174 | 1.25 times one zone's |
| medium reads' p99 | 1,112, 530, 889 | 1,054, **994**, **1,247** | the same |
| dollars an hour at the whole peak, overstated by $14 or more for the log's PUTs | 86 | **128** | 100 |

With the leader's zone cut off, no read failed in the others. Their slowest small read took 1.7 s, and 3 s later 0.2 s. Five uploads failed, probably for a reason that has since been mended: at a fortieth of the peak, nothing fails now, whether the zone is cut off or killed. No run has had a full fleet, or files 5 to 30 s old.

### Control traffic

`mayfly-lab control --ramp 10s --idle 4s --load 4s`, once, slowed four times on 32 cores: 72 gateways in three zones, 20,000 instances and 5,000 agents. Instances and agents run many to a process, and objects have 20 KiB. Nothing failed.

| | share of the gateways' cores | a gateway's descriptors | the members' cores | waits, p50/p99 ms |
| --- | --- | --- | --- | --- |
| no agents | 0.9 % | 1,458 | 3.1 | |
| all agents start within 10 s | 3.9 % | 3,123 | 3.4 | 54/56 to the first answer |
| idle | 3.1 % | 3,123 | 3.3 | |
| 2,900 PUTs and 11,600 GETs a second | 9.1 % | 3,608 | 4.3 to 8.3 | **777/3,340** and **236/972** |

### Direct and witnessed writes

Each cell is the median of three runs' medians, and the worst run's in brackets, in ms. They are of `bin/mayfly bench writes --ways gateways --rows ROWS --scratch /dev/shm`, for 4 to 7 s a row, with `--up=--witnessed` for [that way](../../docs/architecture.md#a-write).
Each cluster had 4 to 12 cores of a quiet machine. No request failed.

| | bare bucket | direct | direct p99, worst run | direct ÷ bucket (goal) | direct, through an agent | witnessed |
| --- | --- | --- | --- | --- | --- | --- |
| a Nextflow-like task | 1,799 | 1,127 (1,140) | 1,227 | 0.63 (0.8) | | |
| a hand-off that is read in one stream | 734 | 331 (346) | 1,617 | 0.45 (0.5) | | |
| a PUT of 1 kB | 58 | 82 (83) | 114 | **1.41** (1.35) | | |
| a delete | 58 | 77 (77) | 96 | 1.33 (1.35) | | |
| a PUT of 12 kB | 59 | 85 (86) | 115 | **1.46** (1.45) | 83 (83) | 175 (179) |
| a PUT of 1 MB | 69 | 89 (91) | 106 | 1.29 (1.45) | | |
| a PUT of 10 MB | 167 | 129 (130) | 159 | 0.77 (0.85) | 138 (139) | 213 (214) |
| 10 to 64 MB by the AWS CLI | 276 | 315 (315) | 391 | **1.14** (1.05) | 339 (341) | 590 (592) |
| the same in htslib's parts | 684 | 690 (705) | 1,495 | **1.01** (0.95) | | |

Bold misses its goal, as does the hand-off's p99. Except for the direct PUTs of 1 and 12 kB through gateways, these runs had [a shortcut that has been taken back](../staged-writes.md#what-else-a-write-waits-for).
So add about 3 ms to each direct commit, which puts a delete over its goal too.

### The catalog

One run each of `mayfly-lab full-catalog --lookups 1000 --commits 200 --rounds 3 --duration 4s`, with the flags below. The whole cluster and its load shared four cores of a busy machine,
and those set the rates. [The journal](../checkpoints-of-tables.md#figures) has the other runs.

| | one member: `--objects 100000000 --parts 1 --up=--lone-member` | three, with small files: `--objects 19000000 --mix` |
| --- | --- | --- |
| a member's disk | 6.8 GB | 4.8 GB |
| a member's memory, at most | 1.7 GB | 1.6 GB |
| p99 of HEAD, PUT and LIST, over a nearly empty catalog's | 1.0, 1.0 and 1.0 times | 1.0, 1.0 and 0.8 |
| lookups, listings of 100 keys, or commits a second, without gateways | 45,000, 3,500 or 13,700 | 44,000, 3,600 or 7,200 |
| the first answer after every member's disk is lost; the same just after those commits | 6.4 s; 10.1 | 7.3 s; 11.4 |
| from then until the records are downloaded, and HEAD's p99 meanwhile | 9.8 s, 0.3 s | 8.8 s, 0.4 s |
| a checkpoint of 39,000 new objects | | 1.3 s and 3.3 MB |
