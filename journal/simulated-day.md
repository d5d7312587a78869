# Larkspur's day, simulated

No machine here holds 3 TB. `lab/daysim` runs the product's own `pool.Pool`, 40 shards of it, against models of
the platform, the bucket and the gateways. Every figure is **simulated** unless it says otherwise.

    bin/mayfly-lab simulate        # 9 minutes on one core, 16 at 50 % churn; 2 GB of memory

## The day

Larkspur gave the totals. The rest is assumed, and the hit rate depends on it.

- 60 TB written: 0.25 GB/s all day, and peaks of 6 GB/s at 10:00 and 15:00. Sizes are 10 MB, 100 MB and 2 GB,
  each in one PUT.
- Each object is read 3.75 times, after a log-normal lag with a median of 150 s. 3.7 % of reads come more than
  15 minutes later. Nothing is deleted.
- 300 GB of shared references take 2.5 GB/s at the peak. A scan of 7.2 TB of cold data runs through the second peak.
- 3.5 % of instances die an hour, and 8 % within a minute at 09:00, 10:00 and 15:00. All deaths are silent.

## Results

All at full size, with the pool of `cd4b1b7`.

| | as above | `--churn 50` | `--read-lag 60s` | `--part-size 8MiB` |
| --- | --- | --- | --- | --- |
| p99 at peak: 10 MB, 100 MB, 2 GB, in ms | 94, 159, 2,068 | 95, 159, 2,071 | 42, 119, 1,527 | 94, 158, 1,516 |
| p99 in a storm | 95, 159, 2,070 | 95, 159, 2,071 | 49, 131, 1,586 | 94, 158, 1,517 |
| stages' reads from memory | 97.7 % | 97.6 % | 99.8 % | 97.7 % |
| all bytes, the scan included | 94.2 % | 94.0 % | 96.1 % | 94.2 % |
| invocations in the busiest second (limit 50,000) | 46,200 | 46,700 | 46,500 | **66,000** |
| bucket writes (one prefix: 3,500) | 2,700 | 2,600 | 2,700 | 2,400 |
| bucket reads (one prefix: 5,500) | 5,400 | **6,400** | 4,800 | **9,800** |
| those of recovery (its budget: 3,000) | 2,684 | 2,756 | 2,664 | 2,690 |
| minutes with over 5 % of stripes degraded | 2 | 3 | 2 | 5 |
| time, calls, bucket requests | $159, $68, $92 | $203, $72, $104 | $157, $67, $90 | $162, $104, $84 |

The pool holds about 2,500 instances at night and 5,000 around the peaks, with at most 5.1 TB in them. A shard's
directory takes 7 MB, or 12 with parts, and a gateway of 20 owns two. The dollars leave out gateways, the catalog and
storage. Another seed for the first column, and two for the second, moved invocations by 2 % and bucket reads by 5 %.

## What it shows

- **At the peak, p99 is a miss.** The full pool holds 15 minutes of writes. Once over 1 % of reads come later than
  that, the slowest 1 % are bucket reads, and storms hardly show beside them. The cure is a higher cap, not recovery.
- **Invoke is the first limit.** An earlier model gave 55,100 a second, because it lacked the larger chunks of large
  objects. The drop is the model's, not a gain. And a part of 8 MiB, as the AWS CLI writes, is a stripe by itself, which
  wakes its own 14 holders. The model does not even count calls that find an instance awake. So a quota of 5,000 is too
  small: ask for 10,000.
- **Misses need more than one prefix.** A missed stripe is ten GETs. Segments are hashed over 256 prefixes, but a new
  bucket that S3 has not yet split would throttle the scan.
- **Recovery passed its own budget**, which was [a bug](recovery-source.md#the-budget).
- Spare parity for first stripes costs 5 % more calls, $10 a day and 0.2 points of the share from memory
  (`--spare-parity 0`). At the peak it saves 3 ms at the median and nothing at p99, where the reads are misses.

## The model's error

The same load, 0.5 GB/s read and 0.12 GB/s written on 200 instances of 256 MiB, at `ff2f51c`. The real one ran with
three seeds on a quiet machine of 8 cores.

    bin/mayfly-lab simulate --steady --scale 0.02 --max-instances 200 --instance-memory 256MiB --read-lag 5s --duration 60m
    bin/mayfly bench peak --against none --streams 1 --read-rate 500MB --write-rate 120MB --hot 5GB --duration 120s

| | model | measured |
| --- | --- | --- |
| 10 MB, p50 and p99 (900 reads a run) | 32, 43 ms | 25 to 26, 61 to 76 ms |
| 100 MB, p50 and p99 (330 reads) | 97, 114 ms | 61 to 65, 171 to 198 ms |
| 2 GB, p50 (9 reads) | 1,481 ms | 967 to 1,141 ms |
| from memory | 99.9 % | 100 % |
| instances | 200 | 200 |
| calls per GB | 957 | 969 to 1,001 |
| GB-s per GB | 28.8 | 28.9 to 30.5 |
| bucket requests a second | 34 | 38 to 39 |

Calls and the bill agree within 6 %, and bucket requests within 13 %; the model leaves out the commit log's. **The times are
rough.** Its medians are 1.2 to 1.6 times too long, since it gives a client 1.4 GB/s and this machine was faster. The real
p99s are 1.4 to 1.8 times its own: it has no processors, and on a crowded machine they were four times. Also left out:
duplicates, gateways' links and caches, throttling, and the way a real read shares out its pieces among holders.
