Stands

# Zones

**The problem.** With one fleet over three zones, two thirds of the bytes cross a border twice, at $0.02 a GB.

**The design.** Each zone has its own shards, functions and [homes](homes.md), and the bucket is the way across. There is one catalog and one roster.
Shards are numbered across all zones, so a delete, an eviction and a pin reach each zone by the calls that were there already.

`--zones` lists the zones, and without it nothing changes. Taking zones from the roster alone would have needed no list, but a gateway that learnt its zone
from EC2 after an upgrade would have called functions that do not exist, and the size of each zone's fleet would have depended on who is alive.

## When to fill a zone

All three were built. `72d26606` has them as the values of `--zone-fill`; only `early` is left. One run of each, on a quiet machine of 32 cores, slowed four times, with 0.3 to 3.8 % of the cores withheld:

    make peak PEAK='--reads 0 --seed 31 --gateways 6 --machines 21 --duration 12s --old 0 --cache 7GB --zones 3 --gateway-flag=--zone-fill=…'

| p50/p99, ms | one zone | `first-read` | `cache` | `early` |
| --- | --- | --- | --- | --- |
| small reads, written in the zone | | 35/183 | 41/157 | 43/140 |
| elsewhere, under 1 s ago | | 110/474 | 45/149 | 49/174 |
| elsewhere, 1 to 5 s ago | | 96/462 | 33/172 | 35/191 |
| small p99: one stream, ten ranges, the CLI | 198, 165, 167 | 281, 480, 474 | 147, 199, 146 | 222, 147, 174 |
| medium p99 | 1,112, 530, 889 | 1,534, 1,503, 1,509 | 1,270, 950, 1,257 | 1,054, 994, 1,247 |
| small uploads | 329/657 | 368/3,075 | 367/759 | 438/1,117 |
| bytes across zones | | 0.02 % | 0.02 % | 0.02 % |
| $ an hour: instances, calls, GETs | 11.4, 2.8, 2.4 | 34.7, 10.8, 13.9 | 25.6, 10.4, 15.1 | 35.7, 6.8, 16.1 |
| the whole bill | 86 | 129 | 120 | 128 |
| the host's busiest second | 92 % | 70 % | 78 % | 95 % |

Each p99 rests on 140 to 240 reads, or 50 medium ones, so `cache` and `early` cannot be told apart. The host was nearly full in two of the runs. All of them predate staged writes, and the fix
for short ranges that missed the cache, which put the median in ten ranges at 70 ms even in one zone. A fifth of the peak overstates the log's PUTs by $14 or more.

- **Wrong guess: that filling at the first read is the cheap way.** A file has four readers, so two zones in three read it anyway, and a refill wakes an instance for each chunk, where a batch shares them.
- **`early` is the default**, although `cache` is $8 cheaper here. This load reads every file within 5 s. Ten gateways cache 70 GB, which is 12 s of writes, and on a batch service readers come later than that.
- **Three copies do not fit**, so a loaded stripe is on probation until its zone reads it. In a full pool those share 5 % of the room, about 90 GB a zone. By arithmetic that is 22 s of
  other zones' writes if none is read, and a minute if two thirds are. A unit test shows that they displace nothing else; no run has filled memory.

**A load now reads whole segments**, and not columns, which takes about 30 ms longer. With a large cache, the young stripes may also take half of it, and their chunks let every read pass; that had no run by itself.
At `ac64c60e`, with `--seed 301 --duration 10s`, one run each:

| | small p99 | medium p99 | $ an hour: instances, calls, GETs | all |
| --- | --- | --- | --- | --- |
| one zone | 64, 73, 68 | 312, 209, 295 | 9.6, 3.1, 2.7 | 71 |
| three zones | 219, 131, 236 | 533, 391, 519 | 33.7, 6.2, 7.2 | 103 |
| three zones at `8a6e8b3f`, one of them cut off | | | 32.9, 7.0, 19.4 | 131 |

The second row's waits say little. It used all but 9 GB of a fresh host's memory, and the object server took 3.5 times as long as in the first. Instances pay $10.6 an hour for each zone's copy, whatever is read.

**The goal of $100 is missed, and so is that for the p99s.** Not tried: no parity for loaded stripes until they are read (about $3); and sending
them to instances only when they leave the cache. The last would look free in this benchmark, which deletes each file after its readers, and would not be for users. [Others were tried later](other-zones-copies.md).

## Losing a zone

The same run with `--fault zone-cut` cuts off the leader's zone, and kills a tenth of the other agents. No read failed on the other machines.
Small reads had a p99 of 108 ms before it. The slowest took 1,657 ms in the next 3 s, and 199 in the 3 s after those. The slowest small upload that succeeded took 2,157.

**Five uploads got 503, and 1.01 % of the bytes crossed.** Agents did not repeat writes yet, but none should have needed it. During the election every gateway says that it is out of touch. An agent
does not poll other zones, so it still took their gateways for ready, the lost zone's among them. Now an old "ready" counts only while some gateway of the same zone has just said so.
`TestAnotherZoneIsUsedOnlyOnceItHasAnswered` failed before that. That this caused all five is inferred from the addresses in their errors.

After that fix, and with repeats, only a fortieth of the peak was run: once for each fault, slowed eight times on four shared cores, with six gateways of 6.25 Gbit/s and no cache. Each has only about 40 small reads.

| `--fault` | failed | slowest small read: before, in the next 3 s, later | slowest small upload | bytes across zones |
| --- | --- | --- | --- | --- |
| `zone-cut` | 0 | 79, 508, 86 | 917 | 0.07 % |
| `zone-kill` | 0 | 76, 884, 57 | 1,530 | 0.08 % |
| `gateway-drain` | 0 | 72 before, 207 after | | 0.10 % |

The lost machines' tasks are dropped, and not retried elsewhere. So no run shows two zones carrying the load of three.

## Smaller decisions

- Spot notices are polled only with a flag. The default would call the metadata service from every machine, EC2's or not. For the same reason an agent asks for its zone only once the store turns out to have zones.
- The stack has one Auto Scaling group for all zones, which EC2 keeps even, so `gateways_wanted` is three times what the busiest zone needs. A group for each zone would save gateways when pipelines are lopsided.
