Stands

# A write through an agent waits for a full gateway

## The problem

After [the door began to refuse sooner](places.md#a-flood-of-writes), up to 34 % of the writes through an agent failed in the first 8 s at four times a core's capacity, where f7dd1c64 failed 1 %.
`mayfly check --spills` failed on a SlowDown, "a crowd" of `make full-cores` failed requests, and that target did not pass.

Every run below had eight cores of a machine whose other cores were busy, unless it says otherwise. The share that the host withheld was at most 2 %, or is given.
"Before" is 62376a93, and "now" is 70707457. [The scenarios](trials/full-cores-scenarios.patch) are `cores`, `flood`, `quiet` and `failover`. They check every byte, and none was wrong.

## The design

[The door](../internal/datapath/overload/door.go) gave every new transfer the same short line of 0.75 s. Three rules now keep a write in its agent.

1. **A write whose body is with an agent joins a line of up to 4 s,** and gives up after 8. With 5 s, tries took 8.6 s in a flood.
2. **Each refusal takes an eighth of its own length off that line,** which grows back by 0.25 s a second. So the line stays long while waiting saves writes, and is short in a flood. The two factors were chosen by arithmetic, and no others were tried.
3. **An agent with over 32 requests under way sends a body of 1 MiB or more only when its gateway asks for it.** It also lets a refused client hang up before it reads the rest, as gateways do.

The price is that a direct write finds a longer line while its own user's agents overload the gateway, and so is refused first.

| option, not built | why not |
| --- | --- |
| a line in each agent | 5,000 agents have a write or two each, so only the gateway sees a line. |
| the newest write first | New writes would be quick after a peak, but a fixed number of uploaders would starve their oldest. |
| an agent refuses by itself for a moment after a gateway has | It saves refusals only where one agent sends hundreds a second, as in this scenario. |

## Reads and writes at two and four times the capacity

One gateway has one core, and each step lasts 8 s. No read failed. A cell lists its runs, and times are in ms.

| | before | with rules 1 and 2 | now |
| --- | --- | --- | --- |
| writes that failed at four times, in the first 8 s, % | 30 (12 % withheld) | 0; 0; 0; 0; 2 (17 % withheld) | 0; 0 |
| and in the next 8 s | 17 (8 % withheld) | 0 | 0 |
| the reads' p99, from idle to four times | 767 (12 % withheld) | 543; 527 (17 % withheld) | 348; 289; 282 |
| from idle to twice | | 341 | 307 (21 % withheld); 307 |
| from twice to four times | | 748 | 190 |

The gateway makes 21 to 34 of the 30 writes a second. **If it makes fewer for long enough, the difference still fails**, once 4 s of them wait.

The last three rows gain by one more change, which the first two runs from idle to four times had without rule 3. A gateway that has not measured its capacity assumed 1.5 GB/s a core, which holds for a cache with nothing else to do.
It now assumes a third of that once work has waited, since the capacity here is 38 requests of 10 MB a second. No other divisor was tried. With it the goal of 386 ms held in a step too.
**That change is [set aside as a trial](trials/a-third-of-the-capacity.patch).** It was the suspect when small reads at a fifth of the peak had a p99 of 120 ms, against 73 before, and that was never settled. The last three rows were measured with it.
Two tidyings of the read path went with it: one scanned a list under a lock for each GET, and one kept cold seeks from using cores that a gateway gets later.

## A flood of writes

Four times the gateway's best rate arrives through an agent for 12 s. A try's time includes its wait in the agent. *Admitted* is the longest time from the 100 Continue to the answer, in runs whose client asks for one.

| | % of the best rate | the slowest try that succeeded, s | admitted, s | calm after, s |
| --- | --- | --- | --- | --- |
| before | 72 (8 % withheld); 94 | 2.8; 2.3 | | 5; 4 |
| rules 1 and 2, with a line of 5 s | 90 | 8.6 | | 4 |
| **now** | 94; 95; 102 | 7.9; 5.2; 4.2 | 0.9 | 4; 4; 4 |
| without rule 2 | 82 | 7.6, and 5.4 at the median | | 7 |
| without the credit that applies while it is only filling | 85; 90 | 5.8; 5.7 | 1.1 | 6; 4 |
| filling without a standing line | 76 | 5.2 | | 5 |
| without the double credit while it sheds | 95 | 5.0 | | 4 |

So the goals of 90 % and of 3 s for what is admitted held in these runs. **[One later flood](runs/figures-of-the-last-build.md), of b37724ed on a quiet machine, kept only 64 %**, and was not traced, so the first goal is not shown. **No rule was deleted.** Three lost something when they were taken out, in one or two runs. The last lost nothing here, but it did in [three earlier runs](places.md#a-flood-of-writes), and it is there for slow senders, which this flood lacks.

**Calm in 3 s is out of reach for these clients, while writes wait.** They try three times, after pauses of up to 1 and 2 s. By arithmetic, their retries of the flood's last refusals and the new load then exceed the capacity for at least 1.6 s after its end.
The line and the credit hold 1.35 s of work, of which 0.6 s goes in each second beside the new load, or less beside the last retries. That makes 3.8 s at least. With no line at all that bound would be 2.6, but then no write would wait.

**With three cores for the agent, its clients and the bucket,** those were the limit. Copying bodies that were then refused took about half of them. Each row is one run, and the first two ran side by side, near the kernel's limit for TCP's memory.

| | % of the best rate | the slowest try, s |
| --- | --- | --- |
| before | 40 | 12.7 |
| rules 1 and 2 | 42 | 24.9 |
| and a pause before a refused body is read | 60 | 14.0 |
| and asking first for 5 s after a refusal | 73 | 10.3 |
| **or asking first whenever the agent is busy** | 72 | 6.8 |

Six more runs on four cores each were spoilt by a build on the same cores. They kept 17 to 66 %, with tries of up to 37 s, and 90 % where the client itself asked first.

**Calm writes are no slower.** In one run each of `mayfly bench writes --ways agents --duration 1s --rows put,task.100`, the medians of 1 kB, 12 kB, 1 MB and 10 MB were 79, 85, 89 and 118 ms before, and 77, 81, 87 and 117 after. A task took 1,150 and 1,094.

**`mayfly check --spills --small`** with seed 431400752 got three SlowDowns before. The one that was read was refused in 24 ms, as a shedding door did to any large write while the work inside was late. Such a write now waits, and the seed passed twice.

## A crowd

1,000 clients ask one agent for 12 MB each, and a whole cluster shares three cores with them. Nine runs were made, two of them before. Eight were joined with their access logs.

**One request failed in those eight, and it is traced.** A DELETE took 3.1 s to get from its client to a gateway, while the crowd was opening a thousand connections. The agent told a gateway of its own delay only in a repeat.
So the gateway took the delay for the client's, and refused the DELETE as superseded. A first try now tells it too. That the wait was for a connection is inferred, since nothing logs it.
The gateways' other 503s went to hedges that their agent had cancelled. The records of the earlier failures are gone, so they may have had another cause.

One other cause came close. Agents' blocks pass no door, and used up the credit, so that a lone direct read waited there for 6.7 s, and a shedding gateway would have refused it. The rule that lets one write join a few long ones now holds for reads too.

**The stalls are not new,** since [an earlier build had 13 s](full-cores-traced.md#a-crowd-of-slow-readers). Each run had 5 to 17 stalls of over 3 s, and the longest took 6 to 12 s. A bystander's large read waits three times:

| where | s | why |
| --- | --- | --- |
| until its GET is answered | 2 to 4 | The crowd's 1,000 lookups take 3 to 6 s of the cores' time, beside its first bytes. |
| in the agent, for room to spill | 2 to 5 | 25 reads have room at once. Slow clients then clog it, and 700 reads go back to the gateways within two seconds. |
| at a gateway | 3 to 6 | Instances and the bucket send 450 to 700 MB/s in all. |

**On three cores 3 s is out of reach for such a read.** The crowd takes at least 6 GB before it stops, which is 9 to 13 s of the cores, and a bystander's read has the same user and about the same size.
To give each of 1,000 reads some bytes every 3 s would need pieces of about 1 MB, each with a trip to a gateway and ten GETs. The lookups alone take longer than that.

Reads of 300 kB waited 8 to 12 s behind the same line for room, in three runs of four. They now have a room of their own, and none did in the two later runs whose stalls were all read.
*A wrong guess:* small reads still took 3 to 6 s inside gateways, so [they got a head start in the line for memory](trials/small-reads-first-for-memory.patch). They then waited as long for instances and the bucket, and it was not kept.

## A gateway on one core

**8,000 clients of 64 kB.** The slowest refusals took 2.04 s because they had been let into the line, and were refused when its rate dipped. The entrance now keeps whom it has accepted, as the door does.
One run then passed, with refusals within 0.29 s. **In `make full-cores` they took 1.005 s, and the test failed.**
The clients bring 8,000 requests a second, and a refusal costs about 100 µs, so refusals alone take 80 % of the core. Sockets are a fifth of the profile, allocation 15 %, signatures 12, the collector 7 and reporting 7.
The failed run answered 7,400 a second, so its core was a tenth too slow, and the line formed before any request was read.

**1,500 readers of 10 MB** passed two runs of nine. The others' slowest read took 3.2 to 4.8 s. Nine in ten take under 1.9 s, and none waited over 1.6 s at the door.
The slow ones spend 1.9 to 3.8 s in *sending*, with their bytes in hand after 0.2 s. Whether they wait for turns at the core or for their client's socket was not separated. **This is simply missed.**
*A wrong guess:* the runs that fail serve twice as many reads, which looked like a lapse of the shedding. It never lapsed. The rate varies between 0.6 and 2.5 GB/s, probably as readers share more fetches.

**A quiet user beside 300 writers of 64 kB** still has a HEAD's p99 of 149 and 164 ms, against [62 to 91 at a rate](places.md#the-design), when the flood got half as much done. **This is missed too.**
The slow HEADs come in bursts 0.7 s apart, which is the period of [the young stripes' batches](young-generation.md). With no instances the p99 is 94 ms, so batches are about 60 ms of it.
Half and a quarter of the places gave 139 and 115 ms, and cost a flood of GETs 30 to 40 % of its rate. [Starting each chunk's goroutine only at its turn](trials/chunks-start-at-their-turn.patch) gave 131 and 173. Neither was kept.

## A paused leader

With three gateways, the slowest write took 734, 652 and 639 ms in three pauses, and the slowest read 370, 291 and 285. A calm write takes 170 ms. The reads show that an election is over after about 300, which leaves up to 200 for the new leader to take over the log.
[At full size a write took 1,427 ms](runs/the-limits-on-separate-machines.md#faults-at-the-peak) and a read 305, so the further 0.7 s came after the election. It does not show at this size, and was not traced. **So that goal is still missed.**

## The whole of `make full-cores`

It **failed** at 70707457, in its one run.

| | |
| --- | --- |
| "a fault", "a storm", small writes and large writes | passed |
| "a crowd" | no request failed, and 11 stalled for over 3 s, which the test excuses |
| large reads | the slowest took 4.8 s, which the test excuses |
| small reads | **failed**: the slowest refusal took 1.005 s, where 1 s is allowed |
