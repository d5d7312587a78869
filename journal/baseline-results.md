# What `45033b0` and its forerunners measured

These are the figures that later work is compared with. All ran on the stand-ins, and waits are in ms.

## The baseline, `45033b0`

These ran on 32 cores of an AMD EPYC that did nothing else, with `PRODUCT` naming that commit's checkout. [The journal](ages-crowds-and-writes.md#the-baseline) has the commands, and every run.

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
[this recipe](../docs/testing/benchmarks.md#on-separate-machines). The column for DNS is a run of `2c9d983`, in which only instances were killed.

![The p99 of reads at the whole peak: through agents, through DNS, and from the bare bucket](images/whole-peak.svg)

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
- **The runs are too short to fill memory.** In [the simulated day](scaling-measurements.md#a-whole-day) 84 % of all bytes come from memory, and 70 to 88 % in the hours around a peak, because the tails of large objects were then left to the bucket. [They no longer are](bugs/hot-tail-stays-in-the-bucket.md), which adds about $8 to the peak's hour.
- A gateway whose machine falls silent takes a second to notice, and was not tried at this size.
