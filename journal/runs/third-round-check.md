Record

# The check of the third round

A reviewer who wrote none of the store listed its promises afresh, extended the checker, and recorded clients under load and faults.
There was a first pass while bugs could still be fixed, and a final one of 27 runs on e530993.
One more change to the product followed, and has had [six runs](#after-the-last-fix).

**No run found a wrong, stale, lost or revived answer. But four of the final runs failed, and nothing was changed for them.**
Three missed the 3 s: on overloaded links, beside 1,000 slow clients on a gateway, and beside as many on an agent. In the fourth, garbage
stayed in the bucket. [The failures](#the-failures) has each of them. [They were mended later](four-failed-runs.md).

## The promises, and the runs that cover them

The list comes from the customer's requirements, the README and `docs/`. The numbers are seeds of [the final pass](#the-final-pass). A *tour* is a run that plays every short fault.
[The list of promises](../../docs/design/promises.md) gives each one's rule, and the tests of what no client can see.

| promise | runs | result |
| --- | --- | --- |
| An acknowledged write is durable, and survives the loss of everything but the bucket | all, since each ends with that loss | held |
| Reads are linearizable, and never mix versions; an acknowledged delete never reappears | all | held |
| A write that failed or was given up never undoes a later call, whether that repeats it or not | all with X | held |
| Losing instances or the scheduler fails no read or write | 9715 and every tour | held |
| With the bucket unreachable, writes get 503 within 10 s, and memory is still read; hot data is back within 20 s | 9711, 9202 and every tour | held |
| One gateway's or member's fault stalls the others 3 s at most | 9712, 9714 and every tour | held, but **missed on overloaded links** (9710) |
| The same if the leader loses only the members, the gateways or the bucket | 9704, 9713 | held |
| A gateway without the bucket stands aside, and agents' writes go elsewhere within 10 s | 9708, 9712, 9725 | held |
| Through an agent a download outlives its gateways, also in the middle of a block | 9724, 9725, 9712, 9721 | held |
| Without a majority the answer is 503; a wiped or rolled back catalog rebuilds itself | 9714 and every tour | held |
| Every gateway serves within 20 s of an undoing; no request hangs for 30 s | all | held; 8.6 s at worst |
| A node with the wrong bucket changes nothing; a lost entry or checkpoint object gives no stale answer | 9705 | held |
| An acknowledged part is listed, and can be completed after any outage | all with `--transfers` | held |
| Batches of deletes, copied parts, expiry, buckets, tags and ACLs keep to the same rules | 9703, 9713 | held |
| No answer depends on a clock; a rule's day is neither cut short nor forgotten | 9706, 9716 | held |
| All of this holds with TLS between nodes and HTTPS to clients and agents | 9707, 9725 | held |
| A gateway stays within 2 GB, and an agent within 256 MB | all | held; 1,723 and 228 MB |
| 70 % of a slow bucket's bandwidth becomes acknowledged writes | 9708, 9711, 9202 | held; 80 to 93 %. Last round 9202 had 64 % |
| 1,000 slow clients on a gateway stall others 3 s at most | 9208, 9723 | **missed by one request** in 9208 |
| An idle store has no instance within 90 platform minutes | 9722, 9726 | held; 80 minutes |
| Garbage leaves the bucket by itself | 9722, 9726 | **missed** in 9722 |

The 32 reproductions of earlier defects that are kept outside this project all hold, on 13a9f41 and on e530993.

## What the checker could have missed

**Its clients always repeated a failed write before they sent a different one**, so it missed [a lost write](third-review.md). Some clients of `--retries` now follow
a failed write at once with a different one, by any way in. They also hang up on some writes while nothing is at fault. With the fix of 1c35ce5 taken out,
this command finds four acknowledged PUTs lost. With the fix it passes, and the defect is now a planted bug of the checker's.

    mayfly check --seed=1 --only='backing-(pause|cut)' --retries --clients=16 --rate=100 --up=--agents=1

**It could not talk to a cluster with HTTPS.** It now trusts the lab's authority.

**The planted bug "a block that resumes a byte early" was not caught on e530993**, in two runs of two. The run's only kill came while the long object was still being
written, so no block was under way. The run now lasts long enough for a second kill, which catches it. The checker still does not count the blocks that a fault has met.

## The final pass

Each run had a machine of 8 cores to itself, for the cluster and the clients together. The machines' hosts withheld 0.3 to 15 % of the processors' time over a run, and up to
half of it in single seconds. The cluster's files were in memory (tmpfs), except for seed 9208. Each command is `bin/mayfly check --seed SEED` and the flags below.

| | flags |
| --- | --- |
| L, M | `--clients 32 --rate 200`, or `--clients 16 --rate 100` |
| A | `--up=--agents=3` |
| X | `--retries` |
| R | `--up=--profile=rough`; the other runs have `aws` |
| S | `--up=--tls --up=--https` |
| C24, C256 | `--up=--gateway-cache=24MiB` or `256MiB`; the other runs have no cache |
| N0.5, N2, N5 | `--up=--gateway-flag=--network-gbit=` with that number; the other runs have 25 |

The stall is the longest under one gateway's or member's fault, first directly and then through an agent. The limit is 3 s.
In a run that passed, a figure above that is a write that got 503 through an agent, for which no time is promised.

| seed | flags, on e530993 | operations | faults | stall, s | result |
| --- | --- | --- | --- | --- | --- |
| 9701 | L X `--transfers` | 68,985 | 136 | 1.43 | passed |
| 9702 | L A X `--transfers` | 109,215 | 185 | 1.18, 3.61 | passed |
| 9703 | L A X R C24 `--chores --settings` | 109,961 | 187 | 1.20, 3.46 | passed |
| 9704 | L A X `--rivals --transfers --duration 3m` | 181,204 | 12 | 1.26, 2.40 | passed |
| 9705 | L X `--slips` | 34,464 | 14 | 0.96 | passed |
| 9706 | L A X `--clocks --duration 3m` | 139,206 | 62 | 0.66, 3.60 | passed |
| 9707 | L A X S `--transfers` | 117,338 | 183 | 0.42, 3.55 | passed |
| 9708 | L A X `--only 'backlog\|cut_bucket' --duration 5m` | 165,505 | 10 | 0.32, 5.95 | passed; 83 to 93 % of a slow bucket |
| 9710 | L A X `--transfers` N0.5 | 73,470 | 187 | 3.46, 9.78 | **failed**: 18 stalls |
| 9711 | L A X `--only '^(backing-\|long-backing-\|backlog)' --duration 4m` | 131,046 | 355 | | passed; 89 % of a slow bucket |
| 9712 | L A X R `--transfers --only '^(gateway\|agent\|long-gateway)-' --duration 5m` | 308,798 | 95 | 1.28, 4.84 | passed |
| 9713 | L X C24 `--rivals --chores --settings --duration 4m` | 150,058 | 20 | 1.12 | passed |
| 9714 | L X R `--only '^(member-\|blink\|flicker\|alone\|amnesia\|majority-\|catalog-)' --duration 4m` | 101,869 | 21 | 1.35 | passed |
| 9715 | L A R `--storm 40 --time-scale 1 --up=--min-instances=200 --up=--max-instances=200` | 34,446 | 4 | | passed |
| 9716 | L A `--days 3 --time-scale 2880` | 19,278 | 222 | | passed |
| 9717 | L A X `--transfers` N2 | 105,252 | 184 | 1.34, 3.56 | passed |
| 9718 | L A `--slow-clients 1000 --time-scale 1` | 39,011 | 12 | | **failed**: 8 stalls; 6.08 s beside the crowd |
| 9719 | L A X `--transfers` N5 | 107,776 | 183 | 1.71, 3.50 | passed |
| 9720 | A X, with the default 96 clients | 155,342 | 186 | 0.89, 3.51 | passed |
| 9721 | L X `--transfers --up=--agents=1 --up=--gateways=5` | 117,380 | 187 | 1.49, 2.95 | passed |
| 9722 | L A X `--idle` | 84,118 | 188 | 0.87, 3.45 | **failed**: 415 orphans stayed |
| 9723 | L `--slow-clients 1000 --time-scale 1` | 39,749 | 12 | | passed; 1.87 s beside the crowd |
| 9724 | L A X `--stream` N2 | 80,496 | 184 | 1.48, 3.50 | passed |
| 9725 | M A S `--stream --only '^(gateway\|long-gateway)-' --duration 4m` N2 | 36,327 | 219 | 1.02, 4.40 | passed |
| 9726 | L A `--idle` | 34,714 | 186 | 1.27, 3.55 | passed; no instance after 80 minutes |
| 9202 | M A R C24 `--transfers --duration 10m` | 228,293 | 204 | 1.20, 5.85 | passed; 80 % of a slow bucket |
| 9208 | L C256 `--slow-clients 1000 --time-scale 1` | 39,045 | 12 | | **failed**: one stall of 5.10 s |

## After the last fix

7d0b951 changes when a gateway offers a shard to another. These runs have the flags of their seeds above.

| product | seed | operations | faults | stall, s | result |
| --- | --- | --- | --- | --- | --- |
| 7d0b951 | 9701 | 71,786 | 138 | 1.00 | passed |
| 7d0b951 | 9702 | 116,609 | 186 | 1.31, 3.35 | passed |
| 7d0b951 | 9703 | 106,574 | 186 | 1.16, 3.46 | passed |
| 7d0b951 | 9704 | 185,808 | 12 | 1.04, 2.45 | passed |
| 7d0b951 | 9721 | 118,644 | 186 | 1.09, 3.51 | passed |
| 7d0b951 | 9725 | 36,185 | 219 | 0.45, 4.75 | passed |

## The first pass

The flags are again those of the seeds. 13a9f41 has the product of 2c9d983, and all these runs had the extended checker. 02db01d has a first change for slow links.

| product | seed | operations | faults | stall, s | result |
| --- | --- | --- | --- | --- | --- |
| 2c9d983 | 9701 | 66,447 | 135 | 1.33 | passed |
| 2c9d983 | 9702 | 114,377 | 184 | 1.08, 3.45 | passed |
| 2c9d983 | 9703 | 108,580 | 184 | 1.20, 3.45 | passed |
| 2c9d983 | 9704 | 188,157 | 12 | 1.10, 2.50 | passed |
| 2c9d983 | 9705 | 34,087 | 14 | 1.07 | passed |
| 2c9d983 | 9706 | 1,367 | 0 | | **broke off**: the reviewer had stripped the programs, so no clock could be set |
| 13a9f41 | 9706 | 136,813 | 62 | 0.64, 3.50 | passed |
| 2c9d983 | 9707 | 113,102 | 185 | 0.45, 3.36 | passed |
| 2c9d983 | 9708 | 160,569 | 10 | 0.31, 6.06 | passed; 85 to 93 % of a slow bucket |
| 2c9d983 | 9710 | 69,150 | 189 | 6.28, 5.70 | **failed**: 255 stalls and 3 SlowDowns |
| 2c9d983 | 9711 | 138,448 | 357 | | passed; 80 % of a slow bucket |
| 2c9d983 | 9712 | 310,304 | 95 | 1.66, 5.65 | passed |
| 2c9d983 | 9713 | 150,265 | 20 | 1.20 | passed |
| 2c9d983 | 9714 | 100,690 | 21 | 1.52 | passed |
| 2c9d983 | 9715 | 34,617 | 4 | | passed |
| 2c9d983 | 9716 | 19,298 | 219 | | passed |
| 2c9d983 | 9717 | 108,052 | 187 | 1.72, 3.51 | passed |
| 2c9d983 | 9718 | 38,268 | 12 | | **failed**: 14 stalls of up to 4.64 s, and only 829 of one crowd became slow |
| 2c9d983 | 9719 | 108,811 | 186 | 1.73, 2.95 | passed |
| 2c9d983 | 9720 | 156,567 | 183 | 1.16, 3.51 | passed |
| 2c9d983 | 9720 | 154,840 | 186 | 1.26, 3.51 | passed; it was started twice by mistake |
| 2c9d983 | 9721 | 121,722 | 187 | 1.07, 3.50 | passed |
| 13a9f41 | 9722 | 77,229 | 185 | 1.01, 3.01 | **failed**: 510 orphans stayed |
| 13a9f41 | 9723 | 38,884 | 12 | | passed; 2.59 s beside the crowd |
| 2c9d983 | 9202 | 237,883 | 205 | 1.24, 6.25 | passed; 84 % of a slow bucket |
| 2c9d983 | 9208 | 39,947 | 12 | | passed; 2.03 s beside the crowd |
| 02db01d | 9702 | 119,088 | 186 | 1.39, 3.45 | passed |
| 02db01d | 9703 | 108,652 | 185 | 1.57, 3.50 | passed |
| 02db01d | 9707 | 117,115 | 184 | 0.53, 3.51 | passed |
| 02db01d | 9710 | 73,340 | 186 | 5.06, 7.02 | **failed**: 99 stalls and 36 SlowDowns |
| 02db01d | 9712 | 275,854 | 94 | 1.48, 5.79 | passed |
| 02db01d | 9717 | 107,771 | 186 | 1.54, 3.40 | passed |
| 02db01d | 9718 | 40,746 | 12 | | passed; 2.81 s beside the crowd |
| 02db01d | 9719 | 113,417 | 186 | 0.90, 3.51 | passed |
| 02db01d | 9724 | 76,790 | 183 | 1.17, 3.50 | passed |
| 02db01d | 9725 | 35,864 | 220 | 1.59, 5.55 | **failed**: five small PUTs stalled for up to 5.03 s |
| 02db01d | 9208 | 41,847 | 12 | | **failed**: one stall of 5.56 s |

## The failures

**On overloaded links, requests stall for over 3 s (9710). This is better, and not fixed.** Three links of 0.5 Gbit/s cannot carry this load, since each written byte leaves
for the bucket and for instances. On 2c9d983 requests stalled for up to 7.6 s even with no fault, and a PUT of under 128 KiB had a median of 1.1 s. Small writes then got less slack,
and [long ones take in less at a time](fourth-review.md#what-was-mended-afterwards). That mended 9725, and left 9710 with no SlowDown and with 18 stalls in place of 255. The longest, of 9.78 s, is now
that of a 96 MiB upload, and small ones still reach 4 s. The same load passes at 2 and 5 Gbit/s.

**Beside 1,000 slow clients, one reader waited 5.1 s (9208). This is not fixed.** It was one of the checker's two readers that dawdle over a large object for a minute, and every
other bystander waited 1.74 s at most. Last round this run had 56 such stalls. It passed on 2c9d983, and failed in the same way on 02db01d, where the reader was on a gateway without the crowd.

The likely cause is the kernel, which the crowd shares with the cluster. Six further runs played only the first four habits, while those readers' sockets were watched. In all six, TCP's memory passed the
kernel's threshold of pressure. In two, the gateway had megabytes in such a socket, and the kernel had backed off to 3.7 s between retransmissions. All six passed, as the readers still had
bytes in hand, so the stall itself was not seen. A gateway's own kernel could come under the same pressure.

**1,000 slow readers on one agent stall its other clients for up to 6.1 s (9718). This is not fixed.** The promise names gateways only, and no earlier check tried it. No bystander's request failed.
In the first such run the eight cores were full, and 12 of the 14 stalls were at the crowd's agent. It passed once in three runs, on a machine whose host withheld almost nothing.

**After outages, the sweep of a small store stops and waits for an operator (9722). This is as designed, and breaks the promise as it was written.** Clients that give up their writes leave orphans, here 415 segments
beside 555 live ones. The sweep [takes more than 200 orphans and a tenth of the bucket for a sign of lost references](../lost-history.md), logs an error, and deletes none until `--sweep-limit` is raised.
The first pass's logs show that error, and the final run has the same symptom. Without those clients (9726) the bucket ends clean. The promise now names this limit.

## What was not checked

- Anything on AWS, at Larkspur's sizes and rates, or with 100,000 objects. The largest object was 256 MiB.
- A soak of 30 minutes. The longest run took 10.
- A cluster spread over several machines, cuts that go one way, and loss of power. So an agent's pacing of its own link never ran, since it leaves local gateways alone.
- Faults aimed at the leader under TLS. The checker cannot then ask who leads, and takes the first member.
- A bucket that refuses one gateway or member, a gateway that drains, salvage, and stores of earlier versions, under load.
- Abandoned parts, copies, conditional writes and changes of settings. Only PUT and DELETE are held to never undoing a later call.
- A direct client whose hang-up does not reach its gateway, for which nothing is promised.
- Slow clients together with other faults.
- Whether a write that got 503 through an agent was really on the victim. Nobody outside can tell.
