# Misses

## The problem

At Larkspur's [simulated peak](simulated-day.md), 5,000 instances hold about fifteen minutes of writes, and 2.2 % of reads come
later than that. So the slowest 1 % are all misses, and for the AWS CLI p99 was 96, 189 and 2,298 ms for 10 MB, 100 MB and 2 GB.
The goal was 45, 130 and 1,200 ms with the same fleet.

Those three waits have different causes. A miss of 10 MB is one trip to the bucket, and only a hit can shorten it. A miss of
100 MB is two trips, one after the other, because the CLI asks for ten ranges at a time. A miss of 2 GB is 24 trips.
So memory should go to small objects, and large ones should make their trips at the same time.

## What was built

| mechanism | where | what it does |
| --- | --- | --- |
| Heads age slowly | [`pool/position.go`](../internal/pool/position.go) | In a full pool, an object's first 30 MiB may stay idle three times as long as the rest. |
| Tails stay in the bucket | the same | While the pool is evicting recent data, what lies beyond 128 MiB is not placed. It is brought back only if it is read twice within 20 s. |
| Read-ahead across ranges | [`tier/ahead.go`](../internal/tier/ahead.go), [`tier/downloads`](../internal/tier/downloads/downloads.go) | A range of a download starts the fetches of those 10, 20 and 30 ranges later, if memory lacks them. |
| A longer window | [`tier/stream.go`](../internal/tier/stream.go) | A long read that needs the bucket looks 320 MiB ahead, and not 128. |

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

At a lag of 300 s, 2.4 % of small reads miss, and their p99 is the bucket's. One stream carries 1.4 GB/s in the model, so the last
column cannot go below 1,430 ms; it was 2,068.

The model now has the limit of ten calls a second for each function, and runs the product's own rule for staying awake and its own
tracker of downloads. It still gives gateways endless memory, so a read-ahead is never skipped for lack of it. It does not ask
the bucket early for a holder that the limit delays, as the product does.

## On real processes

REAL

## What it costs

- **The bucket is read twice as hard at the peak:** 12,200 requests in the busiest second, against about 6,000. That needs a bucket
  that S3 has split into at least three partitions. The fees for misses are $6 an hour.
- **A tail that was left out cannot be read while the bucket is unreachable.** `mayfly warm` still loads and pins all of an object.
- **A gateway holds more.** One cold download keeps up to 320 MiB in flight. Read-ahead across ranges stops when half the memory
  for reading is in use, and what nobody comes for is dropped after 1.8 s. `mayfly_read_ahead_unused_bytes_total` counts it.
- Each range of a large download asks the shard's owner one more question, or up to three if its ranges are spread.
- Recovery passed its budget in two of the four days, for a second at least. We have not found out why.
- Parts of several stripes each, such as 64 MiB, are taken to be nearer the start than they are. They are kept longer than need be.

## Wrong guesses

- We expected eviction by position to do most of the work. For the CLI it helps only objects that are all head, since a download waits
  for the slowest of its ten ranges.
- We expected read-ahead to need all of a client's ranges on one gateway. Spread over twenty, the simulated p99s were within 2 ms of that.
