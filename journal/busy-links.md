Stands

# When a gateway's own link is the slow part

Two things showed only on separate machines, whose tunnels are slow and use the gateway's cores. All figures here are from
four gateways (three in the second half), each with a machine for its clients, its instances and an object server. One run each.

## Reads went to the bucket although everything was in memory

At saturation 17 to 32 % of the bytes came from the bucket, and 19 % while a gateway was added and another drained.
**The guess was wrong:** I blamed late pieces, which are raced against the bucket. So I counted the bucket's bytes by
reason (`mayfly_missed_bytes_total`), and made the control run that had been missing.

| share of the bytes fetched, % | memory | unlocated | late | absent or lost | MB/s a gateway | p99 of 10 MB, s |
| --- | --- | --- | --- | --- | --- | --- |
| **2 cores**, flat out: before | 85.6 | 13.8 | 0.6 | 0 | 231 | 1.3 |
| after | 99.7 | 0 | 0.3 | 0 | 229 | 1.3 |
| 400 MB/s in all, no change of gateways: before | 96.1 | 3.7 | 0.2 | 0 | | 0.55 |
| the same with an add and a drain: before | 96.8 | 3.0 | 0.1 | 0 | | 0.58 |
| after | 99.9 | 0 | 0.1 | 0 | | 0.57 |
| **1 core**, flat out: before | 45.7 | 46.4 | 3.0 | 4.9 | 96 | 2.7 |
| after | 82.2 | 7.6 | 4.3 | 5.9 | **85** | **3.5** |
| 180 MB/s in all, no change of gateways: before | 68.5 | 26.8 | 2.1 | 2.6 | | 1.5 |
| after | 90.6 | 0.9 | 2.8 | 5.8 | | **1.9** |

The change of gateways had nothing to do with it, and lateness little. A lookup was given up once the shard's owner had left
a ping unanswered for 75 ms, and on a full link a ping queues that long behind object bytes. Of 3,005 failed lookups, that
ended all but two.

| option | verdict |
| --- | --- |
| more patience with late pieces | at most 3 points to gain, and it would slow the rescue of a read whose instances are dead |
| a longer fixed wait for the owner | a paused gateway would cost that on a calm link too |
| start on the bucket, and keep waiting | fetches twice just when the link is full |
| **wait twice as long as the slowest recent ping** | built: `directory/lag.go`. It forgets by half every 10 s |

On a calm link a paused owner still costs 75 ms, and a dead one nothing, since its port refuses. On a full link a paused one costs
up to 500 ms, once. The 2-core rows had a ceiling of 1 s. I lowered it because writes then waited longer too, and one stalled for
2.9 s when a gateway was cut off. The race with the bucket is unchanged.

**The price** is in the 1-core rows. A byte from memory costs a gateway more processor than one from the bucket, since it takes
invocations, so the old mistake shed load by accident. I kept the change: a sized gateway runs out of link first, where the
bucket is no relief, and has a limit on requests besides.

With 16 gateways the final code reads 99.2 % from memory flat out, and 99.7 % through an add and a drain.

On one core I have no comparison for the add and drain. With the old code two of the four clients got 503 while writing their
first objects flat out. The new had 91.6 % from memory, and in each of its two steady runs one write failed because my script
stopped the gateways before the load had ended.

## Writes stalled for 4.8 s with no fault

Three checkers each start by uploading 160 MiB through one gateway and 96 MiB through another, the appender. Timing each step
of a write found three causes.

1. **Small writes stood behind large ones.** While the bucket seems slow, a client's older uploads claim the turns that they are about to
   need. With that gateway's link capped at 1.2 Gbit/s, writes of 200 kB waited up to 1.8 s for theirs. A write of up to 4 MiB was let past both lines,
   while such writes held under 12 MiB (`9698a17`; removed, see below). In the gate's model the longest fell from 4.5 s to 0.2.
2. **Each upload that ended cost the appender a round trip of its own**, to list its parts. A batch now lists them side by side.
3. **The appender's own machine is full.** At 94 % of two cores, a trip to etcd took up to 0.5 s, and a commit waits for six or more.

The first two were fixed, and **it hardly showed, because the third was not.** With no cap, the longest small write in that opening rush took
3.0 s before, 2.9 with the first fix, and 3.4 with both. In the 78 s after it their p99 was 1.6, 1.4 and 1.3 s, and their median
0.25, 0.30 and 0.34. With the cap, the longest fell from 5.4 to 4.4 s, and that of the few larger writes rose from 2.8 to 4.8.

On slower machines the third cause
[broke the promised 3 s](runs/scaling-measurements.md#faults-between-machines), with faults and without. There, with none, for a minute each:

| small writes | longest in the rush | p99 after it |
| --- | --- | --- |
| before both fixes (`ef5fc0c`) | 6.5 s | 3.6 s |
| after them (`46c6cc5`) | 7.0 s | 3.5 s |
| the same, with a fourth gateway that appends and serves no client | 3.6 s | 1.6 s |

So an appender that carries no bytes halves it. The first gateway by name appends, so an operator can have that today: leave that one
out of the load balancer. Handing the job to an idle gateway automatically is not built. [A later entry](full-cores.md) finds why a trip took so long, and shortens it.

**A test of the first fix found an older flaw.** Beside a flood of 4 MB writes, a client of 30 MB objects got 22 % of a slow bucket: the turns that it
left free for its own older uploads went to the other client. It now gets 35 to 44 %. Ignoring its claims altogether gave no more, and wasted up to half
of the bucket on unfinished objects. The test's model was changed on the way, to upload a stripe in segments as the tier does. Its limits were not.

**The fast line for small writes was removed again.** A fault run met the promised 70 % of a slow bucket's bandwidth with nothing to spare.
On a quiet machine, `mayfly check --only='^backlog$' --duration 30s --up=--gateway-cache=256MiB` gave, in turn:

| | acknowledged, % of the bandwidth |
| --- | --- |
| before (`ef5fc0c`) | 88, 90, 87, 86 |
| with the fast line (`46c6cc5`) | 76, 75, 74, 85 |
| that, with the old gate | 90, 89, 88 |
| **that, with only the fast line off** | 90, 90, 86 |

It bought little on real machines, and cost a promise its slack. Its test went with it. On a crowded machine, two runs without it gave 78 and 89.
