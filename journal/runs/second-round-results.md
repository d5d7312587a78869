Record

# The second round's results

This page is kept as it was written. [docs/results.md](../../docs/results.md) has the present figures.

On pipeline traffic Mayfly is usually several times quicker than the bare bucket for reads in one stream and for the AWS CLI. It is
**not quicker for a scatter-and-gather pipeline that reads in ten ranges**, and under load its uploads in parts are slower. Most of the
goals below are missed. **All of this is at 1 GB/s over loopback, which has no limit.** At Larkspur's peak, on gateways with real links,
[the p99 of small reads is longer than the bucket's](../../docs/testing/benchmarks.md#the-peak).

Every figure is of commit `3dca613`, on the stand-ins and one 32-core virtual machine, with every byte checked. None is from AWS. The later
changes to the agent, read-ahead and the appender are not in them. "Old" is the first round's store on a lab with the call limit (`bf55c58`),
measured in turn with the new one by the same client. Waits are in ms. Three figures in a row are seeds 101, 102 and 103, and no run is left out.
[benchmarks.md](../../docs/testing/benchmarks.md) describes the traffic.

Two things limit what these figures show:

- **The runs are short.** A row of 15 s has 187 to 312 reads of 10 to 64 MB, and they come in bursts, so a p99 rests on one or two bursts. For
  64 to 512 MB it is the slowest of 22 to 57 reads. A scatter row has only 11 or 12 pipelines.
- **The machine's host was often short of processors.** It ran nothing else of ours, but its cores were kept waiting, in one run for a third of
  the time. Mayfly suffers far more from that than the bucket's stand-in does. [The table of reads](#reads) says how long they waited in each run.

## Goals and results

A gain is the bare bucket's p99 divided by Mayfly's, with the same seed.

| gain in p99 | goal | the three runs | median run | worst run |
| --- | --- | --- | --- | --- |
| scatter, one stream, 10 to 64 MB | 7 | 4.5, 1.9, 1.5 | **missed** | **missed** |
| 64 to 512 MB | 10 | 14.1, 3.5, 6.8 | **missed** | **missed** |
| scatter, ten ranges, 10 to 64 MB | 1.5 | 0.09, 0.51, 0.53 | **missed** | **missed** |
| 64 to 512 MB | 1.75 | 0.16, 0.98, 1.16 | **missed** | **missed** |
| shared file, one stream, 10 to 64 MB | 4 | 8.5, 3.4, 7.4 | met | **missed** |
| 64 to 512 MB | 8 | 13.6, 9.2, 14.9 | met | met |
| shared file, ten ranges, 10 to 64 MB | 1 | 0.82, 1.85, 1.01 | met, within the noise | **missed** |
| 64 to 512 MB | 1 | 0.74, 1.82, 0.37 | **missed** | **missed** |
| the AWS CLI, 10 to 64 MB | 3 | 3.5, 2.0, 4.1 | met | **missed** |
| 64 to 512 MB | 3.5 | 3.45, 2.5, 4.2 | **missed** | **missed** |
| with caches: scatter, ten ranges, 10 to 64 MB | 2 | 0.15, 0.64, 0.71 | **missed** | **missed** |
| 64 to 512 MB | 2 | 0.27, 1.60, 1.34 | **missed** | **missed** |
| with caches: shared file, ten ranges, 10 to 64 MB | 1.5 | 1.27, 2.07, 1.55 | met, within the noise | **missed** |
| 64 to 512 MB | 1.5 | 1.02, 1.75, 0.98 | **missed** | **missed** |

| other goals | result | median run | worst run |
| --- | --- | --- | --- |
| p50 and p99 beat Mayfly with no instances | in 8, 8 and 7 of the ten lines; with caches, in 2, 4 and 4 of four | **missed** without caches | **missed** |
| 85 % of bytes come from memory | 90 to 100 % as the gateways count; 83 to 99 % as the stand-ins do | met | **missed** by the second count, in one seed of scatter in ten ranges |
| no read fails | no read or write failed, and no byte was wrong | met | met |
| under 35 GB-seconds per GB | 7 to 92; the medians of the rows are 26, 37, 7, 19 and 26 | **missed** in scatter in ten ranges | **missed** in three rows of five |
| uploads in parts: the bucket's median | CLI 1.29, 1.37, 1.21 times; htslib 1.21, 1.38, 1.13 (10 to 64 MB) | **missed** | **missed** |
| and 1.25 times its p99 | CLI 5.4, 2.5, 1.7 times; htslib 2.8, 1.6, 1.4 | **missed** | **missed** |
| a scatter pipeline takes 0.8 of the bucket's time in ten ranges | 4.5, 1.43, 1.04 | **missed** | **missed** |
| `samtools` takes 0.8 of the bucket's time | 0.68, from one run of five rounds | met | met: 0.74 for the slowest rounds |
| `peak` and region reads are no slower | for regions and reads of 10 and 100 MB, p50 is within 2 ms or better, and neither the median nor the worst p99 is longer | met | met |

### Why they are missed

- **Scatter misses even when the host is calm.** With seed 103 the cores waited only 10 to 13 s, and the small reads' gains were still 1.5 and 0.53.
  These runs were not traced. [Earlier traces](../bursts.md#what-remains) found all 32 cores full during the largest bursts, because one
  machine runs the client, the gateways, the catalog and up to 200 instances. Mayfly moves and checks a byte two or three times, where the bucket's
  stand-in sends it once. Whether the miss remains on separate machines has not been measured at this rate.
- **This scatter is harsher than the one for which the goals were set.** There a server that only keeps objects in RAM had a p99 of 34 to 48, and the bucket
  138 to 149. Here they had [125 and 155](#against-a-server-in-ram), so in that run the RAM server would have missed the goal too.
- **The other rows' misses mostly follow the host.** The shared-file rows without caches met their goals in every run in which the cores waited under 5 s. So
  did the CLI, but for one gain of 3.45 against 3.5. That is a choice of runs made afterwards, so it explains the misses and does not cancel them.
- **Uploads in parts.** At light load they [match the bucket](../what-a-write-waits-for.md), now that a part
  [waits for it only once](../parts-beside-their-commit.md), and `samtools` writes faster than on the bucket. Here most uploads are the scatter's, and
  begin together in a burst. Creating and completing an upload each cost more than on the bucket. The rest is probably the processors, but that is not proven.
- **The whole pipeline** spends most of its time writing, so quicker reads do not make up for slower uploads. [Earlier runs](../what-a-write-waits-for.md#where-that-leaves-the-goal)
  on a shared machine gave 0.90 to 0.95, and missed the goals for uploads by less.
- **The bill** passed 35 only where the cores waited for over a minute. Instances are billed while they wait for a processor.

## Reads

    bin/mayfly bench --rows ROW --duration 15s --seed N --scratch /dev/shm
    bin/mayfly bench --rows ROW --duration 15s --seed N --scratch /dev/shm --against none --bin OLD/bin

Reads rise to 1 GB/s, on four gateways with no cache and a fleet that starts empty and keeps losing instances. Each cell is p50/p99. "Waited" is the
core-seconds that the host withheld (`steal` in `/proc/stat`) while the row's three targets were played, out of about 2,000.

| row | seed | 10 to 64 MB: Mayfly | bucket | no instances | 64 to 512 MB: Mayfly | bucket | no instances | waited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `scatter.x1` | 101 | 66/160 | 282/726 | 126/212 | 165/363 | 1,499/5,132 | 200/440 | 2 |
| | 102 | 110/347 | 284/675 | 136/423 | 185/1,302 | 1,722/4,521 | 218/1,063 | 153 |
| | 103 | 92/482 | 284/711 | 122/309 | 116/627 | 1,628/4,275 | 166/457 | 13 |
| `scatter.x10` | 101 | 519/3,437 | 125/299 | 320/1,293 | 631/3,688 | 274/599 | 411/1,768 | 500 |
| | 102 | 114/328 | 107/167 | 159/403 | 132/558 | 242/548 | 159/498 | 109 |
| | 103 | 94/380 | 107/203 | 165/437 | 104/432 | 238/502 | 138/494 | 10 |
| `shared.x1` | 101 | 64/89 | 348/760 | 122/155 | 191/356 | 2,232/4,853 | 285/445 | 1 |
| | 102 | 75/228 | 367/768 | 129/281 | 189/591 | 2,072/5,420 | 232/1,094 | 81 |
| | 103 | 58/98 | 340/723 | 124/169 | 162/277 | 2,528/4,130 | 223/409 | 2 |
| `shared.x10` | 101 | 129/392 | 142/322 | 148/516 | 339/786 | 306/579 | 347/949 | 138 |
| | 102 | 58/115 | 122/213 | 115/178 | 112/346 | 276/629 | 172/394 | 4 |
| | 103 | 209/663 | 172/667 | 259/674 | 794/1,557 | 334/582 | 711/1,387 | 430 |
| `cli` | 101 | 44/72 | 218/253 | 102/122 | 129/292 | 524/1,006 | 215/597 | 2 |
| | 102 | 52/128 | 216/254 | 106/144 | 132/378 | 379/947 | 201/594 | 112 |
| | 103 | 43/61 | 215/252 | 103/143 | 120/231 | 426/963 | 202/574 | 0 |

### The old store, and gateway caches

The caches are set with `--up='--gateway-cache SIZE'`. A run deletes nothing, so the four together were given a tenth of all that the same seed writes:
132, 140 and 138 MiB each for scatter, and 35, 39 and 33 MiB for the shared file. Early in a run that is more than a tenth of what exists. The
caches' gains are over the bucket's runs above. Here "waited" covers one target, out of about 700 core-seconds.

| row | seed | old: 10 to 64 MB | 64 to 512 MB | waited | new, with caches: 10 to 64 MB | 64 to 512 MB | waited |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `scatter.x10` | 101 | 606/3,209 | 624/3,361 | 335 | 461/2,038 | 574/2,246 | 223 |
| | 102 | 126/552 | 205/660 | 64 | 76/259 | 117/342 | 36 |
| | 103 | 113/459 | 163/363 | 1 | 74/286 | 90/376 | 21 |
| `shared.x10` | 101 | 215/1,018 | 674/1,456 | 142 | 99/254 | 264/570 | 35 |
| | 102 | 108/215 | 296/758 | 27 | 49/103 | 124/359 | 1 |
| | 103 | 111/205 | 200/566 | 10 | 111/431 | 540/593 | 92 |

Without caches, the new store's scatter medians are 10 to 36 % below the old one's with seeds 102 and 103. Its tails are not reliably shorter.
For the shared file the two stores met such different hosts that these runs do not rank them. [pipeline-benchmark.md](../pipeline-benchmark.md#the-first-rounds-store-on-it)
has one run of the old store on all five rows.

### The final commit, on a calm host

`scatter.x10` with seed 103 was played again, on `d94b3ec` and on the final `8fd4f06` in turn. The cores waited under 3 s in every run.

| | 10 to 64 MB | 64 to 512 MB | the CLI's uploads, 10 to 64 MB | median pipeline |
| --- | --- | --- | --- | --- |
| `d94b3ec` | 93/312, 93/326, 91/351 | 105/426, 101/348, 114/343 | 387/545, 370/608, 358/592 | 2,030, 2,134, 2,139 |
| `8fd4f06` | 96/496, 104/468, 91/526 | 108/605, 112/576, 111/591 | 362/543, 373/632, 339/526 | 2,139, 2,162, 2,078 |
| the bare bucket, six runs | 103 to 107 / 212 to 241 | 236 to 239 / 501 to 506 | 273 to 275 / 326 to 330 | 1,981 to 2,135 |

So the miss is real, and **the tail grew by half between those two commits**. On another such machine `8f70963` gave p99s of 359, 388 and 322 for the small
reads, so the cause probably came after it. Two changes are suspects, and neither was tested: `3dca613` stopped asking the bucket for holders that the
call limit delays, and `cab2125` lets uploads be received faster, which may take processors from reads.

One traced run of `8fd4f06` on another idle machine gave 56/266. Its eight slowest small reads all began within 40 ms, and seven were on one gateway. There even the catalog
lookup took up to 207 ms, against 2 to 11 on the other three, and all seven went on to the bucket. So that one process fell behind, not the whole machine. Why it did is not known.

### Against a server in RAM

This is one more run of `scatter.x10` with seed 102 and `--against ram,direct`. The cores waited 67 s.

| | 10 to 64 MB | 64 to 512 MB | the CLI's uploads, 10 to 64 MB | median pipeline |
| --- | --- | --- | --- | --- |
| a server in RAM | 24/125 | 47/135 | 46/113 | 284 |
| the bare bucket | 106/155 | 246/550 | 271/323 | 1,585 |
| Mayfly | 110/461 | 133/488 | 382/734 | 2,236 |

## Uploads in parts

These come from the same runs. Each cell is p50/p99.

| upload | uploads in a run | Mayfly | bare bucket | old |
| --- | --- | --- | --- | --- |
| all rows: CLI, 10 to 64 MB | 306 to 340 | 360/2,228, 380/858, 329/552 | 279/409, 278/341, 273/325 | |
| CLI, 64 to 512 MB | 45 to 53 | 640/3,061, 552/1,342, 509/2,199 | 437/1,179, 456/1,036, 477/1,011 | |
| htslib, 10 to 64 MB | 72 to 84 | 707/4,110, 791/2,073, 594/2,617 | 583/1,485, 574/1,321, 527/1,924 | |
| htslib, 64 to 128 MB | 2 to 6 | 1,734/1,993, 2,328/2,350, 2,649/3,111 | 1,940/2,032, 1,924/2,426, 2,635/3,067 | |
| `scatter.x10` alone: CLI, 10 to 64 MB | | 1,325/3,003, 397/813, 363/524 | 296/433, 278/322, 275/324 | 1,846/3,750, 432/1,078, 387/511 |
| htslib, 10 to 64 MB | | 947/4,110, 731/1,970, 576/1,020 | 544/1,485, 599/1,250, 496/848 | 1,185/6,978, 1,006/2,700, 831/1,422 |

With seed 101 the stand-in bucket itself fell behind in `scatter.x10`: `bucket_overruns` was 116, and 77 with caches. The one-second stalls of the first
round [were the lab machine's disk](../what-a-write-waits-for.md#the-one-second-stalls), which is why these runs keep the bucket in memory.

## Whole pipelines, memory and the bill

A pipeline's time is the median, without its lags. The share from memory is given as the gateways count it, and then as the stand-ins do, which is a floor.

| row | pipeline: Mayfly | bare bucket | no instances | from memory, % | GB-seconds per GB |
| --- | --- | --- | --- | --- | --- |
| `scatter.x1` | 1,752, 2,474, 2,171 | 3,995, 3,960, 5,151 | 1,666, 2,155, 1,934 | 100/94, 100/91, 99/92 | 21.1, 40.1, 25.8 |
| `scatter.x10` | 8,323, 2,299, 2,118 | 1,851, 1,605, 2,041 | 3,964, 1,904, 2,149 | 91/83, 99/92, 97/90 | 91.9, 37.3, 29.1 |
| with caches | 6,641, 1,859, 1,929 | | | 90/83, 100/93, 100/94 | 77.2, 24.4, 21.8 |
| old | 11,192, 2,654, 2,651 | | | 85/70, 97/90, 100/89 | 116.9, 49.7, 36.6 |
| `shared.x1` | 386, 501, 431 | 912, 803, 938 | 432, 480, 443 | 100/97, 100/98, 100/98 | 7.2, 9.6, 6.7 |
| `shared.x10` | 626, 418, 952 | 512, 544, 708 | 565, 423, 880 | 97/98, 100/99, 93/96 | 19.4, 8.4, 42.7 |
| with caches | 589, 440, 659 | | | 100/98, 100/98, 92/97 | 14.8, 8.6, 18.6 |
| old | 1,080, 550, 562 | | | 92/94, 96/96, 99/98 | 45.4, 21.1, 20.0 |
| `cli` | 340, 395, 338 | 516, 518, 506 | 392, 421, 399 | 100/92, 100/94, 100/91 | 26.4, 33.0, 26.4 |

**Scatter and shared-file pipelines finish about as soon, or sooner, with no instances at all.** Their gain in one stream comes from the gateways, which read the
bucket in parallel. The instances shorten the reads, but not these pipelines.

`bin/mayfly bench samtools --scratch /dev/shm` has the real `samtools` write a BAM of 200 MB and read it back. The cores did not wait during it.

| median (and slowest) of five rounds | Mayfly | bare bucket | ratio of the medians |
| --- | --- | --- | --- |
| write | 4,486 (4,926) | 5,063 (5,154) | 0.89 |
| read | 591 (698) | 2,421 (2,443) | 0.24 |
| both | 5,115 (5,595) | 7,484 (7,583) | 0.68 |

## Smooth traffic and region reads

    bin/mayfly bench peak --against none --duration 12s --warmup 2s --hot 5GB --seed N --scratch /dev/shm [--bin OLD/bin]
    bin/mayfly bench regions --against none --duration 6s --warmup 2s --seed N --scratch /dev/shm [--bin OLD/bin]

| p50/p99 | samples | old | new |
| --- | --- | --- | --- |
| 10 MB, one stream | 90 | 26/51, 28/67, 30/66 | 28/39, 29/47, 28/41 |
| 10 MB, ten ranges | 90 | 29/48, 30/86, 31/60 | 28/61, 29/46, 28/57 |
| 100 MB, one stream | 33 | 63/99, 73/117, 78/138 | 64/136, 72/109, 67/92 |
| 100 MB, ten ranges | 33 | 43/64, 50/113, 49/84 | 42/60, 48/66, 42/61 |
| 2 GB, one stream | 1, and none with seed 103 | 1,397, 1,468 | 1,278, 1,444 |
| 2 GB, ten ranges | 1 | 552, 575, 872 | 557, 535, 687 |
| one PUT of 10 MB | 43 or 44 | 194/227, 201/228, 196/227 | 187/225, 186/244, 183/226 |
| one PUT of 100 MB | 15 or 16 | 339/400, 357/473, 355/399 | 317/363, 341/413, 335/456 |
| `peak`: GB-seconds per GB | | 28.7, 26.4, 28.7 | 28.5, 25.8, 25.0 |
| `peak`: core-seconds waited | | 0, 14, 41 | 2, 9, 8 |
| a region of 250 kB | 300 | 23/35, 24/41, 24/39 | 23/33, 23/35, 23/40 |

The old store met the busier host, and in the calmest pair two of the new store's four p99s for 10 and 100 MB were the longer. So read this as "no slower", and not as a gain.

## Measured elsewhere

| subject | where |
| --- | --- |
| dollars, beside plain S3, S3 Express and ElastiCache | [cost.md](../../docs/guide/cost.md). Mayfly is a little cheaper than S3 Express, and over four times as dear as plain S3. |
| TLS on every link | [encryption-cost](../encryption-cost.md) |
| a slower platform: the profile `rough` | [platform-as-documented](../platform-as-documented.md#the-goal) |
| reads that miss memory | [misses](../misses.md) |
| the agent, and EC2's limit on one flow | [agent](../agent.md#measurements) |
| storms, zombies and a slow bucket | [failures.md](failures-measured.md) |
| many machines, and 5,000 instances | [scaling.md](../../docs/guide/scaling.md) |
| long runs of `peak`, and the software's own cost, on the first round's store | [first-round-results](first-round-results.md) |
