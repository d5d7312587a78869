Stands

# A silent gateway or leader is passed by in a fifth of a second

## The problem

With a gateway or the catalog's leader paused or cut off, reads stalled for 0.8 to 1.1 s, and writes for 1.1 to 2 s. Raft misses a leader after 600 to 1,200 ms, and an agent missed a gateway at its second tick of 500 ms.
Those limits cannot simply be shortened. On starved cores a node that is well answers half a second late, and each false verdict adds work.

## The design

[One rule](../internal/base/patience/patience.go) says how long a peer may be silent: 120 ms, or four times the longest delay of the last 5 s, or twice the longest of the last 30.
A delay of over a second was a fault, and does not count. A node that has listened for under 5 s keeps to the old limits, which all remain.

Passing the limit only asks a second party.

- **A follower** whose poll of the leader is overdue campaigns. The other follower refuses the pre-vote unless it has missed the leader too. The polls existed already, so there is no new traffic.
- **A gateway** whose probe an election has failed probes again after 25 ms, and not 150. That is how it learns of the new leader.
- **An agent** probes a gateway every 80 ms while a request waits for it. If that probe is overdue, it probes another gateway. If the other answers first, reads ask that one too.
  If that happens twice, writes to the store's own buckets move as well. A linked write cannot be repeated, so it waits as before.
- **A gateway that is cut off** still answers its agents. So it tells them when its catalog is overdue, by the same rule, and they treat that as an overdue probe. When the leader is silent, all gateways say so, and none is left.

Reads are as linearizable as before. Each is still confirmed by a leader and a majority, and no clock takes part in that.

| option, not built | why not |
| --- | --- |
| lookups that two followers confirm without a leader | They would have to wait for any entry that one of them holds but does not know to be committed, and a busy log often has one. Writes need the election anyway. |
| fewer ticks in raft's own timeout | It is fixed when a member starts, so it would have to suit the slowest machine. It also sets the least life of a lease. |
| an agent hedges each read after 150 ms | A cold read takes that long with no fault. And a third of all reads meet a silent gateway, which no budget of hedges allows. |

## Figures

Three gateways and an agent carry about 160 requests a second, of 12 kB and 10 MB, with no retries. Each fault lasts 5 s. A cell has the slowest read and the slowest write, in ms. Nothing failed.
These are single runs on four cores. The first column is from an earlier day, on six.

| | b4d63ebe | now, the cores 80 % busy | now, beside a load average of 130 |
| --- | --- | --- | --- |
| no fault | 95, 295 | 145, 315 | 320, 675 |
| a gateway is cut off | 1,080, 1,776 | 204, 575 | 589, 1,030 |
| a gateway is paused | 969, 1,972 | **475, 1,022** | 965, 1,575 |
| the leader is paused | 949, 1,425 | 227, 577 | 347, 790 |
| the leader is cut off | 781, 1,098 | 354, 732 | 635, 1,051 |

The last column shows the limit stretching. That run had three faults of a leader, and just three elections. Of eight [runs of the checker on full cores or links](full-cores-traced.md) whose logs were read, **one had an election with no member at fault**: a storm on three cores, at a load average of 110.
The logs do not say whether an early campaign or raft's own timeout began it. No request failed.

**At a fifth of the peak,** in slow motion, with a pause of 3 s in the middle of 8. These are single runs on a machine of their own, with 8 to 15 % withheld at worst, and 115 small reads in each cell. Nothing failed.

    make peak PEAK='--reads 0 --no-bucket --seed 701 --duration 8s --old 0 --fault gateway-pause'

| small reads by one stream, ten, and the CLI, in ms | p99 before the fault | p99 of the whole run | the slowest after it |
| --- | --- | --- | --- |
| a gateway is paused | 109, 124, 129 | 158, 149, 152 | 161, 220, 215 |
| the leader is paused | 115, 59, 69 | 115, 147, 164 | 161, 147, 274 |

The peak's network cannot cut a node off, so that was not measured there.

**With lookups that ask a second member,** by the same rule, when the one in use is overdue. This is the first load again, with faults of 3 s, at 5e41a173. It had four hyperthreads of a full machine, with nothing withheld, and ran three times. Nothing failed.

| | the slowest read, ms | the slowest write |
| --- | --- | --- |
| a gateway is paused | 373; **415**; 245 | 872; 536; 689 |
| the leader is paused | **413**; 270; 344 | 782; 686; **1,073** |
| a follower is paused | 108; 134; 168 | 291; 355; 789 |

So the goals of 400 and 1,000 hold at the median, and three of the eighteen cells miss them by under a tenth. The hedge has no part in the first two rows, and the first is quicker than above only because its cores were less busy.
There is no run of the third row without it, on these cores. In a test it turns a wait of 700 ms into 120.

## What went wrong

Ticks took any probe that was under way for a late one. Once probes also began between ticks, a gateway that was well counted as silent for a few milliseconds now and then. A crowd's log showed it.

Two answers of "out of touch" could also come 80 ms apart, where the rule meant a tick. A storm on starved cores then moved 197 writes in the middle of their commits, and 36 failed. With the tick restored, it moved none, and passed. Each is one run.

## What is left

- A gateway leaves a silent **follower** only after 600 to 750 ms, since that breaks off calls in flight. A lookup asks a second member before that, but a listing waits.
- Gateways judge each other by a rule of their own (`fleet/directory/lag.go`), which is much like this one. It has a least limit of 75 ms and half the factor, so to use this one would add at least 45 ms to each read that meets a paused gateway.
- A pause of the leader of over 0.2 s on a calm machine now costs an election, and so about 0.3 s more for the writes under way.
