Record

# Larkspur's day, simulated

No machine here holds 3 TB. `lab/bench/daysim` runs the product's own `pool.Pool`, 40 shards of it, against models of
the platform, the bucket and the gateways. Every figure is **simulated** unless it says otherwise.

**The waits below are withdrawn.** The model's gateways have no limit on their links, and [real ones do](../measuring-the-peak.md). The day no longer prints waits.

    bin/mayfly-lab simulate        # 9 to 11 minutes on one core, 14 to 18 at 50 % churn; 2.5 GB of memory

## The day

Larkspur gave the totals. The rest is assumed, and the hit rate depends on it.

- 60 TB written: 0.25 GB/s all day, and peaks of 6 GB/s at 10:00 and 15:00. Sizes are 10 MB, 100 MB and 2 GB,
  each in one PUT and one GET unless a column says otherwise. Each request goes to any of 20 gateways.
- Each object is read 3.75 times, after a log-normal lag with a median of 150 s. 3.7 % of reads come more than
  15 minutes later. Nothing is deleted.
- 300 GB of shared references take 2.5 GB/s at the peak. A scan of 7.2 TB of cold data runs through the second peak.
- 3.5 % of instances die an hour, and 8 % within a minute at 09:00, 10:00 and 15:00. All deaths are silent.

## Results

These are from before eviction by position and read-ahead across ranges. [misses.md](../misses.md) has the days since.

All at full size, with the pool of `4cca84c`. "Parts" is `--part-size 8MiB`, and "ranges" `--range-size 8MiB`: a HEAD, then
ten at a time. Together they are the AWS CLI.

| | as above | `--churn 50` | parts | parts, `--churn 50` | parts, ranges | ranges |
| --- | --- | --- | --- | --- | --- | --- |
| p99 at peak: 10 MB, 100 MB, 2 GB, in ms; within 4 in a storm | 94, 159, 2,068 | 95, 159, 2,068 | 94, 159, 1,551 | 94, 159, 1,552 | 96, 189, 2,298 | 96, 181, 2,163 |
| stages' reads from memory | 97.8 % | 97.7 % | 97.8 % | 97.7 % | 97.8 % | 97.8 % |
| all bytes, the scan included | 94.2 % | 94.1 % | 94.2 % | 94.1 % | 94.2 % | 94.4 % |
| invocations in the busiest second (limit 50,000) | 42,300 | 43,900 | 44,800 | 42,700 | 43,000 | **96,500** |
| those refused, for finding an instance awake | 6,600 | 6,900 | 7,500 | 7,100 | 6,700 | 58,900 |
| bucket writes (one prefix: 3,500) | 2,500 | 2,600 | 2,300 | 2,300 | 2,300 | 2,800 |
| bucket reads (one prefix: 5,500) | 5,400 | **6,000** | 5,300 | **6,300** | **5,507** | **11,100** |
| those of recovery (its budget: 3,000) | 2,700 | 2,846 | 2,677 | 2,728 | 2,528 | 2,699 |
| minutes with over 5 % of stripes degraded | 8 | 21 | 5 | 11 | 6 | 13 |
| time, calls, bucket requests | $111, $68, $92 | $153, $72, $105 | $110, $67, $79 | $140, $69, $89 | $110, $67, $80 | $112, $74, $98 |

The pool holds about 2,500 instances at night and 5,000 around the peaks, with at most 5.3 TB in them. A shard's
directory takes 7 MB, or 12 with parts, and a gateway of 20 owns two. The dollars leave out gateways, the catalog and
storage, and those for time are [too low](#the-models-error). Another seed for parts gave 42,300 invocations and **5,640** bucket reads.

## What it shows

- **At the peak, p99 is a miss.** The full pool holds 15 minutes of writes. Once over 1 % of reads come later than
  that, the slowest 1 % are bucket reads, and storms hardly show beside them. The cure is a higher cap, not recovery.
  With `--read-lag 60s`, the earlier model of `cd4b1b7` had 99.8 % from memory, and p99s of 42, 119 and 1,527 ms.
- **Invoke is the first limit.** It took [three changes](../fewer-invocations.md) to get inside it. One has recovery wait out a
  peak, so stripes stay degraded for longer: it was 2 to 5 minutes. The share from memory did not fall.
- **The last column is outside it**, unless the balancer keeps a client to one gateway: 43,400 with `--sticky`.
- **Misses need more than one prefix.** A missed stripe is ten GETs, or five. Segments are hashed over 256 prefixes, but a new
  bucket that S3 has not yet split would throttle the scan.
- **Recovery passed its own budget**, which was [a bug](../recovery-source.md#the-budget).
- At `cd4b1b7`, spare parity for first stripes cost 5 % more calls, $10 a day and 0.2 points of the share from memory
  (`--spare-parity 0`). At the peak it saved 3 ms at the median and nothing at p99, where the reads are misses.

The simulator waits for memory more than it computes. Keeping each instance's chunks in a log and not a map removed a fifth of
its profile. The largest part left at 50 % churn is the pool's own walk of a shard's directory after each death.

## The model's error

The model now has refused invocations, an idle link's burst, and holders that share a read as they wake. One connection's
speed is a flag; here it is the 2.28 GB/s of a bare relay (`mayfly bench relay`). Nothing was fitted to the runs below. All have
200 instances of 256 MiB.

    bin/mayfly-lab simulate --steady --sticky --max-instances 200 --instance-memory 256MiB --read-lag 5s --stream-rate 2280MB \
      --gateways 8 --scale 0.02 --duration 60m [--part-size 8MiB]
    bin/mayfly bench peak --against none --streams 1 --read-rate 500MB --write-rate 120MB --hot 5GB --duration 120s \
      --up=--gateways=8 [--part-size 8MiB]

**Counts**, against three runs of each on 12 cores that were shared with other work:

| | PUTs: model | measured | parts: model | measured |
| --- | --- | --- | --- | --- |
| calls per GB that ran | 929 | 907 to 973 | 1,052 | 981 to 1,023 |
| calls per GB that were refused | 64 | 92 to 118 | 75 | 98 to 124 |
| bucket requests a second | 34 | 38 to 39 | 30 | 48 to 49 |
| GB-s per GB | 20.1 | 39 to 44 | 20.1 | 34 to 44 |
| 100 MB, p50 and p99 | 64, 80 | 120, 387 | 70, 85 | 113, 463 |

**Times**, against quieter runs with two gateways: the same PUTs at `ff2f51c` on 8 cores, and
[`bench peak-parts`](../fewer-invocations.md#what-it-costs) on 20 (`--scale 0.04`; the real reads are of three shapes, the model's of one).

| p50, p99 in ms | PUTs: model | measured | parts: model | measured |
| --- | --- | --- | --- | --- |
| 10 MB | 22, 32 | 25 to 26, 61 to 76 | 22, 34 | 27, 52 |
| 100 MB | 64, 80 | 61 to 65, 171 to 198 | 70, 85 | 76, 160 |
| 100 MB, as the CLI reads | | | 62, 79 | 75, 140 |
| 2 GB, p50 | 936 | 967 to 1,141 | 904 | 962 |
| calls per GB: ran, refused | 929, 36 | 969 to 1,001, not counted | 937, 70 | 882 to 936, 77 to 80 |
| GB-s per GB | 20.1 | 28.9 to 30.5 | 19.7 | 24.1 to 25.2 |

- **Calls that run are within 8 %.** Real refusals are 1.1 times the model's with processors to spare, and up to 1.8 times without.
  That would add up to 6,300 to the day's busiest second, a little more than its slack.
- Real medians are 0.95 to 1.3 times the model's, whose own were 1.2 to 1.6 times too long.
- **Real p99s are 1.5 to 2.5 times the model's, and the real bill for time 1.2 to 1.5 times**; on the crowded machine, five times and
  twice. Both errors grew. The model has no processors, and its slow transfers used to make up for that by accident.
- Bucket requests leave out the commit log's, of which each part makes one.

Also left out: duplicates, gateways' links and caches, and throttling.

## Homes and batches

The model now reads each stripe at its home, serves young stripes from there, places them in batches, and has eight wide parts. So `--sticky` is gone. The figures above are from before that.
Its error was not measured again, and it still has no relays, no caches and no sharing between readers, so its bill errs high.
