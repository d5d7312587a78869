Stands

# Misses

## The problem

At Larkspur's [simulated peak](runs/simulated-day.md), 5,000 instances hold about fifteen minutes of writes, and 2.2 % of reads come
later than that. So the slowest 1 % are all misses, and for the AWS CLI p99 was 96, 189 and 2,298 ms for 10 MB, 100 MB and 2 GB.
The goal was 45, 130 and 1,200 ms with the same fleet.

Those three waits have different causes. A miss of 10 MB is one trip to the bucket, and only a hit can shorten it. A miss of
100 MB is two trips, one after the other, because the CLI asks for ten ranges at a time. A miss of 2 GB is 24 trips.
So memory should go to small objects, and large ones should make their trips at the same time.

## What was built

*Tails [are no longer left in the bucket](bugs/hot-tail-stays-in-the-bucket.md). The figures below were taken while they were.*

| mechanism | where | what it does |
| --- | --- | --- |
| Heads age slowly | [`pool/position.go`](../internal/fleet/pool/position.go) | In a full pool, an object's first 30 MiB may stay idle three times as long as the rest. |
| Tails stay in the bucket | the same | While the pool is evicting recent data, what lies beyond 128 MiB is not placed. It is brought back only if it is read twice within 20 s. |
| Read-ahead across ranges | the gateways, until [the agent took it over](agents-table.md#across-ranges) | A range of a download starts the fetches of those 10, 20 and 30 ranges later, if memory lacks them. |
| A longer window | [`datapath/stream.go`](../internal/datapath/stream.go) | A long read that needs the bucket looks 320 MiB ahead, and not 128. |

The ranges of one download need not meet on a gateway. The shard's owner lets one gateway claim each early fetch, and refers the
gateway that later gets the range to it. A stripe's position is worked out from its name and size, so nothing new is stored or sent.

## The options, simulated

One run each, at a fifth of the size, up to the end of the first peak. The variants are in `abe6912` and `09a5675`.

    bin/mayfly-lab simulate --scale 0.2 --max-instances 1000 --duration 10h25m --churn 50 --part-size 8MiB --range-size 8MiB

"Ageing" is how much faster the bodies (up to 128 MiB) and the tails age than the heads.

| read-ahead | ageing | tails left | p99 at the peak, ms | p50 of 2 GB | stages' reads from memory | GB-s per GB |
| --- | --- | --- | --- | --- | --- | --- |
| no | 1, 1 | no | 96, 189, 2,296 | 807 | 98.0 % | 24.9 |
| no | 2, 6 | no | 89, 173, 2,286 | 809 | 95.7 % | 25.0 |
| yes | 1, 1 | no | 96, 106, 840 | 807 | 97.8 % | 24.8 |
| yes | 2, 6 | no | 87, 107, 846 | 802 | 96.4 % | 25.1 |
| yes | 3, 6 | no | 37, 107, 835 | 802 | 95.7 % | 25.0 |
| yes | 3, 6, and a tail's first miss is not refilled | no | 36, 107, 840 | 803 | 95.5 % | 24.5 |
| yes | 4, 4 | no | 36, 107, 833 | 804 | 96.4 % | 25.2 |
| yes | 3, 3, with heads of 12 MiB | no | 37, 107, 850 | 805 | 97.2 % | 25.1 |
| yes | 1, 1 | yes | 93, 105, 824 | 678 | 86.5 % | 22.6 |
| yes | 2, 2 | yes | 37, 106, 822 | 678 | 86.6 % | 22.7 |
| yes | 3, 9 | yes | 35, 107, 823 | 678 | 85.3 % | 22.6 |
| **yes** | **3, 3** | **yes** | **35, 107, 827** | 686 | 87.2 % | 23.2 |

Read-ahead alone meets the goals for 100 MB and 2 GB, and only ageing meets the one for 10 MB. That p99 is a cliff: it is about 36 ms
while under 1 % of small reads miss, and about 90 ms otherwise. Ageing of 2 was enough only with tails left out, so 3 leaves slack.
A third rate for tails added nothing, and was removed.

Leaving tails out is not needed for the goals. It stays because it saves 7 % of the instances' time, makes the median read of 2 GB
15 % quicker, and took the busiest second from 10,900 to 13,900 calls down to 8,700 to 9,600, where this fleet's limit is 10,000.

## At full size, simulated

The whole day with 5,000 instances, 50 % churn and three storms, at `5243688`. Each request goes to any of 20 gateways.

    bin/mayfly-lab simulate --churn 50 --part-size 8MiB --range-size 8MiB --read-lag 150s     # about 20 minutes

| | lag 60 s | **lag 150 s** | lag 300 s | 150 s, one PUT and one GET |
| --- | --- | --- | --- | --- |
| p99 at the peak: 10 MB, 100 MB, 2 GB, in ms | 34, 88, 824 | **37, 107, 823** | **95**, 108, 817 | 36, 131, 1,500 |
| p99 in a storm | 39, 104, 892 | **40, 107, 872** | **94**, 108, 860 | 40, 131, 1,500 |
| from memory over the day, by size, in % | 99.98, 99.6, 66 | 99.55, 97.3, 59 | 97.65, 91.4, 52 | 99.49, 97.4, 59 |
| calls in the busiest second (limit 50,000) | 41,100 | 38,600 | 38,400 | 41,300 |
| bucket reads (one prefix: 5,500) | 10,800 | 12,200 | 12,100 | 7,100 |
| those of recovery (its budget: 3,000) | 2,979 | 2,969 | **3,418** | **3,883** |

Single PUTs that are read as the CLI does, up to 11:00, give 42, 100 and 927 ms. They still make too many calls when their ranges are
spread: 76,400 in the busiest second, with 25,300 bucket reads.

At a lag of 300 s, 2.4 % of small reads miss, and their p99 is the bucket's. One stream carries 1.4 GB/s in the model, so the last
column cannot go below 1,430 ms; it was 2,068.

The model now has the limit of ten calls a second for each function, and runs the product's own rule for staying awake and its own
tracker of downloads. It still gives gateways endless memory, so a read-ahead is never skipped for lack of it. It does not ask
the bucket early for a holder that the limit delays, as the product does.

## On real processes

"Old" is `49d76cd`, the commit before these mechanisms. Old and new ran alternately.

### A working set twice the fleet's memory

200 instances of 96 MiB hold 9 GB of objects, and readers choose among 18 GB, with a median lag of 8 s. That misses more often than
Larkspur's peak, so that a short run has misses to count. Three runs each of `49d76cd` and `5243688`, on a machine that ran nothing else.

    bin/mayfly bench overflow --against none --warmup 14s --duration 25s --scratch /dev/shm
    bin/mayfly-lab simulate --steady --sticky --gateways 2 --scale 0.04 --max-instances 200 --instance-memory 96MiB \
      --read-lag 8s --churn 0 --stream-rate 2280MB --part-size 8MiB --range-size 8MiB --duration 60m

| | old: model | measured | new: model | measured, runs 1 and 3 | run 2 |
| --- | --- | --- | --- | --- | --- |
| reads of 10 MB that miss (measured: over 65 ms, of 375) | 13 % of all bytes | 9 to 12 % | 4.6 % | 3.5, 4.0 % | **91 %** |
| 100 MB, p50 in ms | 63 | 76 to 82 | 63 | 74, 79 | **1,556** |
| 100 MB, p99 of 138 | 192 | 203 to 206 | 106 | 132, 132 | **18,490** |
| 2 GB: the model's p99, and the slowest of 4 | 2,294 | 2,351 to 2,391 | 944 | 1,035, 1,051 | **20,921** |
| from memory | 87 % | 87 to 88 % | 71 % | 85 % | 58 % |
| GB-s per GB | 20.1 | 24.3 to 26.7 | 16.9 | 21.0, 21.6 | 120 |

**The second run of the new code collapsed, and we do not know why.** No read failed or was wrong, and 19 writes were refused. It took
181 s by an outside clock, and yet a limit of 130 s did not end it. It used no more processor time than the others, and the old
code's run just before it took 21 s too long. So we suspect the virtual machine, but its logs are gone.

Two more pairs at half the size, on a shared machine, did not collapse. Reads of 10 MB over 65 ms fell from 24 and 28 of 225 to 7 and 9,
and the slowest of 2 GB from 1.6 s to 1.1. The slowest of 82 reads of 100 MB hardly moved: 193 and 195 ms, then 190 and 160.
The gateways' share from memory fell from 80 % to 52 %, and the bucket sent a quarter more than that accounts for. Probably a download that
reads ahead outruns its refills, which then read the bucket again. The model does not count those reads.

Four later runs of the full-size command, two of `67375d4` and two of the variant below, on an otherwise idle machine, did not collapse. Their p99s were 92 to 94 ms
at 10 MB and 107 to 148 at 100 MB, and the slowest read of 2 GB took 957. In the variant a refill kept its reader's pieces while it waited for its turn. That changed
nothing, because at this size the bucket sent only what readers had missed (85 % came from memory by both counts), so it was not kept.

**The model's error.** Its share of small reads that miss is right to about one point. Real medians are 1.2 to 1.3 times its own, real p99s that are
misses 1.05 to 1.25 times, and the bill 1.2 to 1.3 times. With those factors the peak's 107 and 823 ms become about 133 and 920, so the goal of 130 is
borderline. The 37 ms is a p99 of hits, where [the model is kinder still](runs/simulated-day.md#the-models-error), so 45 ms is met in simulation only.

### Each way of reading ahead, by itself

One client reads 2 GB with no instances, so eviction plays no part. Medians in ms, of three short runs each on a shared machine.

    bin/mayfly bench cold-long --against none --duration 16s --warmup 0s --seed 2 --scratch /dev/shm

| | old | new, `6b8a6df` |
| --- | --- | --- |
| as the CLI, on one gateway | 2,248 to 2,283 | 640 to 645 |
| as the CLI, each range to any of four gateways | 2,256 to 2,278 | 671 to 673 |
| one stream | 1,506 to 1,525 | 686 to 735 |
| ten ranges, which were already limited by memory | 680 to 734 | 661 to 679 |
| bytes fetched for each byte read | 1.002 | 1.012 to 1.015 |
| a gateway's peak memory, MB | 506 to 607 | 692 to 712 |

At first the CLI's slowest reads took 1,700 ms. A claim kept other gateways off its rows for 1.5 s, long after they had been taken, so a second
download of the object found neither a claim to make nor bytes to take. A claim now excludes others for 250 ms. Random ranges were tried only on the
tracker, which names one range or fewer for every fifty.

### A miss against the bare bucket

Objects that are only in the bucket, on a fleet that starts empty and refills. One short run each on a shared machine, with 11 to 47 reads
in a cell, so each figure is the slowest read, in ms.

    bin/mayfly bench cold-ranges --duration 15s --warmup 0s --up=--gateways=4 [--part-size 5MiB]

| 10, 30 and 64 MB | as the CLI | in ten ranges |
| --- | --- | --- |
| the bare bucket | 243 to 256 | 95 to 104, 117 to 119, 153 to 155 |
| Mayfly, written in one PUT | 101, 107, 137 | 103, 102, 130 |
| Mayfly, written in parts of 5 MiB | 100, 98, 126 | 92, 95, 133 |
| the first round's product, one PUT | 112, 130, 135 | 112, 108, 115 |
| Mayfly, at a load of 146 on 32 cores, in any shape | 249 to 420 | 211 to 440 |

A review had seen about 400 ms for the CLI. No shape of upload gave that here, not even with the first round's product. We saw it only when the
machine's cores were full, so nothing was changed for it. At 10 MB in ten ranges Mayfly is level with the bucket, and no better.

## What it costs

- **The bucket is read twice as hard at the peak:** 12,200 requests in the busiest second, against about 6,000. That needs a bucket
  that S3 has split into at least three partitions. The fees for misses are $6 an hour.
- **A tail that was left out cannot be read while the bucket is unreachable.** `mayfly warm` still loads and pins all of an object.
- **A gateway holds more.** One cold download keeps up to 320 MiB in flight. Read-ahead across ranges stops when half the memory
  for reading is in use, and what nobody comes for is dropped after 1.8 s. `mayfly_read_ahead_unused_bytes_total` counts it.
- Each range of a large download asks the shard's owner one more question, or up to three if its ranges are spread.
- Recovery passed its budget in two of the four days, for a second at least. [A cause was found later](bugs/recovery-passes-its-budget.md).
- Parts of several stripes each, such as 64 MiB, are taken to be nearer the start than they are. They are kept longer than need be.

## Wrong guesses

- We expected eviction by position to do most of the work. For the CLI it helps only objects that are all head, since a download waits
  for the slowest of its ten ranges.
- We expected read-ahead to need all of a client's ranges on one gateway. Spread over twenty, the simulated p99s were within 2 ms of that.
- We expected the shape of an upload to explain the slow cold reads. All three shapes behave alike.
