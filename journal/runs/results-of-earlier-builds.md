Record

# The results of earlier builds

This is [the page of results](../../docs/results.md) as it stood at `62376a93`, when it had figures of some fifteen builds. Only its links have been changed.

**[Whole pipelines](#writes-and-whole-pipelines) take a quarter to three fifths of the bare bucket's time. At [the whole peak](#zones), the slowest reads beat the bucket's for every client and size, but small reads miss their goal.** No goal for the bill is met.

Nothing here was measured on AWS. All of it ran on [the stand-ins](../../docs/testing/lab.md), with every byte checked, on 32 virtual cores and at `84ee85f1` unless it says otherwise. No operation failed.
Waits are in ms, and **bold** misses its goal. Three figures in a cell are the p99s of one stream, ten ranges and the AWS CLI. A *gain* is the bare bucket's p99 divided by Mayfly's.
*Withheld* is the share of the cores that the hypervisor kept. [Benchmarks](../../docs/testing/benchmarks.md) describes the traffic.

## Writes and whole pipelines

These are medians over the bare bucket's, for the same client, through an agent. Each cell has three runs on fresh seeds. Rows that have `b4d63ebe` ran in turn with it at `266d472c`, on the same stand-ins, with up to 0.3 % withheld.
The other rows, and those with early parts, are of `a2702ca3`, with up to 4.4 %.
A pipeline's median rests on three pipelines, a large upload's on one, and a PUT's on 10 to 34 calls. All keys are new: an overwrite of over 4 KiB takes a second trip to the bucket.

    bin/mayfly bench writes --ways agents,early --scratch /dev/shm --duration 1s --rows put,cli,htslib,handoff.x1,whole.s5cmd,whole.crt,whole.ranges,task.100

| | the bucket, s | `b4d63ebe` | now | goal | with [early parts](../../docs/guide/agent.md#early-parts) | goal |
| --- | --- | --- | --- | --- | --- | --- |
| a PUT of 12 kB | 0.06 | 2.60, 2.61, 2.80 | 1.39, **1.59, 1.49** | 1.4 | | |
| of 1 MB | 0.07 | 2.31, 2.37, 2.40 | **1.22, 1.31**, 1.11 | 1.15 | | |
| of 10 MB | 0.17 | 1.36, 1.33, 1.26 | 0.65, 0.69, **0.72** | 0.7 | | |
| 32 MB by the AWS CLI | 0.28 | 1.53, 1.45, 1.44 | **0.82, 0.82, 0.83** | 0.8 | **0.92, 0.81, 0.89** | 0.8 |
| 715 MB by the AWS CLI | 1.5 | | **1.06**, 0.90, 0.87 | 0.9 | **0.61**, 0.45, **0.51** | 0.5 |
| 10 to 64 MB by htslib | 0.66 | | **0.92, 0.90, 1.02** | 0.9 | **0.47**, 0.34, **0.43** | 0.35 |
| a hand-off to one stream | 0.77 | 0.52, 0.50, 0.52 | 0.30, 0.32, 0.32 | 0.45 | | |
| a Nextflow-like task, at 100 a second | 1.8 | 0.82, 0.76, 0.79 | **0.61, 0.61, 0.63** | 0.6 | | |
| whole pipelines, by s5cmd | 2.4 | 0.48, 0.38, 0.36 | 0.29, 0.28, 0.26 | 0.35 | 0.27, 0.28, **0.31** | 0.3 |
| by the Common Runtime | 1.7 | 0.77, 0.75, 0.71 | 0.44, 0.47, 0.44 | 0.6 | 0.44, 0.51, **0.88** | 0.55 |
| by a client that asks for all its ranges at once | 1.3 | 1.01, 0.95, 0.98 | 0.53, 0.58, 0.61 | 0.75 | 0.64, 0.67, **0.97** | 0.7 |
| the bucket's requests for the peak's uploads, $ an hour | | | **32.4, 31.7, 31.9** | 29 | **22.3, 22.5, 22.4** | 15 |

[Three earlier runs](writes-at-a2702ca3.md) gave the pipelines up to 0.36, 0.59 and 0.67. A p99 may be a quarter above the goal. Without early parts, only the hand-off's is further above among the rows that ran in turn, at **0.61 to 0.66**. With early parts, the last two pipelines' reach **0.91** and **0.96**. The clients are models of the real ones' requests.

One later run, near `06f92d91`, gave 0.87 for 715 MB and **0.97** for htslib. With early parts it gave **0.83** for 32 MB, and 0.48 and **0.38** for those two. The fees were **$32.1** and **$22.4**.

## Real clients

These are uploads over the bare bucket's time, on 32 idle cores. Python clients ran at `06f92d91` or soon after, and the others at `f7dd1c64`. The times of commands include their start.

    PATH=$(.ci/current-clients):$PATH python3 journal/trials/real-uploads.py bin 3 . --min-instances=64 --max-instances=64

| | the bucket, s | through an agent | straight to a gateway |
| --- | --- | --- | --- |
| boto3, 32 MB | 0.31 | 0.82, 0.82, 0.89 | 0.94, 0.83, 0.86 |
| boto3, 430 MB | 1.2 | 0.88, 0.85, 0.88 | 0.85, 0.84, 0.82 |
| boto3, 200 MB in parts of 5 MiB, 32 at once | 0.66 | 1.13, 1.07, 1.09 | 1.08, 1.08, 1.13 |
| the AWS CLI, 200 MB | 1.3 | 0.88, 0.94, 0.91, 0.94 | |
| the Common Runtime, 430 MB | 1.2 | 0.99, 1.03 | 0.98, 1.08 |
| s5cmd, 430 MB | 1.7 | 0.53, 0.52 | 0.51, 0.52 |

With TLS and the CLI's checksums, a GB that is written takes a gateway **4.4 to 4.7** core-seconds (goal 2.3), the agent **1.5** (goal 1.0), and instances 1.1. [The journal](../write-path-cores.md) has the method.

## A reference on one machine

Tasks read one file of 500 MB through one agent with `--cache-dir`, and gateways have no cache. The times are three runs of `3ead8562`, over the time of 32 ranges at once from the bucket.

    journal/trials/reference-on-one-machine.sh 500 300 32

| | | goal |
| --- | --- | --- |
| the first read | 0.80, 0.79, 0.82 | 1 |
| a repeated read, in one stream | **0.54, 0.56, 0.49** | 0.33 |
| in four streams | 0.33, 0.32, 0.28 | 0.33 |
| what gateways send a cold machine for 300 tasks and a restart of its agent, over the file's size | 1.00 | 1.1 |

The last row is one run of `aa24c10d` on four cores. It is the same for a file of 100 MB and 300 tasks at once. One loopback socket [cannot carry a repeated read in a third of the time](../agents-disk-cache.md#measured).

## The mount

Three runs of `a9f48b72`, with a BAM of 334 MB and a file of 1 GiB. Gateways have no cache. The mount runs its own agent unless the row says otherwise. The first run waited for its cores.

    bin/mayfly up --dir DIR --agents 1 --gateway-cache 0 --min-instances 28 &
    lab/bench/mount.sh DIR SCRATCH

| | | goal |
| --- | --- | --- |
| the speed of `dd`, not cached, in % of FUSE's ceiling: the BAM | **64, 63, 70** | 80 |
| 1 GiB | **74, 73, 70** | 80 |
| from the agent's disk: the BAM | **77**, 87, 93 | 80 |
| 1 GiB | 88, 89, 97 | 80 |
| from the kernel's pages, in % of a local file's speed | 76, 73, 76 | 50 |
| a task that reads, seeks, writes and renames, over copying in and out with the Common Runtime | 0.50, **0.63, 0.57** | 0.5 |
| through a separate agent | 0.48, **0.54**, 0.48 | 0.5 |
| over rclone's mount | 0.27, 0.32, 0.29 | 0.5 |
| over s3fs's | 0.37, 0.44, 0.41 | 0.5 |
| MB that 30 region queries fetch, in one run; rclone fetches 3,534 | 26 | 100 |
| `samtools sort -@4` onto it, over a local disk | **1.69, 1.72, 1.73** | 1.3 |

The ceiling is 1.2 to 1.4 GB/s, and the task takes 1.5 to 1.8 s. The lab's nodes share the reader's machine: against a ceiling [that is timed beside the same traffic](../mount.md#where-a-reads-time-goes), the uncached reads reach 81 and 92 %. The sort [waits for its 21 syncs](../mount.md#where-a-sorts-time-goes).

## A fifth of the peak

`make peak PEAK='--reads 0 --seed N --scratch /dev/shm'`, in turn with `45033b0`, on fresh seeds. It is in slow motion, 4 times, through agents, with no cache, a storm, and half of the files old.
A pooled p99 rests on about 815 small reads, 210 medium ones or 24 large ones.

| seed | | withheld, % | 10 to 64 MB | to 512 MB | to 2 GB | $ an hour |
| --- | --- | --- | --- | --- | --- | --- |
| 501 | `45033b0` | 11 | 1,413, 1,135, 1,402 | 3,570, 1,792, 1,622 | 4,254, 3,438, 3,440 | 134 |
| | Mayfly | 0.2 | 87, 65, 92 | 553, 474, 512 | 1,428, 1,250, 1,136 | 91 |
| 502 | `45033b0` | 2.2 | 313, 286, 314 | 1,431, 774, 515 | 2,516, 1,020, 1,070 | 119 |
| | Mayfly | 0.4 | 113, 98, 130 | 533, 520, 521 | 669, 1,014, 617 | 91 |
| 503 | `45033b0` | 10 | 289, 341, 287 | 1,208, 732, 598 | 1,886, 1,273, 1,201 | 121 |
| | Mayfly | 0.2 | 154, 98, 132 | 317, 564, 332 | 956, 738, 729 | 90 |
| pooled | the bucket | 0 | 762, 150, 250 | 5,391, 616, 972 | 22,079, 2,279, 3,633 | |
| | Mayfly | | 135, 93, 110 | 533, 474, 485 | 1,428, 1,250, 1,136 | **91** |
| | the readers' links allow | | 20, 20, 20 | 233, 163, 271 | 642, 860, 657 | |
| | gain | | **5.6, 1.6, 2.3** | **10.1, 1.3, 2.0** | 15.5, **1.8**, 3.2 | |
| | goal | | 10, 2, 3.5 | 12, 2, 3 | 15, 2, 3 | 85 |

The hypervisor was harder on `45033b0`, so compare the builds by seed 502. A fourth seed brings the small reads to 1,060 a cell, and their p99s to 133, 86, 101.
Nearly all of the slowest met a moment when the lab's own cores were full. In [an earlier run](../the-tail-at-the-peak.md#seeds-401-to-403) with 32 % withheld, four cells were slower than the bucket's.

| pooled | `45033b0` | Mayfly | goal |
| --- | --- | --- | --- |
| uploads of the three sizes, over the bucket's median | 2.0, 2.0, 1.6 | **just over 1.10**, 1.06, 0.91 | 1.1 |
| and over its p99 | 3.3, 2.3, 1.4 | 1.28, 1.02, 0.89 | 1.5 |
| the hand-off, over its median | 1.29, 1.17, 1.25 | 0.67, 0.56, 0.56 | |
| the bucket's requests, $ an hour | 42 | **33** | 32 |
| core-seconds for each GB | 7.2 | **6.2** | 4 |

Bills are scaled to the whole peak, but for the log's requests, which have a cap. Scaling those too would add $9, or $16 for `45033b0`.

With caches of 7 GB and early parts, [one shorter run](../where-the-time-goes.md#what-stands-in-the-way) of `06f92d91` cost **$75** (goal 52). It had 13 % withheld, and small p99s of **214, 112, 187**. In a run of an earlier build [without agents](../without-agents.md), **four cells were slower than the bucket's**.

### Shorter runs of a later build

These are single runs at a fifth of the peak, slowed four times on 32 cores. Each has about 160 small reads in a cell, and no operation failed. The first two rows are of `0d6cd870`, and the third of `ae970667`.

    make peak PEAK='--reads 0 --no-bucket --duration 8s --warmup 2s --seed 941 --slowest 3 --scratch /dev/shm'

| | withheld, % | 10 to 64 MB | to 512 MB | $ an hour | core-seconds a GB |
| --- | --- | --- | --- | --- | --- |
| that command | 0.9 | **105, 57, 85** | **244, 184, 211** | **90** | **6.0** |
| with `--up-flag=--profile=bursts` | 4.0 | **114, 78, 100** | **304, 281, 303** | **89** | **6.2** |
| with `--seed 831 --warmup 3s --old 0 --cache 7GB`, so that gateways have every byte | 7.1 | **80, 58, 66** | **271, 192, 241** | **69** | **5.7** |
| goal | | 55, or 40 from gateways | 1.25 times what the readers' links allow | 70, or 52 with caches and early parts | 3.5 |

In each run, the four slowest small reads met a moment when the lab's own cores were full. Under `bursts`, [gateways read a part of large downloads from the bucket](../window-of-instances.md), and every cell is below the bucket's figures above.
[The journal](../read-path-cores.md#a-stalled-instance) has a smaller run with TLS.

With no slow motion, 32 cores carry a twenty-fourth of the peak (goal: a fifth), with small p99s of **535, 515, 547** [at `f7dd1c64`, with 14 % withheld](../where-the-time-goes.md#in-real-time-at-f7dd1c64). With TLS, a gateway takes **1.0** core-seconds for a GB from its memory (goal 0.5), and **2.85** for one from instances (goal 1.0).
[The journal](../read-path-cores.md) has the method.

## On hosts

This is one run of [that command](#shorter-runs-of-a-later-build) with `--up-flag=--hosts=14`, at `0d6cd870` and with 0.7 % withheld.
Small reads have p99s of **94, 45, 65**, where the goal is 40 and the readers' links allow 20. Their medians are 18 to 24. The peak costs $57 an hour, if the hosts' memory is free.

## The report's estimate

`journal/trials/report-against-the-bucket.py`, on four busy cores that the clients shared with the store. Each figure is the error of [`mayfly report`](../../docs/guide/report.md) against the same client's whole time on the bare bucket, in %. The goal is 20.

| client | through a gateway | through an agent |
| --- | --- | --- |
| curl, 10 and 100 MB | -10, -3 | -10, -3 |
| ten ranges, 10 and 100 MB | -4, +9 | -3, **+22** |
| boto3's download, 40 and 300 MB | -7, **-30** | -6, +9 |
| s5cmd's download, 300 MB | -14 | -15 |
| ranges of 64 KiB in a row | -6 | -6 |
| a task's small PUTs, HEADs and listings | -12 | -13 |
| boto3's upload, 40 and 300 MB | -8, -15 | -13, **-21** |

## Zones

One run each of the whole peak on 115 or more machines, slowed 16 times, with a storm and half of the files old. The bucket's run is [an earlier one](baseline-results.md#the-whole-peak), of another seed.

| | most withheld, % | 10 to 64 MB | to 512 MB | to 2 GB | $ an hour |
| --- | --- | --- | --- | --- | --- |
| the bucket | | 753, 147, 250 | 5,478, 624, 992 | 20,254, 2,094, 3,336 | |
| [one zone](../where-the-time-goes.md), no cache, at `3ead8562` | 46 | **98, 79, 97** | 399, **401, 414** | 975, **1,182**, 945 | **92** (goal 70) |
| [three zones](the-peak-in-three-zones.md), caches of 7 GB | 25 | 100, 92, 102 | 516, 335, 306 | 1,020, 795, 1,470 | **116** (goal 100) |

0.03 % of the bytes crossed a zone's border (goal 1). The leader's zone was then killed, with a tenth of the other agents. In the others, no small read took over 366 ms and no small upload over 1,099, and p99s were calm again after 3 s.
When that zone was cut off instead, at `16fcfe9a`, those figures were 287 and **1,178**. In one zone, a paused gateway gave 391 and 713, and a paused leader 305 and **1,427**, at `f7dd1c64`. The goals are 400 and 1,000.

[With more load](the-limits-on-separate-machines.md), no operation failed or was refused. These runs lasted 7 or 8 s, and had no old files.

| load for each gateway | gateways | their links, % full | GB/s written | 10 to 64 MB | to 512 MB |
| --- | --- | --- | --- | --- | --- |
| twice, at `f7dd1c64` | 24 | 80 | 11.5 | 128, 114, 128 | 944, 732, 481 |
| four times, at `6f8e5ecf` | 6 | 96 | 5.1 | 231, **329**, 288 | 1,720, **1,686**, 1,274 |
| four times, at `3ead8562`, with 35 % of one gateway withheld | 3 | 98 | 2.5 | 614, **505**, 447 | 2,605, **1,435**, 1,159 |

## Pipelines without agents

These are the median times of [made-up pipelines](../../docs/testing/benchmarks.md#pipelines) over the bare bucket's, without agents: the best and worst of three seeds, in turn, with up to 1.9 % withheld.
MinIO and SeaweedFS are single servers in RAM, and `7e1254d` runs on its own, kinder stand-ins.

    SEED=501 lab/bench/compare/compare.sh mayfly ../45033b0 own:../7e1254d minio seaweedfs -- --duration 32s

| | scatter, one stream | ten ranges | shared, one stream | ten ranges | the CLI |
| --- | --- | --- | --- | --- | --- |
| `7e1254d` | 0.58 to 0.72 | 1.78 to 2.32 | 0.70 to 0.92 | 1.69 to 2.29 | 1.10 to 1.14 |
| `45033b0` | 0.60 to 0.86 | 1.75 to 2.34 | 0.85 to 1.10 | 1.45 to 2.65 | 1.21 to 1.41 |
| Mayfly | 0.37 to 0.56 | **1.13 to 1.27** | 0.51 to 0.64 | **0.89 to 1.38** | 0.78 to 0.88 |
| SeaweedFS | 0.23 to 0.29 | 0.62 to 0.82 | 0.31 to 0.41 | 0.69 to 0.72 | 0.29 to 0.31 |
| MinIO | 0.10 to 0.12 | 0.15 to 0.26 | 0.15 to 0.17 | 0.22 to 0.32 | 0.10 to 0.11 |

**Pipelines that read in ten ranges are still mostly slower than on the bucket.** [Played alone](final-figures.md#the-pipeline-that-loses), at a higher rate on 14 cores, the scatter took 1.44 times as long.

## Cold and small reads

These are p50/p99 in ms, one read at a time, through an agent, with no cache, on quiet cores. Each is the median of three runs of 12 to 25 reads, at `998432fb` or a few commits before it.
**Bold** is over 5 % slower than the bucket at the median. [The journal](../one-trip-for-cold-reads.md) has more cases, and their limits.

    bin/mayfly bench reads --scratch /dev/shm --rows cold,link,publish,move

| cold | a seek of 64 kB | 4 MB of a region | htslib's query | 10 MB in ten ranges | 100 MB in ten ranges |
| --- | --- | --- | --- | --- | --- |
| the bare bucket | 58/82 | 105/126 | 235/284 | 90/94 | 190/195 |
| an own bucket | **68/84** | 93/98 | 202/239 | **98/107** | 150/155 |
| a link's first read | 51/82 | 102/126 | **250/305** | **96/101** | 197/200 |

With twelve readers at once, a region of an own object takes **118 to 230** ms. As the AWS CLI reads them, a link's first 10 and 100 MB take three quarters of the bucket's time.
A cold GB takes **340 GETs** in files of 100 MB, and **1,000** in files of 10 MB that are read one at a time. The goal is 250.
[From instances](../small-reads.md), 4 KiB takes 2.1 to 2.8 calls and 19 ms, with a p99 of 47. A samtools query of 1 kb takes 66 ms, 1.7 MB and **39 calls**, where the goal is 12.

[A copy into a link](../publishing-to-a-link.md) takes **3.1** times a copy within its bucket for 20 kB, **1.6** times for 350 MB and **1.4** times for 2 GB. The goal is 1.3.
A move of 2 GB within an own bucket takes **0.65** of the bucket's time, and the goal is 0.5.

## Crowds

These are p99s of 400 machines that read one file of 100 MB, slowed 64 times, in [single, shortened runs of an earlier build](../relays.md). The goal is 150, and the bare bucket takes 862.

| a fresh file | the agents' first read | an old file | old and linked | fresh and linked |
| --- | --- | --- | --- | --- |
| 129 | **207** | **181**, with 18 % withheld | **326** | **1,201**, on 24 machines |

The last figure is from when such reads waited to be served from memory. They now go to the linked bucket for 2 s.

## Slow nodes and neighbours

The first three rows are one run of `mayfly bench neighbours`. The others are at a reduced size, and those without a link are [single runs of earlier builds](../slow-nodes.md).

| | goal | result |
| --- | --- | --- |
| a quiet user's p99s in a flood of GETs | 3 times, or 25 ms more | at most 1.5 times, or 12 ms more |
| in a flood of PUTs | the same | **a HEAD goes from 4 to 50, and a read of 1 MB from 32 to 103**; the rest at most 2.2 times |
| hot data in memory, beside a hoarder or a scan | 90 % | 100 % |
| the peak with a slow gateway, leader or invocations | no p99 over the bucket's | none was, on few reads; **at full size the gateway and the invocations last missed** |
| the slowest read and write when [a gateway or the leader is paused or cut off](../silent-machines.md#figures) | 400 ms and 1 s | for a pause, 245 to **415 ms** and 0.5 to **1.07 s**; for a cut, 204 to 354 ms and 0.6 to 0.7 s |
| [four times the writes](../credits.md#a-flood-of-writes-alone) that a gateway can carry | 90 % of its best rate, and no stall of 3 s | 93 % or more on a full link, and [**76 to 90 %** on a full core](../places.md#a-flood-of-writes); at most 2.8 s |
| [two and four times the load](../places.md#one-gateway-on-one-core-at-two-and-four-times-its-capacity) that a gateway's core can carry | no read fails, and p99 is within twice the bucket's 193 ms | none failed; 150 to 227 ms in a lasting overload, but **378 to 888** in the 8 s after a step from idle |
| 1.5 times what gateways can carry | throughput within a tenth | **not shown**: links were 92 % full, but it swung widely |
| a gateway's cores are full | what is admitted stays quick | **[still open](../../docs/known-issues.md)** |

## Control traffic

`mayfly-lab control --ramp 10s --idle 4s --load 4s`, once on an earlier build, slowed four times: 72 gateways in three zones, 20,000 instances and 5,000 agents. Instances and agents run many to a process, and objects have 20 KiB. Nothing failed.

| | share of the gateways' cores | a gateway's descriptors | the members' cores | waits, p50/p99 ms |
| --- | --- | --- | --- | --- |
| no agents | 0.9 % | 1,458 | 3.1 | |
| all agents start within 10 s | 3.9 % | 3,123 | 3.4 | 54/56 to the first answer |
| idle | 3.1 % | 3,123 | 3.3 | |
| 2,900 PUTs and 11,600 GETs a second | 9.1 % | 3,608 | 4.3 to 8.3 | 191/**791**, in a run of its own, and **236/972** |

## Witnessed and linked writes

These are medians over the bare bucket's, in one run of `bin/mayfly bench writes --duration 5s --scratch /dev/shm` at 505ead59, on 14 cores with none withheld.
On a server other than S3, a PUT of up to 1 MB took 2.6 to 2.8 times the bucket's time, an upload by the CLI 1.4 to 1.9 times, and a Nextflow-like task 1.06.
A linked PUT of 1 kB took **2.09** (goal 2), one of 10 MB 1.32, and a linked upload by the CLI 1.08.

## The catalog

[One run each](final-figures.md#the-catalog) of `mayfly-lab full-catalog`, beside some other work. The second had 14 cores, and wrote three checkpoints under load.

| | goal | three members: `--objects 20000000 --mix --rounds 1` | one: `--objects 100000000 --parts 1 --up=--lone-member --commits 2000 --rounds 12` |
| --- | --- | --- | --- |
| a member's disk, and its memory at most, GB | any, 4 | 5.1, 1.9 | 6.8, 1.7 |
| p99s of HEAD and PUT, over a nearly empty catalog's | 1.5 | 1.17, 0.99 | 1.13, 0.99 |
| commits a second | 20,000 | 32,100 | 32,400 |
| lookups a second | 100,000 | 308,000 | 204,000 |
| listings of 100 keys a second | 10,000 | 26,000 | 21,500 |
| their p99 at 200 tasks a second | 25 | 8 | 10 |
| seconds to the first answer after every disk is lost, at worst | 20 | 8.9 | 7.6 |

Beside eight streams of DeleteObjects, which remove 8,700 keys a second, a PUT of 1 kB to another bucket takes 91 ms at the median and not 78. The goal is twice its calm time ([one run](../leaders-queue.md#measurements)).

| processor time in all roles, in [one run each](../small-requests.md#processor-time) | at 300 a second | at 1,500 | goal |
| --- | --- | --- | --- |
| a PUT of 12 kB, core-ms | **12.3** | **6.5** | 4.45 |
| a GET of 12 kB from instances, core-ms | **6.4** | **4.0** | 2.0 |

At 200 tasks a second the catalog's leader takes **2.4 to 2.6** of its four cores, where the goal is 2.

## Upkeep

One run of `journal/trials/upkeep.sh 100` at `3ead8562`, with 100,000 objects of 5 kB. A backup of an empty store takes 4 to 5 s.

| | | goal |
| --- | --- | --- |
| a first backup, objects a second; and without those seconds | **3,180**; 3,680 | 3,500 |
| a repeat with no changes, over the first backup's time; and without those seconds | 0.39; 0.28 | |
| garbage freed, segments a second | **5,910** | 6,000 |

A repeat still scans the catalog and lists the target, so [its time is not in proportion to the changes alone](../upkeep-rates.md#what-a-repeat-costs).

## The promises

[Recordings of 1.7 million requests](promises-under-load.md), at up to 2,600 a second while nodes failed, and [a soak of 1.4 million operations](aimed-faults-after-f7dd1c64.md#the-soak) lost nothing, and gave no wrong answer.
**Several of those runs failed for their times**, mostly on full cores. [The runs with power losses](power-losses.md) were of earlier builds, which [could lose data](../../CHANGELOG.md#b4d63ebe) in ways that they missed.
[The known issues](../../docs/known-issues.md#what-the-tests-miss) say where the checks stand.

The journal has [earlier results](baseline-results.md).
