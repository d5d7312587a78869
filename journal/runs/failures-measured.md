Record

# Failures, as measured at 6a1536f

What Mayfly does when instances vanish, come back from the dead, or cannot be called, and when the bucket falls behind.
Each scenario is one command, which draws the picture shown if it is given `--out DIR`. [benchmarks.md](../../docs/testing/benchmarks.md)
explains the figures; [promises.md](../../docs/design/promises.md) has the tests that judge right and wrong.

Every scenario is **one run**, of `6a1536f`, in the `aws` profile with the bucket in `/dev/shm`. **The machine was
crowded:** 32 cores, at load averages of 55 to 340, our own load included. Trust the counts. The times are slower than on a
quiet machine, and a ratio of two phases also holds whatever the other work did meanwhile.

| goal | result | |
| --- | --- | --- |
| no failed read, no wrong byte | none, in any run on this page | met |
| storm: under 1 % of bucket requests throttled | 0 during it, 0.05 % after | met |
| storm: redundant within 60 s of the last kill | 5 s | met |
| a full 1.5 GB instance is redundant again within 2 s | 1.9 s at the median; 1.7 s if it held large objects | **missed** in 8 kills of 35 |
| backlog: 70 % of the bucket's bandwidth becomes acknowledged writes | 97 % | met |
| backlog: a gateway stays within its 2 GB | 871 MB | met |
| backlog: hot reads' p99 within 1.5 times | 2.15 times | **missed** |
| day: 95 % of bytes from memory | 96.9 % or more | met |
| no instances at idle | none, 85 platform minutes after the last request | met |
| keeping warm costs under 1 % of staying awake | 0.07 % | met |
| a throttled scheduler costs speed only | nothing failed; small reads took twice as long | met |
| 50 % churn an hour | nothing failed; 99.99 % of readers' bytes from memory | met |

The pictures have two lines for the share from memory. `gateways_from_memory_pct` is what readers were served.
`from_memory_pct` is a floor, counted by the stand-ins, which charges recovery's reads of the bucket to the readers. The
gap between them is recovery at work.

## Reclaim storm

    bin/mayfly bench storm

2,000 instances hold 20 GB, and all prefixes of the bucket share one limit. After a lull, 400 are killed within a minute
as traffic returns. Load average 177 to 340.

![The storm's timeline](../images/storm.png)

| | calm | storm | after |
| --- | --- | --- | --- |
| 10 MB reads: p50, p99 | 56, 125 ms | 57, 228 ms | 58, 126 ms |
| 10 MB writes: p50, p99 | 251, 371 ms | 254, 604 ms | 259, 385 ms |
| readers' bytes from memory; the floor | 100; 99.9 % | 100; 30 % | 100; 96 % |
| bucket requests a second | 60 | 212 | 66 |

None of 7,500 reads and 1,800 writes failed. The dead were replaced so soon that the count of instances hardly dips. The
last degraded stripe was seen 5 s after the storm; one more small rebuild shows at 12 s.

**The tail is not free:** p99 was 1.8 times calm. Recovery read 21 GB from the bucket in that minute, and the bill per GB
doubled. At this size it stays far below its budget of 3,000 requests a second, so only
[the simulation](../recovery-source.md) strains that. The same entry records an earlier run that collapsed on a
starved machine, and failed 979 reads. The suspected cause has been changed, but was never reproduced.

## One full instance

    TMPDIR=/dev/shm go test ./test -run '^$' -bench 'Recovery/(both|large)' -benchtime 3x -v

One full instance of 1.5 GB is killed, in a pool of 128, with no reader to notice, on a quiet machine of 8 cores.

| it held | loss known after | redundant after a further: median (range) | within 2 s |
| --- | --- | --- | --- |
| 1,400 chunks of 10 MiB objects | about 0.4 s, or up to 15 | 1.88 s (1.69 to 2.21) | 15 kills of 18 |
| 350 chunks of 1,000 MiB objects | the same | 1.73 s (1.38 to 4.82) | 12 of 17 |

**The goal of 2 s is met at the median, not every time.** [The journal](../recovery-source.md) has the runs.

## Zombies

    bin/mayfly bench zombies

Of 200 instances, 5 % each are paused, cut off and duplicated. Keys are overwritten for 30 s, and then the silent ones
return with their old memory. Load average 251 to 343.

![The zombies' timeline](../images/zombies.png)

None of 9,000 reads failed or returned a wrong byte, and no write failed. Eleven copies were fenced, and every stripe was
redundant again 6 s after the fault. The times show only the machine, whose other work eased towards the end: p99 was 634,
1,009 and 214 ms, and the generator itself ran 134 ms late at p99. While it was starved, 3 to 4 % of readers' bytes
came from the bucket, even in calm.

## Spill backlog

    bin/mayfly bench backlog

The bucket takes 200 MB/s, writers offer 2 GB/s, and readers go on at 1 GB/s. Load average 55 to 147.

![The backlog's timeline](../images/backlog.png)

| | calm | backlog | after |
| --- | --- | --- | --- |
| acknowledged writes | 100 MB/s | 193 MB/s | 183 MB/s, the queue included |
| writes refused with SlowDown | 0 | 10,590 of 12,000 | 0 |
| median wait of an accepted write | 241 ms | 7.7 s | 220 ms |
| 10 MB reads: p50, p99 | 49, 131 ms | 70, **282 ms** | 42, 163 ms |
| bytes from memory | 100 % | 99.8 % | 99.8 % |
| a gateway's peak memory | 282 MB | 830 MB | 871 MB |

The queue drained by itself, within 3 s of the throttle's end.

**Hot reads miss their goal:** p99 was 2.15 times calm, against 1.5. The worst is the first two seconds, when a few reads go
to the throttled bucket and wait up to 1.3 s. Without those seconds it is 210 ms, or 1.6 times: still a miss. The gateways
and the generator both use more CPU per byte in the backlog, and the machine had none to spare.

## A compressed day

    bin/mayfly bench day

Eight platform hours in four minutes. The load rises and falls twentyfold, and the hot set keeps moving. Load average 56
to 286.

![The day's timeline](../images/day.png)

None of 12,602 reads failed; p50 was 43 ms and p99 138 ms. Readers got 100 % of their bytes from memory, and the floor is
96.9 %. The last instance was gone about 43 s after the last request, which is 85 platform minutes.

The pool **follows the load only coarsely**: 84 instances at a twentieth of the peak, and its cap of 200 from about 60 % of
it. At this scale one read at full speed already earns dozens of instances. Nor is idle quite silent: the bucket still saw 4
requests a second, with the minute-scale clocks running 120 times too fast.

## The main job, disturbed

    bin/mayfly bench peak --against none --duration 40s
    bin/mayfly bench peak-storm --against none --duration 30s
    bin/mayfly bench peak --against none --up='--churn 50 --time-scale 60'
    bin/mayfly bench peak --against none --duration 40s --up='--scheduler-flag=--account-concurrency=20'

1 GB/s read and 0.24 GB/s written, on 200 instances; the times are of reads in one stream. No read or write failed or was
refused. Load averages were 112 to 171. These runs are too short for a p99 that can be quoted: each has 225 to 450 reads
of 10 MB, and 82 to 165 of 100 MB.

| | killed | 10 MB: p50, p99 | 100 MB: p50, p99 | readers' bytes from memory | GB-s per GB |
| --- | --- | --- | --- | --- | --- |
| undisturbed | 0 | 51, 145 ms | 166, 406 ms | 100 % | 37 |
| `peak-storm`, before | 0 | 59, 199 ms | 174, 497 ms | 100 % | 43 |
| `peak-storm`, 8 % die in 30 s | 17 | 49, 174 ms | 157, 541 ms | 100 % | 48 |
| an hour of 50 % churn, in a minute | 107 | 57, 225 ms | 183, 578 ms | 99.99 % | 57 |
| the scheduler takes 200 calls a second | 0 | 103, 347 ms | 181, 464 ms | **7.7 %** | 19 |

The churn is sixty times as fast as the real thing, while recovery is no faster. The throttled scheduler allows a fifth
of the calls that this load makes. Memory then all but drops out, rather than serving its fifth: 785 stripes were degraded
at the end, and the bucket took 1,730 requests a second in place of 73.

![The main job, undisturbed](../images/peak.png)

![The main job, in a storm](../images/peak-storm.png)

## Keeping warm

    bin/mayfly up --dir DIR --max-instances 128 --gateway-cache 0

Write 200 objects of 10 MB, leave the cluster alone, and read the lab's `/stats` a minute apart. Load average about 60.

| a minute of 42 instances of 1.5 GB | calls | GB-seconds | at Lambda's list prices |
| --- | --- | --- | --- |
| awake throughout (calculated) | | 3,780 | $0.063 |
| kept warm | 163 | 0.77 | $0.000045, or **0.07 %** |

A second minute gave the same, and all the objects were then read without a byte from the bucket. Calls are 72 % of the
cost. Two minutes is too short to meet the platform's idle reclaim.
