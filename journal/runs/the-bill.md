Record

# The whole bill

## The problem

The simulated day cost $256, but that counted only functions and some of the bucket's requests. It left out the log, the gateways, the
catalog, storage and the way in, and took the model's time at face value. The targets, with everything counted, were $110 an hour at
the peak and $400 for the day. [docs/guide/cost.md](../../docs/guide/cost.md) has the result, which misses both. This entry says how it was reached.

## What real processes use

`lab/bench/daysim/bill` prices the simulation's counts minute by minute. What the simulation does not have, it takes from these runs. Each
is one short run on a shared machine, and the last was the most crowded.

    bin/mayfly bench aws-cli --against none --mix 10MB=15,100MB=85 --hot 5GB --zipf 0 --duration 30s --warmup 3s --seed N \
      --up='--tls --https --agents 2'
    bin/mayfly-lab simulate --steady --sticky --max-instances 200 --instance-memory 256MiB --read-lag 5s --window 1m \
      --gateways 2 --scale 0.04 --duration 30m --part-size 8MiB --range-size 8MiB

| for each GB read or written | seeds 1 and 2, at `1d940b4` | seeds 3 and 4, at `7214ee5` | the model | the bill takes |
| --- | --- | --- | --- | --- |
| instances' GB-seconds | 28.2, 26.1 | 28.3, 35.3 | 20.0 | 1.4 times the model |
| calls that ran | 989, 1,002 | 981, 937 | 895 | 1.1 times the model |
| gateways' core-seconds | 3.15, 3.17 | 3.05, 2.93 | | 3.1 |
| GB that gateways send | 1.30, 1.30 | 1.30, 1.29 | | 1.3 |
| agents' core-seconds | 1.03, 1.05 | 1.01, 0.97 | | 1.0 |
| bucket PUTs | 88, 86 | 78, 80 | | segments, and the log as below |

- The real runs have no objects of 2 GB, because a short run would see too few. Those take fewer calls, so the 1.1 errs high.
- The rate of these runs, 0.24 GB/s written, is that of Larkspur's night. Of their 97 PUTs a second, 59 are segments by arithmetic and 4 are marks, which
  leaves about 33 for the log. The formula for the log has one constant, and it was fitted to that. At the peak the appender's gap of 10 ms decides alone.
- A gateway's cores and its link fill at almost the same load: 2.6 and 2.4 GB/s.
- Not measured: the size of a call, the catalog's traffic between zones, and how many requests the real bucket would make us hedge. Together they are under $6 an hour.
- Not modelled: the gateways' caches and their sharing, which would lower the bill, and the profile `rough`, which raises the instances' time by a fifth or more.

## Fewer PUTs

Segments are the largest item that our own format decides: $27 an hour. Two designs were built. The timings are medians in ms, from three alternating
pairs of 10 s on a machine that was badly crowded, so only large differences mean anything.

    bin/mayfly bench peak --against none --write-rate 300MB --read-rate 30MB --hot 500MB --duration 10s --mix MIX [--part-size 8MiB]

| design | upload | PUTs for each GB moved | before | with it |
| --- | --- | --- | --- | --- |
| one segment for each stripe (`f93c474`) | 10 MB in parts | 425 to 310, with the log | 295, 304, 291 | 331, 309, 323 |
| | 100 MB in parts | | 452, 466, 411 | 509, 479, 496 |
| long segments in all but a blob's last two stripes (`64614cc`) | 100 MB in one PUT | 299 to 156 | 405, 467, 390 | 414, 378, 397 |
| | 1 GB in one PUT | 210 to 97 | 3,678, 1,892, 2,095 | 3,355, 1,913, 1,900 |

**One segment for each stripe** saves $13 an hour and $36 a day, and was slower in every pair. That cannot be tuned away. The bare bucket takes a part on one
connection as it arrives. A gateway receives the part first, and then makes up the time by using two connections. An upload in parts is meant to be no
slower than on the bucket, so this design lost. Packing several parts into one PUT fails for the same reason: the wait follows the PUT's length.

**Long segments** looked free. A large blob's early stripes are stored while later ones arrive, so only its end needs to be quick. The design gave each blob
a layout number, so old data still read. It halved the PUTs of large writes at no cost in time, though it does nothing for the CLI's parts, which are one stripe each.

But it failed both tests of a slow bucket. Of a bucket throttled to 20 MB/s, only 0.54 and 0.55 of the bandwidth became objects, where the tests demand 0.7. One of the two
also failed without it, at 0.69, which led to a fix of the hedging of PUTs (`b21d904`). With that fix, long segments passed that test and still failed
`TestASlowBucketIsSharedAndItsBandwidthIsNotWasted`, at 0.60. The tests were left as they are, and the design was removed (`4fc0610`).

The cause was not established. The likely one is that a stripe on one connection gets a third of the bandwidth of a stripe on three, while admission times both alike.
Anyone who takes this up again should start there. By arithmetic, it is worth about $14 an hour to clients that write single PUTs.

## What else was tried, and wrong guesses

- **We expected [leaving tails to the bucket](../misses.md) to save $15 an hour.** With the rest of that policy, it saves $4. Time and calls fell by $9, but a missed stripe takes one GET for each column,
  and those rose by $4. One GET for each segment would take back over half of that, and was not tried.
- **The log is cheap at the peak and dear at night.** It was $25 a day, nearly all of it off the peaks, because a lone commit is a whole PUT. Letting
  [a part's confirmation wait for company](../what-a-write-waits-for.md) brought it to $20. A longer gap between entries would save more, and delay every commit.
- **PUTs are not over half of this bill**, but under a quarter. They are over half for traffic that reads each object only once or twice.
- **The endpoint for Lambda was in nobody's list.** It charges by the byte, and adds a sixth to the price of a call.

## The signal for an autoscaler

Processor use alone would mislead, since a gateway's link fills first, and one with little memory makes requests wait while its cores are idle. Latency would
mislead too, because it rises when the bucket is slow, and more gateways do not help then. So `mayfly_utilisation` is the greatest of three shares, each of something
that another gateway would relieve. Memory counts as time spent waiting and not as bytes in use, since read-ahead takes whatever is free.

The bytes come from the kernel's count for the process. Our own counters would have missed TLS, hedges and whatever flow is added next, and the interface's would
be shared by all the gateways of a lab.

These are real clusters of two gateways, read with `mayfly status --json` after 15 s or more of each load from `mayfly bench --cluster`. Shares are in percent, for each gateway.

| cluster | load, read + written | processor | network | memory | gateways wanted |
| --- | --- | --- | --- | --- | --- |
| `--tls --https`, an agent, `--network-gbit 5`, 32 cores | none | 0, 0 | 0, 0 | 0, 0 | 2 |
| | 0.12 GB/s | 1, 1 | **15, 10** | 0, 0 | 2 |
| | 0.37 GB/s | 3, 2 | **45, 38** | 0, 0 | 3 |
| | 0.73 GB/s | 4, 4 | **71, 71** | 0, 0 | 4 |
| | none again, 17 s later | 0, 0 | 0, 0 | 0, 0 | 2 |
| `--tls --https`, `GOMAXPROCS=2`, `--memory-limit 256MiB` | 0.37 GB/s | **30, 31** | 8, 8 | 0, 0 | 2 |
| | 96 clients flat out: 0.81 GB/s | 97, 96 | 17, 18 | **100, 97** | 4 |
| defaults, with the bucket throttled to 20 MB/s | 0.2 GB/s offered, and mostly refused | 1, 1 | 2, 2 | 0, 0 | 2 |

From the benchmark's own byte counts, the three network rows should average 13, 39 and 77. `TestUtilisationRisesAndFallsWithAGatewaysOwnLoad` repeats the rise and the fall.

**The target of 0.7 comes from arithmetic.** Where the simulated day climbs fastest, the load grows by 23 % in the three minutes that we allow a machine to start, which
takes 0.7 to 0.86. A spare gateway comes on top. A load that jumps outruns any such rule, and then clients are slowed until the new gateways are ready.
