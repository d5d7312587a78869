Stands, as amended by [what-earns-its-place](what-earns-its-place.md)

# Before the first byte

All runs are `mayfly bench --against none` on 32 cores. Waits are in ms, as median / p99. Runs of 30 to 55 s have about 400 reads
of 10 MB of each shape and 150 of 100 MB, so their medians repeat to 1 ms and their p99s are rough: fifteen runs of one
configuration gave 41 to 53 at 10 MB, and 60 to 93 at 100 MB in ten ranges.

## The problem

[The earlier work](read-path.md) had left a 10 MB read at 34 / 53, and a flat profile. Timing its steps showed where the 34 went:

| step | median | p99 |
| --- | --- | --- |
| the catalog lookup | 3.9 | 9.5 |
| asking the shard's owner for the holders | 0.9 | 5.6 |
| the tenth of fourteen wake-ups, then the rest of the bytes (a model of the platform) | 24 | 34 |

We had written the lookup off as 1 ms without timing it. It is a quorum read, and about 25 hand-overs between threads.

## The wake-up: spare parity (`301a874`)

Keeping instances awake was [too dear](stripe-shape-and-linger.md). But a read waits for the tenth holder, and more holders
make the tenth come sooner. A model of only the platform's delay and bandwidth, for 10 MB:

| | 10+4 | 10+4, pieces a quarter the size | 10+6 | **10+8** | 8+6 | 16+8 |
| --- | --- | --- | --- | --- | --- | --- |
| median / p99 | 24 / 34 | 23 / 32 | 22 / 29 | **20 / 26** | 22 / 29 | 20 / 26 |

10+8 everywhere would take 29 % more memory and calls, and later stripes do not need it: they wake while the first is being
sent. So only an object's first stripe gets it, only when it is written, and only the newest keep it, within 5 % of the fleet.

| `--spare-parity` | 10 MB, 1 stream | 10 MB, 10 ranges | GB-s per GB | calls per GB |
| --- | --- | --- | --- | --- |
| 0 | 32/51, 31/46, 31/49 | 32/50, 32/52, 33/48 | 23.3 to 23.7 | 852 to 859 |
| **4** | 28/47, 27/47, 27/42 | 29/45, 28/53, 29/47 | 24.5 to 24.8 | 905 to 913 |

Larger objects do not change. In [the simulated day](runs/simulated-day.md) it costs $10 and 0.2 points of the share from memory.

## The lookup: start on a guess (`f191e90`)

A gateway remembers what each key held, and starts the first fetch while it asks the catalog. The main job's reader comes to
another gateway than the writer, for an object nobody has read, so memory of past lookups would miss just the reads that count.
Gateways therefore watch the catalog's versions. Telling peers directly would cost a call for each pair of gateways and commit;
a second, serializable read would double etcd's load. The watch rests when it is flooded. **It has since been [removed](what-earns-its-place.md).**

The guess cannot become an answer, because nothing compares it with the truth. It only puts pieces in the table that all readers
share, under the ids of their bytes, and the read then asks for the ids that the catalog gave it.

| | 10 MB, 1 stream | 10 MB, 10 ranges | 100 MB, 10 ranges |
| --- | --- | --- | --- |
| lookup first (`TRIAL=hurry,noguess` at `f2086c8`) | 29/46, 29/49, 29/50 | 31/52, 30/53, 30/47 | 45/80, 46/83, 45/70 |
| **guess** | 27/45, 28/54, 28/50 | 28/53, 29/61, 29/49 | 42/82, 44/93, 44/70 |

It gains 1 to 3 ms at the median, about half of what was hoped, and **nothing that these runs can show at p99**. It stays because
the gain grows with the distance to the catalog, which here is none.

## Waking ahead (built in `f2086c8`, removed in `ab61a27`)

`mayfly bench aws-cli`: a HEAD, then twelve ranges of 8 MiB, ten at a time.

| | 100 MB | GB-s per GB |
| --- | --- | --- |
| **no waking ahead** | 64/102, 61/96, 60/83 | 22.5 to 24.4 |
| a HEAD wakes the holders for 20 ms (`TRIAL=hurry,head`) | 61/102, 58/100, 56/86 | 26.2 to 28.4 |
| the first range wakes them all for 45 ms (`TRIAL=hurry,range`) | 45/70, 44/67, 43/72 | 54.0 to 55.3 |

A HEAD buys only its own duration, and every HEAD would pay. The first range buys a quarter of the wait, because the last two
ranges find their holders awake, but at 2.4 times the bill, which is over the budget of 50. Fetching those ranges' bytes early would
cost nothing more on one gateway; behind a load balancer the next range goes elsewhere, so that was not built.
