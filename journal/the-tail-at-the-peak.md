# Where the tail at the peak comes from

## Small reads

All three ways of reading shared each run's p99, which suggested one bad moment. The peak's report now sets each second's small reads beside the host's state.
In three runs of seed 212 at 495a86b, most seconds had medians of 35 to 50 ms, and a slowest read of 50 to 90. The tail came from seconds 6 to 8 and 15. In the first of those, 3 to 4 GB of larger reads are under way.
Medians then reached 119, once 111 with the host only half busy. So small reads queued behind large ones. At 3.2 core-seconds a GB, a gateway's cores fill before its link does.

- **The bucket's disk matters.** The two runs with the bucket on disk had about 500 late PUTs, and p99s of 203 to 327. The one with `--scratch /dev/shm` had none, and 134 to 148.
- **A wrong guess:** that the host ran out of memory late in a run. The kernel reclaimed nothing in any of the three.
- One run on a shared machine was void: other work filled the cores, and p99s were 2 to 9 s.

## Small reads gained, and larger ones lost

Seed 301, with fdd05c3 and 8a6e8b3f in turn. [The results](../docs/results.md#a-fifth-of-the-peak) have the method and the later build. These are the earlier one's p99s in ms. Its first run was the machine's first, and first runs have been the worst before.

| fdd05c3 | withheld | small | medium | large | dollars |
| --- | --- | --- | --- | --- | --- |
| run 1 | 1.2 % | 733, 1,075, 1,364 | 1,785, 1,532, 1,838 | 2,697, 2,310, 2,245 | 126 |
| run 2 | 0.7 % | 179, 160, 198 | 573, 399, 622 | 1,100, 939, 1,092 | 118 |
| run 3 | 0.2 % | 140, 105, 144 | 481, 388, 620 | 1,090, 766, 1,084 | 118 |

Against runs 2 and 3, medium and large p99s are now 1.2 to 2.3 times as long, while their medians are about level. Dropped packets fell from over 3,000 to under 300.

**The cause has not been found.** Between the two builds came the agent's bounded receive windows, large reads that yield the cores, fair lanes, homes at the shards' owners, batches to instances, and the end of spare parity. Each should be taken out by itself.

## Earlier runs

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

One run of `make crowd` at `fb2cb0c`'s code, slowed 32 times, with up to 4.1 % withheld. The links allow 32 ms, and the goal is 150. No read failed. The bucket's clients retry SlowDown. [The baseline](baseline-results.md#the-baseline-45033b0) was a run of its own.

| readers of 100 MB | the bare bucket, p50/p99 | Mayfly | copies sent by instances | by the bucket |
| --- | --- | --- | --- | --- |
| 400 machines, a fresh file | 738/862 | 705/915 | 11 | 1 |
| an old one | the same | 297/357 | 3 | 0 |
| a fresh linked one | the same | 2,355/2,527 | 1 | 432 |
| an old linked one | the same | 1,368/1,619 | 21 | 0 |
| eight tasks on one machine | 380/522 | 48/48 | 1 | 0 |
