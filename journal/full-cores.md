Replaced by [small-calls-first](small-calls-first.md)

# Why a commit took seconds on a gateway whose cores were full

## The problem

On gateways of two cores, a rush of large uploads [stalled small writes for 3 to 7 s](busy-links.md#writes-stalled-for-48-s-with-no-fault),
with no fault at all. That leaves nothing of the 3 s that a fault may cost.

**I had blamed the link**, since pings queue behind object bytes. But a TCP connection from the same machine to the catalog took 55 ms at
worst. An execution trace of that run (`/debug/pprof/trace`) showed where the time went: 122 goroutines were ready to run at the median, and
467 at most. One that a socket wakes joins the back of that line, and Go has no priorities. So every reply waited up to 200 ms behind chunks that were
being copied. With less processor still, a commit took 2.6 s, of which the bucket was 0.3; the rest was trips to the catalog, of up to 500 ms each.

There are two ways out: fewer trips, or a shorter line.

## What was built

**Fewer trips.**

- The appender reads what an entry needs while the entry is on its way to the bucket (`catalog.Lookahead`). Applying it takes one trip, not three. **This has been [removed](what-earns-its-place.md).**
- Lookups shared two trips to the catalog at a time, so under load each waited for one trip and then made its own. Now another may leave every 10 ms.
- A commit no longer asks where the log stands if a lookup has just been told.

**A shorter line.** While more than eight goroutines wait for each core, a large write holds back its next stripe, for 500 ms at most (`tier/headroom.go`).
The runtime gives that count for the asking. Small writes, single parts and all reads go on as before.
[This rule has since been replaced](write-cost.md#small-calls-on-full-cores).

## The figures

Fifteen machines of two cores, with three copies of `mayfly check --endpoints --clients 48 --rate 175 --duration 25s`, whose first seconds
upload 768 MiB. The variants ran in turn. Each cell has the longest stall of a write in each run, in seconds.

| | one set of machines | another | the first, with two busy loops beside each gateway |
| --- | --- | --- | --- |
| before (`ccab50e`) | 3.8, 2.7 | 3.9, 3.3 | 4.1, 4.1, 4.4, 4.7, 4.3, 5.0, 4.7 |
| the lookahead alone | | | 4.5 |
| all three savings of trips (`c32a704`) | | 3.2, 2.9, 2.3 | 4.2, 3.2 |
| the shorter line alone | | 2.3, 2.0, 1.7 | |
| **both** | 1.8, 1.6 | **3.3**, 1.5, 2.2 | **3.2, 4.4, 3.0, 4.2** |
| and long reads held back too (`d2fd740`, removed) | 1.9, 1.3 | | 3.1, 3.7, 3.6, 3.0, 4.4 |

**I expected most of the gain from the trips, and it came from the line.** A write has many other waits of the same kind as a trip's.
These runs are too few to show that the two together beat the line alone. I kept both because the trips should help where nothing can be held back, such as
a crowd of readers. Holding back long reads gained nothing, and they are the main job.

With the busy loops, a gateway has about half its cores, and **the 3 s are still missed**. So they were
[under faults on a third set of machines](runs/scaling-measurements.md#faults-between-machines), which could serve only two thirds of the requests: up to 5.0 s.

| not built | because |
| --- | --- |
| an appender in a process of its own, such as a catalog member | the kernel would favour it, but it is a new role, and one more thing lost with a member. A gateway that is left out of the balancer does the same today. [It was built later](appender.md) |
| more `GOMAXPROCS` than cores | 8 gave 3.1 s in one run beside the busy loops, probably only by taking processor from them |
| a turn for each read of an instance's socket | it would cost every read something, and a goroutine that blocks with its turn stops the rest |

## The price

Three pairs each, old and new in turn.

| | before | after |
| --- | --- | --- |
| those gateways flat out (`mayfly bench --mix 10MB=1,100MB=1 --clients 8`): reads of 10 MB in each run | 1,064, 1,079, 1,006 | 1,095, 1,094, 1,183 |
| median write of 100 MB, s, by gateway and run | 2.7 to 3.6 | **3.1 to 4.6** |
| the main job held to 12 cores (`taskset -c 0-11 mayfly bench peak --duration 45s`): p99 of 10 MB, ms | 215, 106, 158 | 103, 137, 135 |
| and of 100 MB | 475, 313, 323 | 198, 294, 308 |
| a slow bucket's bandwidth acknowledged, % | 78, 87, 89 | 87, 90, 79 |

So large writes give way on a full gateway, and the main job is no different within the noise. An earlier three pairs, with the long reads held back too, met a busy
host; one of them collapsed on the new code and 12 cores, to a p99 of a second. It did not recur.

## A starved appender that stops

The fault check then failed, on a host that took 60 % of the processors: `mayfly check --rivals --settings --seed 1 --duration 10m` stalled healthy
gateways for 3.5 s, once. An appender whose pings had been slow was allowed 2 s of silence, and the commits before and after took 0.7 s each.
Those 2 s date from when a rival undid the appender's work. Since [the relay](rival-appenders.md) it does not, so silence now gets 1.2 s at most.

| simulated (`go test ./internal/metadata/commitlog/simulation -v -run 'Starved\|SlowAppender'`) | 2 s | **1.2 s** | and every waiting commit told of the verdict at once |
| --- | --- | --- | --- |
| longest stall when a starved appender stops, s | 3.4 to 3.6 | 2.4 to 2.8 | 2.6 to 2.9 |
| commits failed behind one that is only slow | 0 | 0 | 0 |

The last column was my guess at more slack, and was dropped. The workload that had [first called for the 2 s](metadata-and-commits.md#commits-on-a-starved-machine), 400
writers with everything on two cores, passed seven runs of eight both before and after. It acknowledged 139 to 176 MB/s before, and 170 to 186 after. The message of the
two failures was not kept, so their cause is not known.
