Stands

# Rebuilding lost chunks: from the bucket, or from parity

## The problem

A full instance holds 1,400 chunks, each of a different stripe. They should be redundant again within 2 s
of the loss being known. In a storm hundreds of instances go, and recovery must not take the bucket from
users.

## Both were built

- **Fill.** An instance reads the chunk from the bucket by itself: one ranged GET for a data chunk, the
  whole stripe for a parity chunk. No byte passes a gateway.
- **Restore.** A gateway reads ten chunks from memory, decodes, and puts what is missing. It needs no bucket.

`--recovery-source` chooses `bucket`, `parity` or `both`.

## One full instance

128 instances of 1.5 GB, profile `aws`, one full one killed. Needs 25 GB of memory and 15 GB under `$TMPDIR`.

    go test ./test -run '^$' -bench Recovery -benchtime 5x -v

| source | runs | rebuilt in | read | billed | load average (32 cores) |
| --- | --- | --- | --- | --- | --- |
| parity | 3 | 19.0 to 20.2 s | 18.3 GB from instances | 400 to 450 GB-s | 110 to 230 |
| bucket | 3 | 2.2 to 2.9 s | 5.4 GB in 2,200 GETs | 310 to 390 GB-s | about 170 |
| both | 5 | 1.7 to 3.2 s, median 2.5 | 5.2 GB in 2,200 GETs | 280 to 410 GB-s | 80 to 160 |
| both | 5 | 2.5 to 3.4 s, median 3.2 | 5.2 GB in 2,200 GETs | 360 to 460 GB-s | 230 to 440 |

Those runs shared the machine with several times more work than it has processors.

The 5.2 GB would take 0.6 s on the links of the 114 instances that share it. Four fifths of it is for the 400
parity chunks, which is the price of not storing parity in the bucket. The loss itself, with no reader and
no closed socket, was known after 0.5 to 17.5 s: each instance is probed every 10 to 20 s (less often above
20 shards), and one death has all others of its shard probed within a second.

### Dealing fills by bytes

A parity chunk of 4 MiB takes 0.56 s of an instance's link, and when fills are dealt by count some instance draws three.
Each way had three runs of six kills, in turns, on a quiet machine of 8 cores.

| an instance is given | 1 MiB chunks: median (range), s | within 2 s | 4 MiB chunks | within 2 s |
| --- | --- | --- | --- | --- |
| 3 fills at a time | 2.08 (1.76 to 2.21) | 4 of 18 | 2.20 (1.59 to 3.67) | 6 of 18 |
| **6, and none once 16 MiB are on their way** | 1.88 (1.69 to 2.21) | 15 of 18 | 1.73 (1.38 to 4.82) | 12 of 17 |

**The 2 s is met at the median, and missed in a quarter of the kills.** One kill is left out, because the benchmark saw only one
chunk lost. The next was the slowest, and made 3,132 GETs where 1,250 were due, so it probably timed more than its own loss.

## Chosen: both

Fill is seven times faster, because it has a hundred links and Restore has eight stripes at a time through
one gateway. So Fill is the rule. Restore is used

- for a stripe with fewer than ten chunks left, or two or more parity chunks missing: it reads the stripe once;
- beyond the bucket's budget, four stripes at a time, while users [leave calls to spare](fewer-invocations.md);
- after a Fill has failed, so redundancy returns even with the bucket down. After a failed Restore it is Fill again.

In the simulated storms at a fifth of Larkspur's size, the most degraded stripes at any whole minute of the two
peaks were 28,000 and 44,000 from the bucket alone, 49,000 and 44,000 from parity alone, and 17,000 and 12,000
with both (`mayfly-lab simulate --scale 0.2 --max-instances 1000 --recovery-source ...`).

## The budget

3,000 requests a second for the fleet, a little over half of one prefix's limit. Users' misses are paid out of
it, up to three quarters, and SlowDown halves it. An even split would give each of 40 shards 75 a second,
and a single loss would take 30 s. So a shard with a backlog raises a flag in etcd, and the budget is split among
the flags. Until its own flag has been counted a shard keeps to the even split.

The first version had 3,660 in the busiest simulated second, and 3,741 in a later run. Each step below was run on the
simulated day at 50 % churn, its hardest case.

| | busiest second |
| --- | --- |
| what a shard has saved up may not add to its share of any one second | 3,960 |
| a tenth of the budget is kept back, and the model holds a flag for a second, as the keeper does | 2,807 to 3,787, by seed |
| **a share that grows waits a second**, for what the others spent of it to pass | 2,738 to 2,756 |

It is still no proof, since counts lag by a quarter of a second. A lone shard does not wait, so one loss is rebuilt as fast.

## The storm

2,000 instances of 64 MiB, 20 GB in memory, one limit for all prefixes, 400 killed in 60 s as traffic returns.

    bin/mayfly bench storm

| run | load average | failed reads | throttled | redundant after the last kill | p99 calm, storm, after |
| --- | --- | --- | --- | --- | --- |
| `c324624` | up to 450, beside a second cluster of 5,000 | **979** | 0.008 % | **never** | 203 ms, 2.7 s, 175 s |
| `ca6aba5` | 180 to 400 | 0 | 0 | 12 s | 191, 722, 119 ms |
| `6a1536f` | 177 to 340 | 0 | 0, then 0.05 % | 5 s | 125, 228, 126 ms |

**The first run collapsed.** The starved gateways fell behind the open-loop load. One
reached its memory limit, and three minutes after the last request they were still serving almost nothing, at eight
times the calls per byte. Recovery's part in that is fixed: a stripe that had once failed a Fill insisted on a
Restore, which a swamped gateway cannot do, and held up the line behind it. On the reads' side, a gateway with many
streams fetched in smaller pieces, each waking 14 instances. `ceaee86` changes that, but came after the first two runs, so the
second run's success may only mean that it never fell behind. 1,500 clients in a closed loop did not reproduce it.

In the second run p99 through the storm was 3.8 times calm. Recovery read about 23 GB from the bucket in that
minute, nearly as much as users read, on a machine with no processor to spare.
In the third it was 1.8 times, with 21 GB; [failures.md](runs/failures-measured.md) has its picture.

## Recovery beside a backlog of writes

When the bucket is slower than the writers, 70 % of its bandwidth must become acknowledged writes. Two runs of the checker had 64 and 66 %, and
[blamed reads and refills](runs/second-round-check.md#the-failures). That was half wrong. In a repeat of one of them, the gateways' counters showed no miss at all
during the backlog. All 285 MB that the bucket sent went to instances that were rebuilding chunks, and a parity chunk reads its whole stripe.

So while a gateway's uploads queue at the bucket, its shards rebuild only what they can decode from memory (`Pool.YieldBucket`). The rest is durable, and
is brought back when the backlog ends or when somebody reads it. One run of each, on 8 cores:

    mayfly check --seed 9202 --clients 16 --rate 100 --transfers --up=--agents=3 --up=--profile=rough --up=--gateway-cache=24MiB --duration 10m

| | acknowledged writes, % of the bucket's bandwidth |
| --- | --- |
| 662a557 | 74 (and 64 and 66 in the earlier runs) |
| with recovery yielding | 93 |

Clients' own misses still compete with the writers, since a read must not fail. A shard whose owner takes no writes does not learn of a backlog, which is
rare now that agents spread the parts of each upload over all gateways.
