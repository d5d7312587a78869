Stands

# Passing by a slow node

**The problem.** A gateway that ran for a tenth of the time stayed ready and kept its shards, and such a leader kept leading.
Through agents the p99 of reads went from 80 ms to 490 and 970, and that of writes from 440 to 3,000 ([the lab's figures](slow-nodes-and-zones.md)).

## The rule

[`cluster/slowness`](../internal/cluster/slowness/slowness.go) serves gateways and members alike. A node pings another 20 times a second, and measures from when the ping
was due. A second is *late* if its worst delay is over 80 ms and over four times that of the median peer. Three late seconds of four make the node slow.
It is back after ten good ones, and that doubles with each relapse, up to 160. The constants were reasoned and not tuned.

| option | why not |
| --- | --- |
| peers vote on each other | two gateways cannot form a majority, and a node with a bad link accuses everybody. None of these was built |
| each agent times the gateways | it moves no shard, and agents that disagree lose the one home of a block |
| compare the times of real requests | they depend on the mix, and a node that is passed by has none, so it could never come back |
| put each delay in the roster | every change makes every gateway read the list again, just when all are overloaded. Now peers are asked only after a late second |
| the timer's lateness alone | it misses a bad link |
| **each node judges itself against its peers** | |

Three things keep overload from evicting anybody. Peers that are late too make nobody stand out. A gateway whose own work takes 0.7 of its cores or link is never late.
And the roster clears every mark if over half of the gateways have one.

## Figures

`mayfly check --only '(follower|leader|gateway)-slow$' --seed=7 --clients=24 --rate=200 --small --up=--agents=3 --up=--gateways=3`, on three cores of a machine at a load average of 50 to 136.

| run | outcome |
| --- | --- |
| first version | members passed. Under the slow gateway the p99 of writes was 703 ms against 289, from one hiccup of a second. Verdicts took 3 to 9 s, and the gateway came back too early |
| the same programs again, by mistake | passed |
| with the quickest of three pings | verdicts after 3 s, and returns 10 s after the undoing. From 3 to 7 s into the gateway's fault, waits were the calm ones. Then the run **failed**, with a p99 of reads of 201 ms against 70. I had started a build at that moment, and lookups took 20 to 50 ms, not the 450 of a wait for the slow node |
| all five episodes, with fair queues | **failed** under the slow follower: for 6 s writes took up to 2.1 s, while reads were as in the calm. The others passed |
| the same, with staged writes | **failed** under the slow leader, 11 s after it had handed over: for 4 s writes took up to 1.6 s. The others passed |

**The cause of those stalls of writes is not known.** The last run had a like one with no fault, of 1.1 s. Both of its stalls were beside a checkpoint, but its third checkpoint had none. It needs a quiet machine.

A very small peak, on the same three cores. Its links are an eighth of the usual ones, and each cell rests on 10 to 14 small reads, or one or two medium ones. No operation failed.

    make peak PEAK='--fault F --share 0.015 --gateways 4 --gbit 3.125 --machines 8 --reads 0 --old 0 --storm 0 --warmup 10s --duration 10s --scratch /dev/shm'

| slowest read in ms: one stream, ten ranges, the CLI | small | medium |
| --- | --- | --- |
| the bare bucket | 567, 118, 251 | 4694, 543, 882 |
| no fault | 153, 175, 137 | 1316, 801, 761 |
| slow gateway | 209, 215, 209 | 2286, 1829, 1638 |
| slow leader | 135, 209, 135 | 1308, 854, 751 |
| slow invocations | 378, 272, 180 | 887, 703, 719 |

So at this size some reads, and all kinds in ten ranges, are worse than the bucket's.

The usual peak, with `--seed 301 --duration 8s`, on 32 cores. These are p99s of single runs, and the bucket's are of a run of 12 s. Large reads were one or two in each way.

| | withheld by the hypervisor, % | small | medium | failed |
| --- | --- | --- | --- | --- |
| the bare bucket | | 744, 146, 253 | 5,126, 589, 967 | 0 |
| slow gateway | 29 | **11,672, 7,363, 10,549** | **13,832, 13,168, 12,604** | **10** |
| slow gateway, on a later build | 0.5 | 245, **152**, 194 | 2,186, **2,160, 1,858** | 0 |
| slow leader | 13 | 148, 130, 140 | 771, 396, 356 | 0 |
| slow invocations | 2 | 232, **214**, 216 | 577, 496, 425 | 0 |

The slow gateway was passed by: its link was idle. The other four used about all of the cores that the hypervisor left them, so that run shows an overload, and says little about the fault. The failures' text was not kept.
In the calm run, large reads took 1,714, **2,309** and 2,222, and hand-offs had p99s of 10 s. So some uploads that began with the fault took about 8 s or more. That their readers then all came at once, and set those p99s, is a guess.
With slow invocations the bucket sent the old files. A read then waits for the slowest of dozens of GETs, and crosses a gateway too, so it cannot beat ten ranges from the bucket itself.

**A wrong guess.** I let a node keep its partner until a ping was late, and counted that ping. On a busy machine healthy nodes changed partner every second, met the slow node, and so seemed as slow as it.

## Why uploads waited for 10 s

I played half of that peak, with links and gateways of half the size, slowed four times on ten cores of a shared machine, and listed the waits by second:

    make peak PEAK='--fault slow-gateway --share 0.1 --gbit 12.5 --machines 10 --duration 3s --old 0 --seed 301 --reads 0 --no-bucket'

The verdict came about 3 s into the fault, and agents knew half a second later. Downloads moved then. **Writes did not.** A client keeps ten parts under way, and they went round the gateways blindly,
so by then nearly all of them were at the slow one. It was left to finish them, which took it four more seconds. The files of all those seconds were then read together, and up to 5 s later, which is after the tenth second.

| single runs, none with a failure | the slowest upload of the fault's first second: small, medium, large, in s | GB/s read in seconds 7 to 9 | slowest read from 10 s on: small, medium, large, in ms |
| --- | --- | --- | --- |
| before | 4.7, 6.6, 7.1 | 4.6 | 125, 169, 1,005 |
| a write leaves a slow gateway, and is repeated at another | 2.9, 3.3, 3.7 | 2.1 | 167, 187, 693 |
| and a part goes to the gateway that has the fewest from its agent | 2.7, 2.9, 3.1 | 2.1 | 88, 161, 635 |

At this size the backlog had gone by the tenth second, so **the full peak's slow reads were not reproduced**, only its slow uploads. That the same backlog explains them is an inference. The full peak has not been run since.

A linked write cannot be repeated, so moving it would turn a late success into a 503. An agent is not told which buckets are linked. It moves only writes to buckets for which a gateway has once told it a write's id.
An upload's creation shows that before its first part. The first PUT to a bucket stays, and so do reads and writes without an agent.

Counting parts **showed no gain** beside that: the verdict came half a second sooner in its run, which explains its row. It was not measured alone. It was kept because it needs no verdict, so it also serves linked buckets and the slow gateways that are never judged.

## Linked writes got 503

`mayfly check --only 'gateway-slow$' --seed=7 --clients=24 --rate=200 --small --parts --retries --linked --up=--agents=3` **failed**, with 12 such writes. Before its verdict, a slow gateway is often a second late with a probe.
Agents then took all writes from it, and the next gateway declined the linked ones. Now an answer says that its bucket is linked, and the agent leaves later writes there until the gateway has failed for 2 s or more.

With that, none failed on six cores, though the checker then rightly complained that no call had been repeated through an agent. **18 failed** in a run on three cores that other work filled too.
The slow gateway was then out of touch with the catalog for over 2.5 s, which an agent cannot tell from a cut. An agent's first write to a linked bucket is also still at risk.

One earlier run had 7 of 485 writes fail in the finale, whose bucket is throttled, and moving writes was suspected. Its record is lost. Three more runs had none of 483, 235 and 234. SlowDown is the promised answer there, and comes after 4 s in line, which the longest stalls of those runs (3.6 to 4.4 s) are near.

## A gateway that its hypervisor starves

In a run of the whole peak on separate machines, one of 24 gateways had 60 % of its time withheld, and three times its peers' slow blocks. It was never judged slow, presumably because that time goes in slices too short to make a ping late.
So a second also counts as late if the machine gets under half as much of the time that it wants as its median peer does. The kernel counts that, and it does not depend on the mix of requests.

Replayed to that run's records, the rule names that gateway in 17 of 18 seconds, another with 49 to 63 % withheld in 11, and no third. The lab cannot withhold time, so **the gain in the p99 is not measured**.
Once such a machine is idle it may look sound. It then returns, and stays away twice as long each time.

## What is left

- A member whose disk alone is slow is not judged. Gateways leave it once it is 600 ms behind, as before.
- A gateway on which all work costs a few times too much for another reason looks overloaded, and [keeps its share](runs/the-peak-in-three-zones.md#what-the-slow-reads-waited-for). So does a smaller machine. Passing those by would flap, since they are quick when idle. Shares by weight would be the cure.
- A slow member may still be chosen to save a checkpoint.
- A gateway whose way to the bucket alone is slow, and not lost, is not judged either.
