Stands, as amended by [the-tail-at-the-peak](the-tail-at-the-peak.md)

# The young generation, and batches

**The goals for the p99, the bill and processor time are all still missed.** The bill fell by about $7 an hour without a cache, and by over $20 with one.

## The problem

Each new part woke its own 7 to 18 instances, and its write waited for them. Its first reader, who often comes a moment later, woke them again. At a fifth of the peak the bill was $120 an hour, of which
about $54 were instances and their calls, and a GB took 7.5 core-seconds ([lost-packets.md](lost-packets.md)).

## The design

- **A durable stripe stays at its home** until its chunks have landed, for 1.9 s at most. The rule is the same with a cache, which then simply keeps the pieces for longer. If the stripe finds no room or no time, recovery loads it.
- **A batch leaves** when its oldest stripe has waited for 1.1 s, without those younger than 0.3 s, whose first readers are about to come. The times were chosen to fit into 2 s, and [have since been changed](the-tail-at-the-peak.md#what-was-changed), because such bursts held up reads.
- **Placement makes the batch pay.** A shard gets about one chunk a second for each of its instances, so even dealing would save no call. An instance gets up to 6 MiB or 8 chunks of a batch, and each object is spread as widely as before.
- **Instances take turns** over a quarter of the batch's age, because a read's requests wait behind chunks on the same socket. All at once, a third of a shard would be blocked together.
- **Other gateways fetch from the home**, and hand it what they wrote. That replaces the offers of [sharing-between-gateways.md](sharing-between-gateways.md).
- The default cache is half of the memory limit beyond 2 GB. Other homes' pieces leave it first.

## The variants

`mayfly-lab peak --reads 0 --seed 212 --duration 10s --scratch /dev/shm`, slowed four times on 32 cores (AMD EPYC), with half of the files old and every read logged. **Each column is one run**, with about 167 small and 34 medium reads
in a cell, so a p99 is the slowest read or the next. Neither the bare bucket nor the earlier build was played, and the run is shorter than the usual one, so the waits cannot be set against other entries'. Staged writes were not in yet.

| | in gateways | in awake instances | in gateways, no yielding | eight wide parts | `--cache 7GB` | `--tls` |
| --- | --- | --- | --- | --- | --- | --- |
| withheld, % | 1.0 | **6.3** | 0.7 | 0.5 | **5.5** | 0.6 |
| small p50 | 41, 38, 40 | 37, 33, 36 | 42, 39, 42 | 37, 34, 36 | 35, 33, 36 | 44, 40, 44 |
| small p99 | 215, 163, 228 | 251, 227, 229 | 377, 416, 453 | 196, 117, 169 | 294, 169, 225 | 241, 179, 198 |
| medium p99 | 876, 613, 742 | 694, 457, 576 | 1,128, 785, 908 | 862, 599, 689 | 925, 583, 741 | 978, 656, 793 |
| GB-s and calls for a GB | 16.6, 494 | 39.1, 52 | 21.4, 502 | 16.3, 601 | 11.4, 216 | 17.3, 499 |
| GB that instances sent, of 48 read | 26.0 | 28.4 | 27.0 | 26.4 | 6.4 | 26.2 |
| $ an hour: instances and calls; all | 44; 111 | 74; 142 | 53; 121 | 46; 113 | 27; 96 | 45; 113 |
| core-s a GB: gateways, instances, agents | 3.0, 1.8, 2.4 | 3.0, 1.6, 2.5 | 3.1, 3.1, 2.6 | 2.9, 1.9, 2.4 | 3.1, 1.4, 2.8 | 3.8, 2.7, 2.8 |

Waits are in ms, for one stream, ten ranges and the CLI. Each column changes one thing in the first, and the fourth is what ships. No operation failed. The bucket's requests are $44 or 45 of each bill.

**Gateways or awake instances.** The commit "Try the young generation in instances that stay awake" has the loser. It keeps 14 instances of each shard awake, the fewest that a stripe needs, which is 560 at the peak where the model had 360.
It costs $31 more, and small reads gain only at the median. Its medium p99s were a fifth shorter, which was not explained. The run was unkind to it: the host withheld 6 %, the old files lay on the same few instances, and 0.8 GB came from the bucket.

**Yielding the cores.** The link served the earliest due first, but the cores served in order of arrival, and in a burst they fill first. Work that is not due now waits while any step does (`turns.Line.Yield`). The slowest 3 % of small files' blocks
took 79 ms in a gateway, against 146. But the run without it was the machine's first, and its instances took 70 % more processor time, which yielding cannot explain. So a part of that gain, or all, is a warmer machine. Repeat the pair in the other order.

**Wide parts** cut a small block's transfer from 5 ms to 1, for 22 % more calls and no more time awake. Spare parity was deleted, without a run of its own: it served the newest stripes, which are now young.

**Batches by themselves** had no run. With the cache, reads and the storm account for about 8,000 of 13,000 calls, which leaves 5,000 for writes that took 12,000 before (arithmetic).
On a crowded machine at 0.04 of the peak, the young generation and batches together took the calls from 548 to 435 for a GB, and GB-seconds from 18.2 to 14.8, in one run each.

## What went wrong

**Short ranges missed the young generation.** Pieces were found by their exact rows, and a range under 768 KiB asks for fewer. So the ends of some ranges went to the bucket: fresh small files had a median of 77 ms in ten ranges, and 16 in one stream.
The cache had always had the same flaw, which only cost a wake-up. A young or cached piece now serves any of its rows.

## Where the rest is

- **Medium reads may have become slower.** Earlier runs of this seed, of 18 s, had p99s of 317 to 515. Play both builds for the same duration. If it is so, suspect that young bytes reach a burst's agents all at once.
- **Much of the tail is outside the gateways.** The slowest 3 % of small blocks take 73 ms there, and clients see 117 to 196. With the cache, and a quarter of the bytes from instances, the p99s are no shorter.
  Agents take 2.4 core-seconds a GB, and the cores that they share with instances and clients were 85 % busy in the worst second. Trace the agents next.
- **Instances' time is near the floor for the bytes that they move**: 14.4 GB-seconds of 16.6. Only fewer bytes can lower it. If readers who come together shared every fetch, they would need about 20 GB, not 26 (arithmetic).
- **A gateway's profile is flat.** By `perf` at 0.04 of the peak: MD5 18 %, sending 18 %, the scheduler 8 %, copies in user space 6 %, receiving 6 %, tags 4 %, hashes for relays 4 %, CRCs 3 %, coding 3 %, invoking 3 %.
  In instances: receiving 30 %, page faults 23 % (these two overlap), the scheduler 18 %, sending 16 %. Nothing was changed for it. That run took 4.1 core-seconds a GB in all, on an Intel Xeon, against 7.2 here.
- Clients without agents were not measured at the peak, though most of their bytes now cross two gateways.
