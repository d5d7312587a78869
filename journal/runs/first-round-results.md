Record

*These are the first round's results, as they stood at `e720583` on 2027-01-05. [journal/second-round-results.md](second-round-results.md) has the present ones.*

# Performance

Every figure is from the stand-ins on one 32-core virtual machine, with every byte checked. None is from AWS. Waits are in
ms. [benchmarks.md](../../docs/testing/benchmarks.md) describes the scenarios, [failures.md](failures-measured.md) has the three named failures, and
the journal has the way here: [the read path](../read-path.md), and [what comes before it](../before-the-first-byte.md).

## The main job

1 GB/s read and 0.24 GB/s written, open loop, profile `aws`, no gateway cache, 200 instances of 256 MiB, the bucket on disk.

`make bench BENCH='--duration 402s --warmup 5s --seed N'` at `060e666`, with seeds 1 to 3, in turn with the same on `baseline` for 150 s.
Direct reads were played in the third run only; they are set by the stand-in's delays, and repeat to 2 ms. No read or write failed.

| read | samples | p50 | p99 of each run | direct | direct ÷ worst run | goal | baseline |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 MB, 1 stream | 3,015 | 27 | 48, 48, 48 | 193 | **4.0** | 3 | 125, 103, 109 |
| 10 MB, 10 ranges | 3,015 | 29 | 48, 47, 48 | 95 | **2.0** | 1.5 | 128, 102, 104 |
| 100 MB, 1 stream | 1,105 | 66 | 122, 118, 138 | 1,193 | **8.6** | 7 | 404, 345, 317 |
| 100 MB, 10 ranges | 1,105 | 43 | 74, 77, 81 | 195 | **2.4** | 2 | 244, 130, 138 |
| 2 GB, 1 stream (maximum) | 30 | 1,043 | 1,424, 1,436, 1,685 | 22,304 | **13.2** | 12 | 1,626, 1,553, 1,668 |
| 2 GB, 10 ranges (maximum) | 30 | 738 | 949, 937, 1,067 | 2,306 | **2.2** | 2 | 1,379, 864, 841 |
| billed GB-seconds per GB | | | 24.7, 24.9, 25.0 | | | 50 at most | 31.7, 30.7, 31.3 |

The time awake costs $0.41 to $0.42 a TB, and the calls $0.18. The baseline's runs have only 412 reads of 100 MB and 11 of 2 GB in each
shape. It had no lane, so its median for 2 GB in ten ranges was better, by about 50. Part of the gain over it is the lab's: the stand-in's
network card now takes half the processor time, at the same rate and burst (up to 20 ms at p99).

**These figures need spare processors.** The machine also runs the instances, the stand-ins and the client. Held to 16 cores, runs of
45 s gave 53 to 64 at 10 MB, and 133 to 159 and 96 to 115 at 100 MB, so one goal is missed there. On 12 cores, 10 MB took 150. Two long runs of an earlier
commit (`dc7a36f`), on a host that was short of processors, missed all six goals. The picture is of a run of 40 s at `f2086c8`.

![The main job, second by second](../images/peak.png)

### After [narrow parts](../fewer-invocations.md)

`ef5fc0c` and `b2f7e8b` in turn, three times each, with the bucket in memory: `bench peak --duration 130s`, and
`bench peak-storm --part-size 8MiB`, whose calm and stormy minutes are both counted. Ranges of the runs; most are too short for a true p99.

| | one PUT: before | after | parts of 8 MiB: before | after |
| --- | --- | --- | --- | --- |
| 10 MB, either shape, p99 | 43 to 58 | 46 to 50 | 45 to 77 | 41 to 50 |
| 100 MB, 1 stream, p50 | 65 to 68 | 67 to 68 | 64 to 67 | **70 to 72** |
| and p99 | 106 to 149 | 111 to 116 | 120 to 173 | 114 to 142 |
| 100 MB, 10 ranges, p50 | 42 to 44 | 43 to 45 | 44 | **51 to 53** |
| and p99 | 66 to 86 | 69 to 81 | 70 to 127 | 74 to 102 |
| 2 GB, 10 ranges, p50 | 716 to 740 | **745 to 766** | 474 to 533 | **526 to 594** |
| invocations that ran, per GB | 891 to 920 | 894 to 923 | 1,256 to 1,282 | 893 to 932 |

### Writes

From the three long runs.

| write | p50 | tail of each run | direct | goal |
| --- | --- | --- | --- | --- |
| 10 MB, p99 | 197 | 249, **359**, 266 | 194 | 291 |
| 100 MB, maximum | 352 | 629, **1,656**, 836 | 1,197 | direct |
| 2 GB, maximum of only 14 or 15 | 3,536 | 4,017, 5,825, 4,103 | 22,298 | direct |

**One run in three missed the two smaller goals.** Writes sometimes stall for a second with the bucket on this disk, and no such stall was seen
with it on tmpfs. The likely cause, not proven, is that Mayfly takes a large object at 570 MB/s where a direct write is held to 90, and
the stand-in's one disk falls behind.

### While things fail

`mayfly bench SCENARIO --warmup 3s --seed N`, three runs each, at `d1572d4`. They are too short for a true p99. No read failed.

| scenario | result | goal |
| --- | --- | --- |
| `peak-storm`: 8 % of instances killed in 60 s | p99 is 0.63 to 1.06 times calm at 10 and 100 MB, and the slowest 2 GB read 0.87 to 1.12 times | 1.5 |
| `gateway-killed`, 20 s | p99 on the others was 0.5 to 1.9 times calm. More runs show that to be lucky: the slowest read of 10 MB, which then goes to the bucket, reached **3.7** times in five runs of `ef5fc0c`, and **3.5** in eight of `46c6cc5`; three of the 13 passed 3 | 3 |
| `leader-killed`, 12 s | 10 MB: p99 and maximum 485 to 944; p50 unchanged | report |
| `cold`, 18 s | p99 is 0.52 to 0.62 times direct at 10 MB in one stream, and **1.25**, 1.12, 1.08 in ten ranges; 0.49 to 0.72 at 100 MB in ten. 100 MB in one stream is 6.1 to 8.5 times faster. | 1.2; 4 times faster |

## The shapes that pipelines have

Runs of 10 to 20 s at `d1572d4`: three of the first two, and one of the others.

| scenario | Mayfly | against direct |
| --- | --- | --- |
| `reference`: 400 readers of one 100 MB object | p99 1,793 to 1,929. Instances send 0.5 % of the bytes read. | **1.3 times slower.** It is 40 GB through one machine's loopback; the stand-in uses `sendfile`. |
| `aws-cli`: HEAD, then 8 MiB ranges of 100 MB | p99 97 to 135 in eight runs at `46c6cc5`; 87 to 139 before [narrow parts](../fewer-invocations.md), which add 8 ms at the median | 2.8 to 3.8 times faster. Its multipart **write is 1.4 times slower**: each part is a commit. |
| `regions`: 250 kB, then hang up | first byte p99 30, last 35. 540 kB move, within twice the bytes plus a 512 KiB window. | 2.7 and 2.5 times faster. But 255 GB-seconds per GB: each read wakes a stripe. |
| `slow-readers`: 100 at 5 MB/s | 15.4 GB-seconds per GB: they keep nothing awake | not run |

## What the software costs

Profile `brief`, closed loop, three runs at `fec0722`.

| | Mayfly, GB/s | yardstick | ratio | goal |
| --- | --- | --- | --- | --- |
| 32 clients, no cache | 13.3, 12.8, 12.9 | two-hop relay: 25.8, 24.7, 26.0 | **0.52, 0.52, 0.49** | 0.60 |
| one stream, no cache | 3.0, 2.7, 2.4 | relay: 2.7, 2.8, 2.5 | 1.11, 0.98, 0.96 | 0.75 |
| skewed, 512 MiB of cache in all | 17.9, 16.8, 15.4 | nginx: 7.5, 7.2, 7.2 | 2.4, 2.3, 2.2 | 1 |

**The first goal is missed.** It was met, at 11.6 against 18.9 on the same day, until both Mayfly and the relay stopped using BBR on loopback;
the relay gained more. It works in buffers that stay in the processor's cache, where a gateway holds megabytes for each reader, and checks and decodes
them. Against a relay that uses `splice` the ratio is 0.36.

For nginx, every socket used Reno. It held 1.3 to 1.4 GB though given the same cache size. Do not read much into the ratio: under BBR, on
a busier host, it was 1.0 (9.2 to 10.3 GB/s against 9.7), and we did not find out why nginx was slower here.

| CPU-seconds per GB | gateways | instances | catalog | scheduler | bucket | client |
| --- | --- | --- | --- | --- | --- | --- |
| main job, `aws` | 2.9 | 2.0 | 0.4 | 0.7 | 0.4 | 0.5 |
| 32 clients, `brief` | 1.2 | 0.8 | | | | 0.3 |

## Dollars at Larkspur's load

Extrapolated from 25 GB-seconds and 905 calls per GB, at US list prices that were not checked against a bill. Storage in the
bucket is left out. [The simulated day](simulated-day.md) makes its own estimate, from other assumptions.

| | an hour at peak (31 GB/s) | an hour on average (60 TB moved a day) |
| --- | --- | --- |
| Mayfly: time awake | $46 | $1.04 |
| Mayfly: calls, and keeping warm | $20 | $0.58 |
| Mayfly: bucket requests | $29 | $0.70 |
| Mayfly: 32 gateways and 3 catalog members, assuming $1.70 an hour each | $60 | up to $60 |
| ElastiCache for 3 TB, without replicas or durability | $47 | $47 |
| S3 Express One Zone: fees by the GB | $123 | $2.80 |
| plain S3, in 8 MB requests | $18 | $0.40 |

**Where Mayfly loses.** Plain S3 is always cheaper, and with ten ranges it is only 2 to 2.5 times slower, and as fast when Mayfly is short of
processors. The memory is nearly
free, but the gateways are not: with them Mayfly costs more than S3 Express at any load, unless they shrink with the load or run
on the pipelines' own machines. At a sustained peak it costs more than ElastiCache even without them. It wins on one-stream reads of
large objects, and on paying nothing for memory while it is idle.

## The bottleneck that remains

At 10 MB, the platform: of a median of 27 ms and a p99 of 48, its wake-ups and bandwidth are 20 and 26 by a model. One stream of a larger
object is bound by its TCP connection, at about 2 GB/s. The rest of the tail is the processor, when large reads and writes meet on a
machine that runs everything, at 7 CPU-seconds per GB in all. A gateway's profile is flat: kernel copies, MD5 and thread wake-ups.
