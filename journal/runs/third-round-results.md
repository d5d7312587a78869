Record

# Figures up to 45033b0

These stood in [the results](../../docs/results.md) until the write path and the catalog changed. Unless a section says otherwise, they are of `1e2ebb4`, against the baseline `662a557`.

## What the fixes for correctness cost

**The figures in the sections below this one were measured before these fixes.** This table is of `ced245f` and `58e5a90`, in turn, three times each, on 32 cores that ran nothing else. Cells are the median of the three runs, and their range.
Bold ones lie above the whole earlier range. The fixes since then are in the second table.

The first part is `bin/mayfly bench --against none --duration 10s --seed 101`. The second is the median wait of one boto3 client, without retries, on `mayfly up --max-instances 64 --gateway-cache 0 --seed 1 --linked-bucket lnk`. No request failed in either.

| ms, unless said | ced245f | 58e5a90 |
| --- | --- | --- |
| scatter in one stream, 10 to 64 MB: p50 | 91 (72 to 122) | 89 (73 to 102) |
| scatter in ten ranges: p50 | 106 (97 to 129) | 93 (92 to 94) |
| and its p99 | 368 (300 to 414) | 392 (358 to 399) |
| read by the AWS CLI: p50 | 43 (42 to 44) | 43 (42 to 45) |
| written by the AWS CLI: p50 | 420 (381 to 472) | **652** (640 to 657) |
| written by htslib: p50 | 634 (622 to 668) | **1,178** (1,174 to 1,188) |
| a whole pipeline of CLI calls: p50 | 371 (361 to 372) | **619** (609 to 627) |
| PUTs to the bucket for each GB of it | 103 (102 to 105) | **137** (137 to 138) |
| GETs and HEADs | 18 (18 to 24) | **231** (227 to 237) |
| | | |
| a PUT of 1 kB | 63 (61 to 64) | **150** (146 to 153) |
| a PUT of 10 MB | 213 (211 to 216) | **366** (364 to 368) |
| an upload of two such parts | 438 (428 to 441) | **736** (726 to 741) |
| a PUT among 32 writers of one key | 204 (190 to 237) | **300** (298 to 306) |
| a warm read of 10 MB | 25 (25 to 25) | 24 (24 to 26) |
| a linked PUT of 1 kB | 59 (59 to 60) | **253** (250 to 264) |
| a linked PUT of 10 MB | 198 (194 to 198) | **324** (320 to 333) |
| a warm linked read of 10 MB | 86 (84 to 86) | 86 (85 to 89) |

Reads cost what they did. Writes take 1.5 to 2.4 times as long, and a small linked one four times. Each entry of the log is now stored twice, and the bucket's identity is checked beside it.
Before a write is acknowledged, [the leader looks for its segments and its gateway for its entry](../bugs/gateway-led-to-a-copy.md), which is most of the loss: before that, at `9ce725c`, a PUT of 1 kB took 84 ms and one of 10 MB 245.
A linked write also takes a lock and an entry of the log.
After a gateway's death, a linked key that it was writing [is refused for about 47 s](../bugs/linked-late-write.md), and after a rebuild of the catalog all linked keys are. Each bug's entry in [the journal](../README.md) has its own cost.

The fixes of format 5 were measured with the same client, `20a6b0f` and `2078e26` in turn. A copy and a Complete now [look for their bytes first](../bugs/restore-under-running-members.md), which is one more trip to the bucket.

| ms | 20a6b0f | 2078e26 |
| --- | --- | --- |
| a PUT of 1 kB | 149 (148 to 152) | 149 (149 to 151) |
| a PUT of 10 MB | 376 (372 to 377) | 373 (362 to 383) |
| an upload of two such parts | 763 (728 to 769) | **817** (785 to 826) |
| a copy of 10 MB | 149 (148 to 149) | **212** (206 to 212) |
| a PUT among 32 writers of one key | 303 (271 to 314) | 312 (298 to 319) |
| a warm read of 10 MB | 24 (24 to 26) | 25 (24 to 26) |
| a linked PUT of 1 kB | 253 (245 to 263) | 260 (256 to 263) |
| a linked PUT of 10 MB | 327 (317 to 352) | 348 (329 to 348) |
| a linked upload of two such parts | 986 (939 to 1,008) | 930 (929 to 989) |
| a warm linked read of 10 MB | 92 (87 to 97) | 89 (89 to 95) |

Those of format 6 were measured likewise, `32b5cf1` and `b2b8238` in turn. A copy into a linked bucket now waits for its date's second to end, and a linked Complete [takes two more commits](../bugs/linked-complete-outlasts-the-handover.md).
Why a warm linked read is slower was not traced. The copies came one behind another, so each waited for most of a second.

| ms | 32b5cf1 | b2b8238 |
| --- | --- | --- |
| a PUT of 1 kB | 151 (139 to 158) | 152 (142 to 156) |
| a PUT of 10 MB | 366 (364 to 371) | 368 (368 to 377) |
| an upload of two such parts | 808 (797 to 826) | 828 (798 to 832) |
| a copy of 10 MB | 205 (189 to 237) | 203 (202 to 208) |
| a warm read of 10 MB | 28 (26 to 28) | 26 (26 to 27) |
| a linked PUT of 1 kB | 256 (254 to 272) | 264 (261 to 271) |
| a linked PUT of 10 MB | 337 (317 to 345) | 346 (340 to 366) |
| a linked upload of two such parts | 929 (881 to 951) | **1,117** (1,100 to 1,148) |
| a linked copy of 10 MB | 471 (471 to 476) | **1,006** (1,000 to 1,010) |
| a warm linked read of 10 MB | 89 (88 to 92) | **102** (98 to 102) |

## Whole pipelines, in real time

These are of `1e2ebb4`, at 1 GB/s over loopback, on one machine of 32 cores that runs the clients and every node. They were timed in turn with the baseline, with the seeds 101, 102 and 103, and no run is left out.
The host withheld up to 2 % of the cores, in bursts, so the tails are noisy. No operation failed. **Most of these goals are missed.**

    bin/mayfly bench --rows scatter.x10,cli,cli.stage,cli.stage.nofleet,regions --against direct --duration 15s --scratch /dev/shm --seed 101

| | the bare bucket | `662a557` | now | goal | in the median run |
| --- | --- | --- | --- | --- | --- |
| scatter in ten ranges: p99 of 10 to 64 MB | 207, 194, 210 | 345, 273, 430 | 275, 282, 395 | a gain of 1 | **0.69** |
| of 64 to 512 MB | 593, 530, 504 | 598, 309, 609 | 363, 408, 439 | a gain of 1 | 1.3 |
| the whole pipeline's median, writes included | 1,637, 1,637, 2,117 | 2,947, 1,683, 2,200 | 1,791, 1,727, 2,138 | 0.9 of the bucket's | **1.05** |
| gateways' core-seconds for each GB | | 4.16, 3.56, 4.18 | 3.60, 3.44, 3.50 | 35 % less | **16 % less** |
| instances' | | 4.33, 1.74, 2.23 | 1.78, 1.62, 1.73 | 35 % less | **22 % less** |
| the AWS CLI: p99 of 10 to 64 MB | 248, 255, 253 | 69, 84, 79 | 77, 83, 69 | a gain of 3 | 3.2 |
| of 64 to 512 MB | 991, 982, 971 | 291, 244, 237 | 315, 286, 236 | a gain of 3.5 | **3.4** |
| the whole pipeline's median, writes included | 504, 514, 507 | 339, 339, 347 | 355, 351, 351 | | 0.69 of the bucket's |
| gateways' core-seconds for each GB | | 3.69, 3.54, 3.65 | 3.40, 3.46, 3.27 | 35 % less | **7 % less** |
| instances' | | 2.42, 2.30, 2.40 | 2.16, 2.28, 2.14 | 35 % less | **10 % less** |
| several files at once by the CLI, among many small ones: p99 of 10 to 64 MB | 266, 258, 257 | | 289, 159, 162 | a gain of 3 | **1.6** |
| of 64 to 512 MB | 1,009, 979, 1,024 | | 598, 293, 410 | a gain of 3.5 | **2.5** |
| the same with no instances: 10 to 64 MB | 264, 258, 260 | | 312, 168, 182 | a gain of 1 | 1.4; the worst has **0.85** |
| 64 to 512 MB | 1,008, 928, 977 | | 744, 444, 536 | a gain of 1 | 1.8 |
| a chain of region reads on a popular file: p99 | 798, 784, 798 | | 562, 442, 540 | a gain of 2 | **1.5** |

The rows of core-seconds compare the medians of the three runs. About half of the gateways' saving may be [the local cluster's share of the cores](../small-calls-first.md#the-local-cluster), which is no gain for a deployment.
**The region reads pay for the local cluster's fast link**, since more is fetched before a client hangs up. With `--up=--gateway-flag=--network-gbit=25` their p99 was 379, 356 and 341, which meets the goal.
The variants add `--up` with these flags, and each cell has the three p99s:

| | scatter, 10 to 64 MB | to 512 MB | CLI, 10 to 64 MB | to 512 MB | goal |
| --- | --- | --- | --- | --- | --- |
| `--tls --https` | 892, 392, 505 | 1,134, 847, 765 | 123, 116, 221 | 386, 363, 491 | 1.3 times the plain p99; the medians are **1.8, 2.1, 1.6 and 1.35** times |
| `--profile rough` | 248, 362, 343 | 371, 496, 484 | 150, 123, 130 | 451, 394, 395 | 1.5 times; they are 1.2, 1.2, **1.7** and 1.4 times |

The small uploads take about a fifth longer than the bucket's at the median, so the scatter's whole pipeline gains nothing. In a burst the machine's cores are full, and a slow read's time is spread over every step.
The processor time that remains is spread too, over the kernel's copying and waking, page faults, hashing and invocations, and [what else was tried](../instance-processor-time.md#what-lost) gained little.

## Lookups on full cores

A gateway of `1e2ebb4` is held to two cores, and gets 200 HEADs a second. The goal is a p99 of at most 5 times the idle one.

    bin/mayfly bench lookups --duration 6s --scratch /dev/shm --seed 101

| HEAD's p99 | idle | beside 32 downloads | beside 48 uploads |
| --- | --- | --- | --- |
| three runs | 4.4, 3.8, 3.9 | 20.3, 17.2, 16.9 | 15.4, 21.5, 34.1 |
| times the idle one | | 4.6, 4.5, 4.3 | 3.5, **5.7, 8.7** |

Before bulk work [took turns](../small-calls-first.md), downloads made it about 30 times. The price is that two full cores download about a fifth less.
