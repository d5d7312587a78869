Record

# The check of the second round

A reviewer who wrote none of the store listed its promises afresh, read the checker, and recorded clients under load and faults.
There were two passes: one while bugs could still be fixed, and a final one on fab8562.
One more change to the product followed, and has had [only short runs](#after-the-last-fix).

**No run found a wrong, stale, lost or revived answer. But two promises of speed are missed on fab8562, and are not fixed:**
the 3 s beside 1,000 slow clients on a machine of 8 cores, and 70 % of a slow bucket's bandwidth while reads need the bucket too.
The first pass also found a bug in the agent, which is fixed. [The failures](#the-failures) has each of them.

## The promises, and the runs that cover them

The list comes from the customer's requirements, the README and `docs/`. The numbers name runs of [the final pass](#the-final-pass).
[docs/design/promises.md](../../docs/design/promises.md) gives each promise's rule, and the tests of what no client can see.

| promise | runs | result |
| --- | --- | --- |
| An acknowledged write is durable, and survives the loss of everything but the bucket | all, since each ends with that loss | held |
| Reads are linearizable, and never mix versions; an acknowledged delete never reappears | all | held |
| Losing instances or the scheduler fails no read or write | 1, 13, 16, 17 and every tour | held |
| With the bucket unreachable, writes get 503 within 10 s, and memory is still read | 1, 2, 17, 18 | held |
| Hot data is back in memory within 20 s | 1, 2, 17 | held |
| One gateway's or member's fault stalls the others 3 s at most, also if the leader that appends is partly cut off | 1, 5, 6, 16, 17 and every tour | held |
| Through an agent, one gateway's fault fails no read, and only the writes that the victim may have had | 2, 6, 11, 15, 17, 20 | held |
| Without a catalog majority the answer is 503; a wiped or rolled back catalog rebuilds itself | 1, 17, 18 and every tour | held |
| Every gateway serves within 20 s of an undoing; no request hangs for 30 s | all | held; 8.9 s at worst |
| A node with the wrong bucket changes nothing; a lost entry or checkpoint object gives no stale answer | 8, 10 | held |
| An acknowledged part is listed and can be completed after any outage; a listed part has all its bytes | 2, 6, 10, 14, 15, 18, 19 | held |
| Shared fetches, cached writes and reading ahead never give bytes of another version | the same, and 5 and 11 | held |
| No answer depends on a clock, and `Last-Modified` never goes back | 4, 7 | held, after a fix |
| Batches of deletes, copied parts, expiry, buckets, tags and ACLs keep to the same rules | 3, 5, 11, 19 | held |
| A rule's day is neither cut short nor forgotten | 9 | held |
| A gateway stays within 2 GB, and an agent within 256 MB | all | held; 1,916 MB in run 12, and 44 MB |
| An idle store has no instance and no garbage within 90 platform minutes | 1 | held; 80 minutes |
| 1,000 slow clients stall others 3 s at most | 12 | **missed** |
| 70 % of a slow bucket's bandwidth becomes acknowledged writes | 1, 2, 17 | 84 %, **64 %** and 86 % |

## What the checker could have missed

Its clients aborted an upload at the first failure, so nobody completed a part whose confirmation had died with its gateway.
They also read one range at a time, so nothing was ever fetched early for a later range. `--transfers` is new, and does both.
It was shown to catch two planted bugs: a lost confirmation that nobody makes up for, and an announced part that is taken for durable.
No bug was planted in reading ahead, and the runs do not count how often a range was fetched early.

## The final pass

Each run had a machine of 8 cores to itself, for the cluster and the clients together. The cluster's files were in memory (tmpfs),
except in runs 12 and 15. Each command is `bin/mayfly check --seed SEED` and the flags below, with these abbreviations:

| | flags |
| --- | --- |
| L | `--clients 32 --rate 200` |
| T | `--clients 16 --rate 100 --transfers` |
| A | `--up=--agents=3` |
| R | `--up=--profile=rough`; the other runs have `aws` |
| C24, C256 | `--up=--gateway-cache=24MiB` or `256MiB`; the other runs have no cache |
| G | `--only '^(gateway\|agent\|long-gateway)-'` |
| M | `--only '^(instances\|scheduler\|member)-'` |
| B | `--only 'blackout\|wipe\|^backing-'` |
| S | `--storm 40 --time-scale 1 --up=--min-instances=200 --up=--max-instances=200` |

The stall is the longest under one gateway's or member's fault, first directly and then through an agent. The limit is 3 s.
Every figure above that through an agent is a write that got 503, for which no time is promised. A fault may have many victims.

| run | seed | flags, on fab8562 | operations | faults | stall, s | result |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 9501 | L `--duration 13m --idle` | 151,645 | 694 | 1.59 | passed |
| 2 | 9202 | T A R C24 `--duration 10m` | 262,434 | 204 | 1.23, 3.60 | **failed**: 64 % of a slow bucket |
| 3 | 9503 | L R `--chores` | 43,344 | 138 | 0.88 | passed |
| 4 | 9302 | L A `--clocks --duration 3m` | 74,391 | 62 | 0.98, 1.01 | passed |
| 5 | 9505 | L C24 `--rivals --chores --settings --duration 4m` | 96,284 | 20 | 1.10 | passed |
| 6 | 9506 | L A `--transfers --rivals --duration 3m` | 110,943 | 12 | 0.93, 2.46 | passed |
| 7 | 9507 | L `--clocks --duration 2m` | 34,163 | 40 | 1.06 | passed |
| 8 | 9508 | L `--slips` | 17,845 | 14 | 1.20 | passed |
| 9 | 9509 | L `--days 3 --time-scale 2880` | 17,765 | 219 | | passed |
| 10 | 9301 | T C256 `--slips` | 25,048 | 14 | 1.29 | **failed**: too few bytes from instances |
| 11 | 9511 | L A C256 `--chores --settings` | 64,611 | 187 | 1.41, 3.50 | passed |
| 12 | 9208 | L C256 `--slow-clients 1000 --time-scale 1` | 38,701 | 12 | 9.21 beside the crowd | **failed** |
| 13 | 9513 | L R S | 31,411 | 4 | | passed; p99 of reads 110 ms before the storm, 113 in it |
| 14 | 9307 | L C256 `--transfers --up=--gateways=5` | 67,120 | 137 | 1.01 | passed |
| 15 | 9210 | T A G `--duration 8m` | 214,825 | 261 | 1.83, 3.70 | passed |
| 16 | 9516 | L R M `--duration 5m` | 70,463 | 549 | 1.58 | passed |
| 17 | 9517 | L A `--duration 15m` | 192,263 | 671 | 1.31, 3.65 | passed |
| 18 | 9518 | T B `--duration 5m` | 97,319 | 235 | 1.08 | passed |
| 19 | 9519 | L `--chores --transfers --up=--tls` | 60,992 | 136 | 1.28 | passed |
| 20 | 9520 | L A R | 36,283 | 186 | 1.24, 3.30 | passed |

Runs 2, 4, 10, 12, 14 and 15 repeat the first pass's failures, with their seeds and flags unchanged.
**The machine that first had runs 15 and 16 stopped answering, and its records were lost unread.** The cause is not known, and
running out of memory cannot be ruled out. The table has the second attempt at both, on other machines.

## After the last fix

8fd4f06 changes how a member keeps track of its spells of leading, and nothing else. It had five runs of about three minutes each.

| seed | flags, on 8fd4f06 | operations | faults | stall, s | result |
| --- | --- | --- | --- | --- | --- |
| 9601 | L `--transfers` | 49,306 | 135 | 1.01 | passed |
| 9602 | L A R | 35,507 | 188 | 1.32, 3.50 | passed |
| 9603 | L `--rivals --duration 3m` | 43,950 | 12 | 1.02 | passed |
| 9604 | L `--only '^(member-\|blink)' --duration 3m` | 46,286 | 270 | 1.11 | passed |
| 9605 | L `--only '^(flicker\|alone\|amnesia\|majority-\|catalog-)' --duration 3m` | 31,764 | 355 | 0.90 | passed |

## The first pass

The first two runs were on a shared machine of 32 cores, and the others as above.

| product | seed | flags | operations | faults | stall, s | result |
| --- | --- | --- | --- | --- | --- | --- |
| 8f70963 | 9101 | A R C24 `--clients 32 --rate 150 --chores --settings` | 65,230 | 187 | 0.95, 3.30 | passed |
| 8f70963 | 9102 | T | 38,869 | 136 | 1.24 | passed |
| 73c20ce | 9201 | T `--duration 10m` | 168,190 | 384 | 1.05 | passed |
| 73c20ce | 9202 | as run 2 | 241,904 | 199 | 1.07, 3.53 | **failed**: 66 % of a slow bucket |
| 73c20ce | 9203 | as run 5 | 96,336 | 20 | 1.07 | passed |
| 73c20ce | 9204 | T A `--rivals --duration 4m` | 147,688 | 20 | 0.87, 2.10 | passed |
| 73c20ce | 9205 | as run 8 | 17,798 | 14 | 1.04 | passed |
| 73c20ce | 9206 | as run 7 | 38,892 | 41 | 1.26 | passed |
| 73c20ce | 9207 | as run 9 | 17,764 | 221 | | passed |
| 73c20ce | 9208 | as run 12 | 40,204 | 12 | 8.02 beside the crowd | **failed**, and then the disk filled |
| 73c20ce | 9209 | as run 13 | 31,186 | 4 | | passed |
| 73c20ce | 9210 | as run 15 | 317,846 | 277 | 1.55, 3.65 | **failed**: too few striped reads |
| 73c20ce | 9211 | as run 18 | 97,386 | 621 | 1.18 | passed |
| 73c20ce | 9212 | L `--chores --up=--tls` | 40,613 | 137 | 0.75 | passed |
| 73c20ce | 9213 | T R M `--duration 4m` | 83,870 | 511 | 1.51 | passed |
| 677ff82 | 9301 | as run 10 | 23,959 | 14 | 1.06 | **failed**: too few bytes from instances |
| 677ff82 | 9302 | as run 4 | 74,578 | 62 | 1.31, 1.28 | **failed**: 403 through agents |
| 677ff82 | 9303 | L `--transfers --up=--max-instances=16 --up=--instance-memory=64MiB` | 49,541 | 136 | 1.56 | passed |
| 677ff82 | 9304 | L R `--days 3 --time-scale 2880` | 17,449 | 218 | | passed |
| 677ff82 | 9305 | L A `--only '^(member-\|blink\|long-gateway-cut)' --duration 7m` | 108,820 | 226 | 1.24, 3.45 | passed |
| 677ff82 | 9306 | L R `--only '^(backlog\|long-backing-hangs\|rewarm)' --duration 7m` | 81,474 | 16 | | passed; 73 to 85 % of a slow bucket |
| 677ff82 | 9307 | as run 14 | 66,679 | 136 | 1.25 | **failed**: too few bytes from instances |
| 677ff82 | 9308 | L R `--rivals --duration 3m` | 43,469 | 12 | 1.57 | passed |
| 1603c2f | 9401 | L A G `--transfers --duration 7m` | 273,279 | 312 | 1.60, 3.70 | passed |
| 1603c2f | 9402 | L A R G `--duration 7m` | 118,578 | 310 | 0.94, 3.60 | passed |
| 1603c2f | 9403 | L A C256 `--chores` | 62,223 | 187 | 1.05, 3.50 | passed |
| 1603c2f | 9404 | L A `--rivals --duration 3m` | 47,600 | 12 | 0.89, 2.05 | passed |

## The failures

**Skewed gateways got requests through agents refused. This is fixed in fab8562.** An agent passed on each gateway's `Date` header,
and the AWS SDK sets its signing clock by that. After an answer from a gateway that was 10 minutes ahead, the next request was 20 minutes
off for one that was 10 minutes behind, and 794 requests got 403. The agent now dates its own answers, and the same run passes.

**1,000 slow clients stall others for up to 9.2 s on 8 cores. This is not fixed.** Run 12 had 56 stalls above 3 s, in seven of the crowd's ten
visits. No bystander's request failed, but seven of the crowd's own uploads got SlowDown, and under one habit only 755 of the crowd
got as far as being slow. The likely cause is that the crowd, which arrives all at once, shares the cores with the whole cluster: the load
average reached 30. The first pass was worse. A gateway could not reach the catalog for 2.6 s, and seven bystanders' requests got 503.
After 135 s that run filled its 16 GB of tmpfs, which was the reviewer's mistake. Members then crashed, and there was no audit.
The store's authors ran the same command once on 32 cores, on 3dca613, and report a pass with a longest stall of 2.14 s.

**A slow bucket gave writers 64 and 66 % of its bandwidth. This is not fixed.** The bucket was fully busy both times, but reads and refills
took 28 and 27 %. Nine tenths of the rest became acknowledged writes. So the promise holds only while reads take less than about a fifth of the bucket.
In these runs the backlog was the first episode after the tour's loss of every instance.

**Some runs proved too little, and broke no promise.** A cache of 256 MiB holds nearly all that the checker reads, so under a tenth of the
bytes came from instances. With `--transfers`, 16 clients and agents, the listings of parts pushed striped reads down to 49 % of all reads,
where half are required. Neither rule was changed. Nothing was fixed for these, so where one passes on fab8562, that is by chance.

## What was not checked

- Anything on AWS, at Larkspur's sizes and rates, or with 100,000 objects. The largest object was 160 MiB, and no run read more than about 0.3 GB/s.
- A soak of 30 minutes, as [the first round had](final-check.md). The longest run took 15.
- A cluster spread over several machines, cuts that go one way, and loss of power.
- HTTPS to clients and agents, an outside etcd, a gateway that drains, and a store written by e720583, under faults.
- Slow clients through agents or together with other faults.
- Parts of one upload that are sent at the same time. The checker sends them one after another.
- Whether a write that got 503 through an agent was really on the victim. Nobody outside can tell, so the checker excuses any in the
  fault's first 3 s and while the victim recovers.
