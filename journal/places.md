Stands

# On full cores a request waits once, for a place

## The problem

`make full-cores` failed, a flood of writes stalled those that were admitted for up to 7 s, and one run at four times a gateway's capacity had failed 17 % of its reads.

The runs below were made in two ways. *Alone* is a machine of 32 hyperthreads that ran three to five of these scenarios at once, mostly with at most 2 % withheld, three times. *Busy* is four cores of a machine whose load average was 50 to 300, once.
[The scenarios](trials/full-cores-scenarios.patch) check every byte and version, and none was wrong.

## Where the time goes

### One gateway on one core, at two and four times its capacity

Objects of 10 MB arrive at random through an agent, four reads to a write, and clients try three times. The capacity is the 38 requests a second of [the earlier runs](spilled-reads.md#figures). Each step lasts 8 s. Times are in ms, alone.

| | load | 1a3612a1 | f7dd1c64 | 5e41a173 | the bare bucket |
| --- | --- | --- | --- | --- | --- |
| a read's median | 2 and 4 | 117 to 124 | 117 to 125 | 118 to 127 | 169 |
| its p99 | 2 | 220; 362; 332 | 282; 314; 313 | 310; 280; 357 | |
| | 4 | 232; 273; 192 | **477**; 265; 150 | 172; **993**; 185 | 193 |
| reads that failed | 2 and 4 | none | none | none | none |
| writes made in a second | 4 | 16; 17; 17 | 21; 20; 25 | 22; 20; 23 | 28 |
| writes that failed, % | 4 | 20; 14; 38 | 0; 1; 0 | 0; 22; 6 | none |
| the p99 of the others | 4 | 5,969; 4,878; 5,214 | 3,805; 4,772; 2,776 | 1,967; 3,677; 3,279 | 194 |
| a HEAD's median and p99 | 4 | 7, 43 to 57 | 8, 18 to 25 | 9, 23 to 41 | 58, 82 |

**So the rule for spilling had not regressed, and the 17 % did not come back.** With all but the gateway on three busy cores, none failed either, but the p99 was 7.7 s: those cores were full, and moved 0.6 of the 1.2 GB/s.
An agent that is itself the limit answers 503 after 7 s, which is the likely cause of the 17 %.

The typical read is near its limit. It takes two trips to the gateway, each about a HEAD's 9 ms, and the other 100 ms are the bucket's. The gateway's core is 97 % busy, nearly all with writes, and the other cores half.
Bulk work was already bounded, by [turns](small-calls-first.md), and lookups pass it, so no pool of workers was built. More writes are refused now, because the refusals begin 2 s sooner.

The slowest reads are, by reading, those that did not spill. A gateway that has no measure of its capacity lets in 340 MB, which is right for 1.5 GB/s a core, and it carries a third of that beside writes.
The measure lapses when all reads have spilled for a second, so reads now spill for as long as their user's writes are being refused. That leaves the first moment of an overload. These runs are of acf94a60, alone, and no read failed.

| | the reads' p99 | writes that failed, % |
| --- | --- | --- |
| twice the capacity, from idle | 378; **419; 430** | 0 |
| four times, after that | 227; 187; 191 | 34; 0; 0 |
| the next 8 s at four times | 150; 152; 153 | 24; 28; 24 |
| four times, from idle | **765; 888; 560** | 13; 17; 23 |

**So the goal of 386 ms holds in a lasting overload, and not in a step from idle.** The next thing to try is to divide that first bound by the kinds of work that are at the cores. The gateway makes 22 to 26 of the 30 writes a second, so some must fail.

### A whole cluster and 600 clients on three cores

This is "a fault" of `make full-cores`, busy. The cores carry 420 to 550 requests a second, so **the least mean wait is 1.1 to 1.4 s**, and the promise is 3 s for the slowest of 20,000.
The cores are never idle. The gateways take 40 to 47 % of them, the members 19, the checker 11 to 15, the object server 11, and instances the rest. A gateway's profile is flat: allocation takes 13 % of it, and growing stacks 9.

Joining the history with the access logs divides a request's time. Each row is one run.

| | the mean and p99 in s: before the gateway has it | in the gateway | until the checker has read the answer | stalls over 3 s, under a fault | the longest |
| --- | --- | --- | --- | --- | --- |
| a rate, as it was (two runs) | | | | 273; 175 | 5.7; 5.0 |
| places, at least 36; patience 1.2 s | 0.09, 1.7 | 0.91, 2.6 | 0.34, 1.9 | 127 | 4.5 |
| at least 18; patience 1.7 s | 0.03, 0.7 | 1.38, 2.6 | 0.08, 0.8 | 19 | 3.5 |
| always 30 | 0.03, 0.3 | 1.26, 3.0 | 0.09, 0.8 | 159 | 4.2 |
| at least 24, and writes have a head start | | | | 3 | 3.1 |
| **the same, by the cores that the process gets** | 0.04, 0.7 | 1.25, 2.1 | 0.13, 1.1 | **0** | 2.8 |

The last ones were last for three reasons. The queue wandered between the gateways, and each step of a request waited for all of it. A write has the most steps. And the checker, which shares the cores, fell up to 2 s behind whenever the gateways took more than their share.
About a sixth fewer requests are served, since smaller batches cost more.

At 06f92d91 "a fault" passed again, on calmer cores, with a longest stall of 2.5 s. Alone it passed twice, and **failed once**, with 16 stalls of up to 3.7 s, in a run from which the host withheld ten times as much as from the others.
"A storm" passed both of its runs, where f7dd1c64 had failed two writes. Its reads' p99 without a fault went from 4.1 s to 3.4 and 2.4, and their median from 1.3 s to 1.9 and 1.5.
Their marks stay, since a machine that is a quarter slower would fail them. The members' logs of five runs were read, and none had an election with no member at fault. So that one is still not traced.

## The design

[The entrance](../internal/datapath/entrance/entrance.go) bounds the requests that are inside, where it used to bound their rate. A rate must guess what a request costs, and a place is freed when its request ends.
That replaced the users' allowances, the two regimes with their resting and least rates, the flood's own rise, the cost of a write, and a timer for each waiter. [The foyer](full-cores-traced.md#the-foyer-lost) had held back only reads, by another signal, and beside the old entrance.

- **The line is in order of arrival, and a write has a head start of 0.8 s,** so that both kinds end equally late.
- **A process that gets under half of its cores refuses nobody,** until thousands are inside, and nobody waits over 1.7 s for a place. Its clients are not the cause, and a slow machine must fail no request.
- **A lone user gets eight times the places, until it is being refused.** Without that, the requests that had piled up in an outage got SlowDown, because bulk work kept the places few. With it all the time, a flood of small writes took 5.4 s.

One user's 300 clients of 64 kB flood a gateway on one core, beside a quiet user. These are two runs of each build, in turn, busy.

| | the flood, in a second | refused, % | the quiet user's HEAD: median and p99, ms | its GET of 1 MB: p99 |
| --- | --- | --- | --- | --- |
| GETs, at a rate | 818; 937 | 0 | 4, 39; 4, 36 | 115; 122 |
| with places | 1,242; 1,376 | 0 | 8, 58; 8, 44 | 134; 123 |
| PUTs, at a rate | 186; 159 | 65; 80 | 6, 62; 6, 91 | 112; 165 |
| with places | 345; 388 | 0 | **24, 162; 25, 134** | 279; 156 |

**So places have a price.** The core gets half as much again done, or twice as much, and the quiet user's lookups take about twice as long at the p99 among writes.

In `mayfly bench neighbours --rows flood --duration 4s`, alone, the quiet user met all five goals among large PUTs in three runs, with a HEAD's p99 of 19 to 32 ms. With f7dd1c64 that was 103 to 246.
Other changes to the write path lie between those builds. Among GETs the HEAD's 40 to 43 ms and the read of 10 MB miss their goals, as they did with f7dd1c64.

### A flood of writes

Four times the gateway's best rate of PUTs of 10 MB arrives through an agent for 12 s, alone.

| | % of the best rate | the slowest try that succeeded, s | calm after, s |
| --- | --- | --- | --- |
| 1a3612a1 | 85; 73; 71 | 5.2; 6.3; 8.6 | 4; 4; 3 |
| f7dd1c64 | 70; 84; 79 | 4.5; 4.9; 4.7 | 4; 4; 7 |
| **5e41a173** | 85; 76; 90 | **2.8; 2.2; 2.3** | 3; 4; 5 |
| without the credit that applies while it is only filling | 86; 81; 66 | 2.6; 3.0; 3.3 | 4; 3; 6 |
| without the double credit while it sheds | 84; 59; 72 | 2.3; 2.3; 3.2 | 4; 3; 4 |
| filling without a standing line | 81; 67; 72 | 2.8; 3.0; 2.6 | 3; 3; 4 |

Without the rule that reads spill while writes are behind, the mixed load above made 10 or 11 writes a second, and 44 to 65 % failed. So each of the four rules lost something when it was taken out, and all stay. The last row is within the noise.

The door changed in three ways, which were measured together.

- A line of over 2 s that newcomers still join after half a second starts the shedding. A burst is over by then.
- A transfer counts from its admission. It took up to 0.4 s to count as under way, so the door let in waves of three times its credit.
- Whoever joins the short line of a gateway that is shedding is no longer refused when the rate dips.

**Go's SDK sends `Expect: 100-continue`, and does not wait for the answer.** It hangs up when it is refused, but its kernel goes on sending, and reading that took 49 % of the core. The gateway now pauses, and sends two more bytes, which a closed socket answers with a reset.
Of 200 writers of 4 MB, busy, 33 to 95 were served in 4 s before, within 4.2 s, and refused within 2.5. With this and the door's changes 143 were, within 2.4 s, and refused within 0.08.
*A wrong guess:* to hang up on such a client, as on an agent, gave it a reset in place of SlowDown.

### Lateness and hedges

In "a crowd", agents asked a second gateway for most blocks, since all were late. Now 32 searches of an agent may wait for two gateways at once, unless the first has been silent for a second. A bound on those at once needs no rate: hedges that help end quickly, and the others stay few.
The gateways' abandoned blocks went from 1,140 to 717, which includes those of the clients that vanish. The bucket's hedges [keep their own budget](lateness-adds-no-work.md#not-built-one-budget-for-hedges-repeats-and-exclusions), and so do the relays' exclusions.

Two gateways, four agents and 16 readers of 64 MiB on four busy cores fetched **1.06 bytes for each that was read**, of which 0.61 from the bucket. With four agents on each object it was 0.73, so they shared some.

### Two refusals that helped nobody

- In "a crowd", direct reads of 300 to 700 kB waited 9 s at the door and were refused. Agents' blocks used up the credit, and pass no door. Transfers under 1 MiB now have a tenth of it to themselves.
- `mayfly check --spills` (seed 782124265) failed on one SlowDown. Two long uploads filled the narrow link, and a third writer was refused at an empty door. With fewer than eight writes under way, one may now join them every half second. The same seed then passed. **Seed 431400752, in an independent run, still failed** on one such SlowDown, while a gateway was dead.

## What stands in the way

[A later entry](writes-wait-in-agents.md) has newer figures for most of these.

The flood of 3,000 small writers passed three runs of three alone, and three of four busy, counting one with an earlier form of the entrance. In the fourth, refusals took 1.5 s.

| goal | now | why |
| --- | --- | --- |
| 90 % of the best rate of writes | 76 to 90 % | The core is 95 % busy, and refuses 300 tries a second, each on a new connection. An agent that held its writes back after a refusal would save those. That was not built. |
| calm in 3 s | 3 to 5 s | The clients' own retries, after pauses of up to 1 and 2 s, keep the load over the capacity for 2 s. The line and the credit then hold 1.35 s of work. |
| recovery 3 s after an outage | 4 or 5 s, against 5 or 6 | About 2,400 requests are alive when the gateway returns, and they keep its core full for that long. Only serving the newest first could do better, and agents would have to tell each request's age. |
| "a crowd" | stalls of up to 11 s, and two failures | Its 1,000 clients ask for 6 GB at once, and the three cores move under 1 GB/s. A bystander's 10 MB look like theirs, and have the same user. |
| 1,500 readers of 10 MB on one core | served within 1.8 to 3.7 s; five of eight runs pass | Nine in ten take under 1.9 s, and none waits over 1.4 s at the door. What holds up the last few was not traced. |
| 8,000 clients of 64 kB on one core | refused within 2.7 to 3.0 s, where the test demands 1 | A refusal costs about 200 µs, a third of it in the collector, so 5,000 a second fill the core. The reads that are served fall from 1,150 a second to between 150 and 450. Accepting those in line, and a slower rise of the rate, gave 2.4 s, and were not kept. |

Large downloads were seen to wait seconds for a link that uploads fill, at the peak's size. Spilling them whenever the link's line is over 0.4 s gained nothing on one gateway, where they spilled already, and was not kept.
