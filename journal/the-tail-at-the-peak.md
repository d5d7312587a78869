Stands

# Where the tail at the peak comes from

Waits are p99s in ms, for one stream, ten ranges and the CLI. **Every row is one run**, and like runs differ by about 15 %. No operation failed in any.
For seed 301 the goals come to 77, 73, 71 for small reads, 457, 311, 330 for medium ones, and 1,310, 1,015, 1,068 for large ones.

## The problem

All nine goals were missed, and [medium and large reads had become slower](#small-reads-gained-and-larger-ones-lost) over 120 commits. There were six suspects, and no evidence.

## How it was found

Agents and gateways logged every block, and each read's wait was divided among its causes. `make peak PEAK='--slowest 5'` now does that.
A seed's tail is two or three bursts. Seed 301's worst has six readers of 1.2 GB, six of 369 MB and six more of about 450 MB within a second. A shorter `--duration` draws other files, so it cannot be compared.

First the suspects were switched off, at 72d26606, with `--reads 0 --seed 301 --scratch /dev/shm`, slowed four times on 32 cores of an AMD EPYC.

| | withheld, % | small | medium | large | drops |
| --- | --- | --- | --- | --- | --- |
| as it was | 1.2 | 152, 116, 137 | 1,005, 1,013, 756 | 1,899, 1,570, 1,515 | 229 |
| no bounds on receive windows | 0.1 | 118, 98, 114 | 753, 661, 743 | 1,822, 1,519, 1,478 | 2,130 |
| no yielding, and one lane, at the cores | 1.1 | 197, 187, 199 | 750, 629, 758 | 1,638, 1,435, 1,294 | 212 |
| chunks dealt evenly, not by batch | 0.1 | 114, 88, 110 | 825, 748, 759 | 1,841, 1,591, 1,533 | 294 |
| one slack for an object, and blocks in order | 0.1 | 127, 110, 116 | 670, 673, 879 | 1,762, 1,557, 1,549 | 42 |
| the same, with Reno for BBR | 0.5 | 152, 129, 151 | 638, 724, 950 | 1,931, 1,749, 1,681 | 46 |
| the same, and the pipelines' machines under `nice` | 0.2 | 197, 117, 161 | 863, 930, 971 | 1,875, 1,670, 1,576 | 91 |

None was the cause. But the traces put half of each slow read at the gateways' outgoing links, in moments when those carried a third of their rate to readers.

**The young generation's batches took the rest.** A batch had 0.8 s of writes, with parity, and left within 0.275 s. That is four times the rate of writes, and a large upload doubles that rate just before its readers come.
Chunks must leave within 2 s, so they pass every download over 90 MB. And a download needs all gateways, so it goes at the pace of the fullest.

## What was changed

These runs had `--seed 347 --warmup 1s --duration 5s` and a cool-down of 0.5 s, slowed 16 times on nine cores of a busy Xeon. That seed was picked for its bursts. With 50 medium reads, the table gives their mean and p90.

| change | without it | with it | |
| --- | --- | --- | --- |
| **A batch leaves over as long as it took to gather**, 0.7 s each | 146/366 | 125/227 | No old files. Calls for a GB went from 320 to 330, and GB-seconds from 7.8 to 8.7. |
| A block that is read only for its hashes takes no turn at the link | 126/248 | 125/227 | No old files. Within the noise, but the link did stand idle for those turns. |
| All ways of reading an object have its slack, and a download's blocks come in order | 160/380 | 155/428 | Measured only together, and before the first. In the table above, the mean went from 162 or more to 151, and drops fell to a fifth. |

The CLI's ranges of any file had the slack of 256 MB, so a read of 2 GB passed most medium ones. One stream had a quarter more than ranges, which pulled apart readers who could have shared blocks.
Blocks that were read side by side all ended together, and the link then idled while instances woke for the next window.

The next runs are of seed 301 on the EPYC again, cut to its seconds 6.5 to 18.8. Those have its worst bursts, so **the p99s are harsher than a whole run's**. They also have [the home's keeping of pieces](instances-bill.md) and [the agents' paced sending](relays.md).

| | withheld, % | small | medium | large |
| --- | --- | --- | --- | --- |
| the changes above | 0.1 | 128, 92, 118 | 445, 306, 641 | 1,245, 1,041, 1,059 |
| **and [one copy from the home](relays.md)** | 0.2 | 145, 109, 119 | 418, 330, 573 | 1,106, 891, 900 |
| that, with `--cache 7GB` | 0.1 | 113, 86, 99 | 445, 327, 410 | 954, 750, 738 |
| with short steps, and due times at the cores | 0.8 | 149, 145, 149 | 499, 432, 663 | 1,320, 1,108, 1,079 |
| with three threads for each agent and client | 3.6 | 123, 94, 108 | 611, 559, 772 | 1,481, 1,145, 1,173 |
| with both, Reno, and other shares of the links | 1.0 | 95, 86, 95 | 499, 389, 647 | 1,319, 1,128, 1,053 |

Three more changes followed. Ranges may be read ahead beside a download that has half of the agent's table. Of two like downloads, the earlier has the agent's link. **Those two were measured only together**, and show no gain beyond the noise.
And slack grows with a download's size, and no longer with its logarithm, under which uploads passed every read over 256 MB. Reads without agents keep their rule.

| | host full, % of the time | small | medium | large |
| --- | --- | --- | --- | --- |
| the first two, and **all of seed 301** | 8.3 | 119, 107, 125 | 511, 355, 500 | 1,184, 939, 919 |
| all three, which is what ships; the cut run | 11.2 | 133, 74, 114 | 399, 300, 404 | 1,200, 772, 796 |
| the first two; the cut run, **slowed eight times** | 0 | 73, 53, 64 | 238, 258, 307 | 1,037, 785, 855 |

At most 0.3 % was withheld. All the tuning was on seed 301, so other seeds must confirm it. These scripts' p99 can lie one rank above the report's.

## What is left

Slowed four times, the large goals are met, and the small ones and the CLI's medium one are not. Slowed eight times, all nine figures are within the whole run's goals. That also flatters serial work more, and gateways took a tenth less processor time.
With caches, the only run was slowed four times, and missed the small goals. In the whole run the bucket sent 4.2 GB, where it had sent 2.3, which was not traced.

**Small reads now measure the host.** In the whole run, all of the slowest 1 % met a moment in which the 22 cores that pipelines, instances and the catalog share were full.
Their time goes to lookups, wake-ups and the client alike. Real machines would not share those cores, and the report now says when this happens. An agent's profile in a burst is mostly copies and the relays' cipher.
On the Xeon, which had cores to spare, the short run had 61, 45, 61. With old files and the death of one gateway of five, it had 92, 92, 105, partly because the dead one's young stripes come from the bucket.

## What lost

| option | why it was tried | result |
| --- | --- | --- |
| Steps of 512 KiB at the gateway's link, with as little unsent in the socket, and each write's due time at the cores | A socket holds 4 MB, so bytes leave long after their turn. | A small block's sending took 21 ms at p90, against 23. Gateways took 8 % more processor time. |
| Reno between nodes | BBR remembers the rate of a connection's last, paced block. | No gain, and more drops. [A later test](#bursts-again-and-again) found a small gain. |
| Receive buffers of 3 MB for small blocks | A window of 700 kB behind a queue of 2 ms is 350 MB/s. | No clear gain. One later block stalled for 200 ms, probably because the buffer shrank under an open window. |
| 95 % of the agent's link, less while a small block comes, and 90 % of the gateway's | Shorter queues for small reads. | Small p99s of 56, 53, 58 against 61, 45, 61, and three times the drops. |

A wrong guess: that a file's parts pile up on one gateway. The agent's ring deals them evenly, and each stays where it arrived.

## Old files are not the cause

In seed 401, medium reads of old files had p99s of up to 438 ms, and fresh ones of 160 to 227. **The guess that instances were to blame was wrong.** That seed's worst burst happens to be old: eight readers of 414 MB, and 90 ms later ten of 311 MB.
In seed 402 the means were 122 ms for fresh files and 129 for old ones. Wake-ups were a small part of nearly all the slowest reads. Two things set the tail:

- **Machines that read two files at once.** Those two files take 257 ms of one link, after a start of about 35. The bursts below come within a fifth of that.
- **The host, when slowed four times.** That burst's 6.4 GB need about 25 core-seconds, or 290 ms of all the shared cores (arithmetic).

These are whole runs on the EPYC, slowed four times, with `--slowest`. The host was full for 5 to 8 % of each, and nearly all the slowest reads met that.

| seed | | withheld, % | small | medium | large | dollars |
| --- | --- | --- | --- | --- | --- | --- |
| 401 | `38f739c0` | 1.1 | 133, 91, 96 | 471, 375, 417 | 786, 705, 628 | 91 |
| 401 | Reno on every link | 0.9 | 120, 96, 100 | 446, 392, 481 | 1,157, 1,086, 659 | 91 |
| 402 | `38f739c0` | 0.1 | 124, 75, 113 | 407, 406, 370 | 846, 1,043, 865 | 90 |
| 402 | Reno, homes that send up to 96 MiB themselves, huge pages for the table, and no packet filter on the lab's bridge | 0 | 103, 85, 95 | 356, 451, 353 | 824, 811, 723 | 89 |

**The bucket's 4 GB are the storm's repairs.** In these runs the gateways fetched nothing from it. Instances filled 1,200 to 1,400 chunks, and a parity chunk reads its whole stripe. It was 2.3 GB before [repairs began to wait for fills](instances-bill.md#what-gained).

## Bursts, again and again

A seed has too few bursts to rank small changes. So the plan was changed: beside the usual uploads and small reads, every 650 ms two or three files of 311 to 470 MB got 11 to 18 readers, and two small files 11 to 19. Those files came from instances.
The branch `tail-trials` has that plan and every variant. **Each row is one run**, and no operation failed. *Worst tenth* is the mean of the slowest tenth of small reads.

| eight bursts on the EPYC, slowed 8 times | small | worst tenth | medium | its mean | agents' core-s a GB | drops |
| --- | --- | --- | --- | --- | --- | --- |
| BBR, this kernel's default | 107, 105, 104 | 83 | 363, 351, 330 | 243 | 2.8 | 0 |
| **Reno** | 81, 70, 80 | 70 | 371, 333, 344 | 242 | 2.9 | 19 |
| Reno, and a home refers nobody while it has under 128 MiB to send | 71, 66, 70 | 67 | 428, 381, 418 | 253 | 2.5 | 23 |
| Reno, and an agent with a more urgent download or a full link is no source | 99, 80, 99 | 79 | 386, 319, 334 | 231 | 2.8 | 29 |

| four bursts on nine cores of a busy Xeon, slowed 16 times | small | worst tenth | medium | its mean | drops |
| --- | --- | --- | --- | --- | --- |
| BBR | 64, 66, 65 | 60 | 326, 324, 322 | 216 | 0 |
| **Reno**, as in all further rows | 63, 61, 65 | 58 | 334, 297, 314 | 217 | 4 |
| **agents do not pace what they send** | 67, 63, 70 | 57 | 335, 319, 310 | 218 | 25 |
| no earlier download first, no quarter for read-ahead, and turns for hash-only reads | 63, 57, 68 | 62 | 318, 296, 325 | 215 | 26 |
| 96 % of the agent's incoming link | 59, 57, 80 | 60 | 328, 283, 295 | 209 | 253 |
| 1.6 ms of bytes in flight, not 2.5 | 64, 61, 64 | 61 | 321, 321, 311 | 215 | 0 |
| a first window of 192 MiB, and huge pages | 54, 62, 65 | 56 | 347, 291, 347 | 217 | 11 |
| **what ships**, on a host that was full for 39 % of the time, against 12 % at most above | 80, 60, 75 | 64 | 333, 309, 316 | 214 | 52 |

**78bb493f sent blocks to agents without BBR, and was taken back.** The gain is clear in one pair of runs and within the noise in the other. That BBR's remembered rate is the cause is a guess. Where CUBIC is the default, nothing changes.
The rows had Reno on every link. But in one short pair without agents, medium reads had a mean of 218 ms with it and 167 without, so the other links keep the system's choice. The branch `tail-reno-everywhere` has the wider change. **The narrower one has only the last row, which shows no gain.**

**Deleted:** the paced sending, and the earlier download first. Two changes stay with no gain shown, on their arguments: a read that sends nothing should not book the link, and the quarter is for a pair of downloads that these bursts hardly have.

**A fault that the traces showed.** The CLI's read-ahead stayed in the table for 1.5 s after its client had finished. It halved the window of that file's next reader on the machine, so the last block of 56 MB was asked for 44 to 64 ms late.
It now leaves when it has asked for everything. Both tables have that fix. Runs without it had one-stream p99s of 63 to 109, which hid any effect of receive buffers of 2 MiB, or of one copy from the home for small blocks too. The latter made chains of five agents.

## The first run on a machine

It was always the worst, whether or not it had played the bare bucket. A virtual machine gets each page from its hypervisor at first use, and the peak's memory grows by 100 GB.
The peak now touches that much first, which took 32 s on a fresh machine and 10 s later. Its first run then had a small p99 of 152, where one had 733.

## Earlier runs

### Small reads

All three ways of reading shared each run's p99, which suggested one bad moment. The peak's report now sets each second's small reads beside the host's state.
In three runs of seed 212 at 495a86b, most seconds had medians of 35 to 50 ms, and a slowest read of 50 to 90. The tail came from seconds 6 to 8 and 15. In the first of those, 3 to 4 GB of larger reads are under way.
Medians then reached 119, once 111 with the host only half busy. So small reads queued behind large ones. At 3.2 core-seconds a GB, a gateway's cores fill before its link does.

- **The bucket's disk matters.** The two runs with the bucket on disk had about 500 late PUTs, and p99s of 203 to 327. The one with `--scratch /dev/shm` had none, and 134 to 148.
- **A wrong guess:** that the host ran out of memory late in a run. The kernel reclaimed nothing in any of the three.
- One run on a shared machine was void: other work filled the cores, and p99s were 2 to 9 s.

### Small reads gained, and larger ones lost

Seed 301, with fdd05c3 and 8a6e8b3f in turn. [The results](runs/results-of-earlier-builds.md#a-fifth-of-the-peak) have the method and the later build. These are the earlier one's p99s in ms. Its first run was the machine's first, and first runs have been the worst before.

| fdd05c3 | withheld | small | medium | large | dollars |
| --- | --- | --- | --- | --- | --- |
| run 1 | 1.2 % | 733, 1,075, 1,364 | 1,785, 1,532, 1,838 | 2,697, 2,310, 2,245 | 126 |
| run 2 | 0.7 % | 179, 160, 198 | 573, 399, 622 | 1,100, 939, 1,092 | 118 |
| run 3 | 0.2 % | 140, 105, 144 | 481, 388, 620 | 1,090, 766, 1,084 | 118 |

Against runs 2 and 3, medium and large p99s were then 1.2 to 2.3 times as long, while their medians are about level. Dropped packets fell from over 3,000 to under 300.

### Variants of 8a6e8b3f

One run each of seed 301 for 12 s. The first and last were disturbed, probably by untouched memory.

| | withheld | small | medium | large | dollars |
| --- | --- | --- | --- | --- | --- |
| `--cache 7GB` | 3.2 % | 306, 294, 322 | 1,025, 768, 763 | 1,343, 1,020, 1,192 | 106 |
| `--way-in dns` | 0 | 558, 388, 466 | 3,968, 1,819, 3,058 | 8,808, 3,167, 4,370 | 122 |
| `--fault gateway-death` | 0 | 137, 116, 140 | 587, 444, 421 | 1,228, 979, 647 | 114 |
| three zones with caches, one cut off | 4.1 % | 553, 123, 681 | 679, 652, 682 | 1,200, 1,010, 656 | 131 |

### A fifth of the peak

`make peak PEAK='--reads 0 --seed 211'`, with `45033b0` and `7cdde0c` in turn, three times each, on 32 cores. It is in **slow motion**, 4 times, through agents, with no cache, a storm, and half of the files old.
A run has 250 small reads in each cell, 65 medium ones and 7 to 10 large ones. **The hypervisor withheld much of the cores, and unequally**, so only the last run of each build is near calm. No operation failed.

| p99 | the bare bucket | `45033b0` | `7cdde0c` | gain in the last run | goal |
| --- | --- | --- | --- | --- | --- |
| withheld, % | | 19, 19, 2.3 | 13, 10, 0.1 | | |
| 10 to 64 MB, one stream | 754 | 1,256, 412, 323 | 468, 294, 337 | 2.2 | 10 |
| ten ranges | 149 | 1,201, 418, 353 | 416, 259, 308 | 0.48 | 2 |
| AWS CLI | 250 | 1,215, 392, 344 | 376, 290, 281 | 0.89 | 3.5 |
| to 512 MB, one stream | 5,634 | 4,031, 2,577, 1,596 | 1,855, 1,262, 768 | 7.3 | 12 |
| ten ranges | 636 | 1,596, 1,159, 698 | 1,451, 874, 509 | 1.25 | 2 |
| AWS CLI | 1,020 | 1,980, 1,156, 628 | 1,622, 1,055, 707 | 1.4 | 3 |
| to 2 GB, one stream | 17,978 | 4,003, 2,118, 2,017 | 2,252, 1,772, 1,054 | 17 | 15 |
| ten ranges | 1,873 | 2,338, 1,681, 1,429 | 1,925, 1,521, 1,028 | 1.8 | 2 |
| AWS CLI | 2,955 | 1,862, 1,621, 1,235 | 2,287, 1,778, 1,039 | 2.8 | 3 |

| | `45033b0` | `7cdde0c` | goal |
| --- | --- | --- | --- |
| an upload of 10 to 64 MB, as a ratio to the bucket's median | 2.7, 2.8, 1.9 | 1.2, 1.2, 1.2 | 1.1 |
| and to its p99 | 6.4, 4.9, 3.1 | 2.4, 3.5, 4.0 | 1.5 |
| its hand-off, at the median | 2.1, 1.7, 1.2 | 0.85, 0.80, 0.87 | |
| dollars an hour at the whole peak | 169, 149, 134 | 130, 127, 118 | 85 |
| of which the bucket's requests | 58, 57, 58 | 44, 44, 43 | 32 |
| core-seconds for each GB | 9.1, 8.1, 6.8 | 7.7, 7.5, 6.9 | 4 |

The bills scale up the log's PUTs, which stop growing at the whole peak, and so are up to $14 too high.

### Crowds

One run of `make crowd` at `fb2cb0c`'s code, slowed 32 times, with up to 4.1 % withheld. The links allow 32 ms, and the goal is 150. No read failed. The bucket's clients retry SlowDown. [The baseline](runs/baseline-results.md#the-baseline-45033b0) was a run of its own.

| readers of 100 MB | the bare bucket, p50/p99 | Mayfly | copies sent by instances | by the bucket |
| --- | --- | --- | --- | --- |
| 400 machines, a fresh file | 738/862 | 705/915 | 11 | 1 |
| an old one | the same | 297/357 | 3 | 0 |
| a fresh linked one | the same | 2,355/2,527 | 1 | 432 |
| an old linked one | the same | 1,368/1,619 | 21 | 0 |
| eight tasks on one machine | 380/522 | 48/48 | 1 | 0 |

### Fresh seeds, slowed eight times

One run each of a806dafe, with no cache and no bare bucket. No operation failed. Old files set seed 401's medium tail: its fresh ones had 227, 160, 178.

| seed | withheld | small | medium | large | dollars | core-seconds a GB |
| --- | --- | --- | --- | --- | --- | --- |
| 401 | 1.8 % | 76, 65, 75 | 349, 438, 410 | 1,212, 838, 673 | 91 | 7.0 |
| 403 | 2.4 % | 64, 73, 84 | 262, 301, 318 | 560, 476, 514 | 90 | 6.9 |

### Seeds 401 to 403

`make peak PEAK='--reads 0 --seed N --scratch /dev/shm'` at `5b225831`, in turn with `45033b0`, on 32 cores. It is in **slow motion**, 4 times, through agents, with no cache, a storm, and half of the files old.
Each cell has the p99s of one stream, ten ranges and the AWS CLI, which rest on about 270 small reads, 80 medium ones or 6 large ones. Nothing was tuned to these seeds, and no operation failed.

| seed | | withheld | 10 to 64 MB | to 512 MB | to 2 GB | $ an hour |
| --- | --- | --- | --- | --- | --- | --- |
| 401 | the bucket | | 778, 149, 247 | 5,496, 626, 960 | 15,803, 1,474, 2,605 | |
| | `45033b0` | 7 % | 244, 354, 188 | 860, 672, 466 | 1,677, 1,086, 1,353 | 122 |
| | Mayfly | 0 | 124, 79, 79 | 401, 364, 355 | 752, 759, 670 | 91 |
| 402 | the bucket | | 764, 148, 250 | 5,586, 622, 1,030 | 10,479, 1,679, 2,709 | |
| | `45033b0` | 14 % | 192, 262, 178 | 683, 763, 545 | 752, 591, 575 | 117 |
| | Mayfly | 5 % | 96, 81, 135 | 455, 434, 415 | 754, 804, 726 | 91 |
| 403 | the bucket | | 737, 148, 249 | 4,940, 568, 1,025 | 9,615, 1,092, 1,711 | |
| | `45033b0` | 0 | 117, 99, 111 | 561, 438, 389 | 1,519, 998, 620 | 111 |
| | Mayfly | **32 %** | 584, 558, 699 | 2,330, 2,454, 2,305 | 2,909, 472, 984 | 127 |
| | gain with 401 | | 6.3, 1.9, 3.1 | 13.7, 1.7, 2.7 | 21, 1.9, 3.9 | |
| | goal | | 10, 2, 3.5 | 12, 2, 3 | 15, 2, 3 | 85 |

*Withheld* is the share of the cores that the hypervisor kept, which was unequal. Nearly all of Mayfly's slowest small reads met a moment when the lab's own cores were full.

With seeds 401 and 402, a small upload took 1.10 and 1.11 times the bucket's median (goal 1.1), and its hand-off 0.68 and 0.72. A GB took 6.0 and 6.6 core-seconds (goal 4).
The bucket's requests cost $33 (goal 32). Bills are scaled to the whole peak, but for the log's requests, which have a cap. Scaling those too would add $9, or $16 for `45033b0`.

In [single runs of seed 301](the-tail-at-the-peak.md), caches of 7 GB gave small p99s of 113, 86, 99 for $78 (goal 70). **[Without agents](without-agents.md), four of the nine cells were slower than the bucket's.**
