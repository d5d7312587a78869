Stands

# Bursts: where a slow read's time went

Waits are in ms. Unless a figure says otherwise, the load is a small scatter-and-gather generator that was written for this work
and not kept. It was written apart from [the pipeline benchmark](pipeline-benchmark.md), so that the benchmark could judge the result without having
been tuned to. It writes 3 to 8 files in 8 MiB parts, reads each in ten ranges on three gateways at once, and then gathers them all
on one. The fleet starts empty, has at most 200 instances, and loses four of them every 3 s. There is no cache.

## The problem

On pipeline traffic in ten ranges, the first round's store had a tail no better than the bare bucket's. Four causes were suspected and none
proven. So the first change was [a trace](../internal/datapath/trace/trace.go), which charges each moment that a read stands still to one phase. In one short run
on a shared machine, with two gateways, the slowest reads of 10 to 64 MB were these:

| read | took | where it went | cause |
| --- | --- | --- | --- |
| 47 MB, 0.6 s after the start | 180 | 163 in transfer | The file was placed on the first 20 or so instances to start. |
| 15 to 48 MB, beside 1.7 GB of other reads | 263 to 335 | 245 to 316 in transfer | Each holder shared its 75 MB/s equally among all who asked. |
| 37 MB, one of 24 readers on eight gateways (after the next section's changes) | 190 | 151 in transfer | Each gateway pulled the same chunks from the same holders. |
| 19 MB | 164 | 161 in the lookup | Not found. It did not recur once the stand-ins' files were in memory, so we suspect the shared disk. |

Waking, which the first round had worked hardest on, took 10 to 25 ms in nearly all of them.

## What was kept

- **A shard that starts from nothing waits for its width.** A placement used to go ahead as soon as one stripe's worth of instances was up.
  It now waits for those that are starting, if they would widen the choice by a third. The first writes pay up to one cold start.
- **An object's chunks go to distinct instances** for as long as there are any, also when several objects are written at once
  ([`pool/deal.go`](../internal/fleet/pool/deal.go)). It was timed by itself only [later](what-earns-its-place.md). A unit test shows the spread.
- **Every fetch is due at some time** ([`datapath/due.go`](../internal/datapath/due.go)), and both queues serve the earliest first: the gateway's lane, and
  the instance's link. The lane now also takes the ranges of a large download, which used to pass it because each is short.
- **Gateways share fetches**, and ranges are widened to whole pieces so that they can. That has [its own entry](sharing-between-gateways.md). It
  replaced the special case by which ranges of a cold stripe borrowed from one fetch.

## Each mechanism by itself

`a6f7d7b` switches each one with the variable `TRIAL`. These are six runs of 10 s with six seeds, pooled, at 1.2 GB/s on four gateways. They were
made on an otherwise idle 32-core virtual machine, with the variants in random order. Its host withheld about a tenth of the processor time,
which lengthens every tail. There are 1,468 small reads in each row, but they come in bursts, so the p99 is a handful of events and p97 is the
steadier figure.

| variant | 10 to 64 MB: p50, p90, p97, p99 | 64 to 512 MB: p50, p99 | GB-s per GB | CPU-s per GB | kept |
| --- | --- | --- | --- | --- | --- |
| all on, two requests outstanding at each holder | 54, 95, 130, 155 | 123, 315 | 22.3 | 5.8 | |
| **all on, one request outstanding** | 53, 97, 127, 148 | 111, 290 | 22.1 | 5.7 | **yes** |
| no wait for the width | 56, 112, 152, 259 | 116, 390 | 22.2 | 5.8 | |
| instances ignore the due time | 56, 108, 150, 178 | 123, 304 | 23.0 | 5.8 | |
| no lane | 54, 97, 135, 160 | 119, 330 | 24.3 | 5.9 | |
| no sharing between gateways | 81, 121, 154, 186 | 143, 334 | 32.1 | 6.7 | |
| copies of new data wait up to 60 ms for reads | 53, 94, 120, 177 | 111, 326 | 21.3 | 5.7 | no |

The lane's gain in the tail is within the noise here. It stays for the bill, and for the reads of 2 GB that [it was built for](read-path.md).

## What lost

The first three are in `87d35aa`, and were measured there in the same way at 1.5 GB/s, on a noisier host and in a fixed order. The design that was
kept had 48, 89, 131, 159 in those runs, and that commit's default, whose lane ignored ranges, had 52, 98, 157, 250.

| design | 10 to 64 MB: p50, p90, p97, p99 | why it went |
| --- | --- | --- |
| Grow to 480 instances at the first burst | 54, 134, 214, 254 | No gain: waiting for the basic width had already cured the start. It also ended the fleet's elasticity: a small simulated day had 480 instances at night and 512 at its peak. |
| Leave parity asleep for fetches with slack | 49, 90, 147, 207 | It saved neither processor time nor money, because most holders are awake for some other fetch in a burst. Large reads' p99 rose to 408. |
| The first eight parts in 10+4 (`--wide-parts 8`) | 47, 102, 180, 265 | 4 ms quicker at the median, for a fifth more calls. The flag remains. |
| Two requests outstanding at each holder | see above | We were sure that a holder idles between requests when the processors are short. If it does, it does not show. |
| Copies of new data yield to reads | see above | Better at p97 and worse at p99, which is too little for one more mechanism. |

One more design was kept for an hour (`d94b3ec`). When the call limit delayed a holder, a fetch that was due asked the bucket for that column at
once. Under `rough`, in one short run on a shared machine, the CLI's p99 fell from 114 to 98 (58 under `aws`), and the share from memory from 98 to
90 %. But the test of a client that reads one object in a loop then failed, with 75 % from memory against the required 85. A budget would have
saved the share and lost the gain, since a p99 improves only if nearly every delayed read is helped. So it was removed, and the test was not touched.

## What remains

The processors. In the benchmark's largest bursts, 1.1 GB is read at one instant while other tasks write, and all 32 cores are full for 100 to 200 ms.
A profile of just those moments is flat: kernel copies 15 %, MD5 of uploads 11 %, clearing new pages 7 %, waking threads 10 %. A read then
spends 10 to 25 ms on a lookup that takes 2, and up to 95 on asking the shard's owner. No order of service helps a process that is not
running. The bare bucket's stand-in moves a byte once, with `sendfile`, where Mayfly moves it two or three times and checks it. On separate machines the instances'
share would be elsewhere, but that has not been measured at this rate.

## Wrong guesses

- That gains on this entry's own generator would carry over to the benchmark's scatter, whose bursts are two to three times as large. They did for the
  shared file, and [did not for the scatter's tail](runs/second-round-results.md#the-final-commit-on-a-calm-host). That row should have been the judge from the start.
- That the fleet was too narrow. It was narrow only for the first quarter of a second, but what was placed then stayed there.
- That the cure was one estimate of each source's arrival time. The queues were at the holders, where no gateway can see them, and ordering
  them there was simpler than predicting them. The bucket needs 45 to 100 ms, so asking it seldom shortens a wait of 100.
- That the first comparison's figures could be trusted. Its first variant always ran first, on cold memory, and looked worst.
