Record

# Measurements of scale, up to 662a557

These stood in the guide to scaling. They predate homes, zones and the young generation.

## More gateways

**Measured** on 67 virtual machines. Each gateway (2 cores) came with a machine for its clients, one for 128
instances and one for an object server; three more held the catalog. The same machines ran as eight clusters of 2
gateways, four of 4, two of 8 and one of 16. Eight clients on each gateway worked flat out, four reads to a write, on
objects of 10 and 100 MB, with no gateway cache.

| gateways | instances | MB/s for each gateway, read + written | of that at 2 | GB/s in all | from memory |
| --- | --- | --- | --- | --- | --- |
| 2 | 256 | 165 + 40 | 100 % | 0.41 | 98.6 % |
| 4 | 512 | 161 + 39 | 97 % | 0.80 | 98.8 % |
| 8 | 1,024 | 155 + 38 | 94 % | 1.55 | 99.4 % |
| 16 | 2,048 | 150 + 36 | 91 % | 2.97 | 99.2 % |

Read the slope, not the height. These machines talk through tunnels that use their own cores, and differ in speed by
a factor of two. The gateways' machines were at 92 % of their cores. Each row is one run of 50 s, at `46c6cc5`, and no
request failed. The slope was flatter at `d965374`, 97 % at 16, but that code read up to a third of its bytes from the bucket
[by mistake](../busy-links.md). Now 16 gateways make 35 % more invocations for each byte than 2 do.

Such slow links cannot strain the catalog or the log, so those were loaded apart, on an earlier commit. Through 16 gateways, 5,120 reads
and 1,024 commits a second of tiny objects failed nothing. Their p99s were 9 to 19 ms and 112 to 129 ms, and each
member used one or two cores.

**Adding and draining.** Under 0.8 GB/s, behind load balancers that follow `/readyz`, a sixteenth gateway joined and
then the first, which then appended to the log, was drained. The new one was ready in 0.5 s; the old one left in 2.2 s, 2 s of which were its
`--drain-delay`. No request failed. From memory came 99.4 % of the bytes before, 99.9 % during and 99.7 % after; a control run with
no change of gateways had 99.5 %. The p99 of a 10 MB read was 400 ms, against the control's 378. With four gateways of one core each, which
were overloaded, the share was 92 %, and 91 % in their control.

To repeat this, run `mayfly-lab scheduler` and `mayfly-lab objectserver` on as many machines as it takes, and list
them, in the same order everywhere, in `--lambda-endpoint` and `--backing-endpoint`. Then, for each gateway:

    mayfly bench peak --endpoint URL --bucket NAME --against none --mix 10MB=1,100MB=1 --hot 400MB --clients 8 --duration 50s

## Faults between machines

### Full gateways

**Measured** on 15 machines of 2 cores, three of each role. Busy loops ran beside each gateway, and three checkers offered 580 requests a second.
The table has the longest stall of a write on a healthy gateway, in seconds, for each run. No request failed. [The journal](../appender.md#on-real-machines) has the
commands, the reads and the other figures.

| | one busy loop | before | two busy loops | before |
| --- | --- | --- | --- | --- |
| requests served a second | 492 to 545 | 393 to 499 | 388 to 483 | 278 to 407 |
| no fault: 768 MiB are uploaded at once, and then read | **3.1, 3.0, 3.2** | 4.5, 3.9, 5.8 | **4.2, 4.2, 4.5** | 4.4, 5.6, 3.8 |
| the first gateway is paused | 1.4, 1.9, 1.4 | 2.5, 2.7, 2.6 | 1.5, 1.8, 1.3 | 3.3, 2.5, 2.9 |
| the catalog's leader is paused | 2.0, 1.8, 2.2 | 4.0, 3.4, 2.2 | 2.3, 1.6, 1.6 | 2.3, 2.5, 2.4 |
| it is killed | 2.7, 2.8, 2.6 | 3.0, 3.1, 3.4 | 2.5, **3.3, 6.2** | 3.1, 6.6, 4.0 |
| the first gateway is cut off, and then each member | 2.6, 2.9 | 4.2 | not run | not run |

"Before" is when the first gateway appended to the log. Now the catalog's leader does, so a full gateway delays only its own requests.
**It can still delay those for over 3 s**, reads included, because every reply waits its turn behind large transfers. Such a gateway needs more cores.

### Many kinds of fault

These runs are older, and in them "the appender" is the first gateway. They have not been repeated since it moved.

**Measured** on 15 machines, three of each role, with `--internal-tls`. Three copies of
`mayfly check --endpoints --clients 48 --rate 175` found no wrong byte and no history that was not linearizable. That mode
judges only safety. The table was read from its histories, and leaves out a gateway that was itself hit. Cuts last 15 s, or 10 for a member alone.

| fault | failed requests | longest stall, s: 2 cores | 2 slower cores | before: 2 cores | 2 slower | 4 cores |
| --- | --- | --- | --- | --- | --- | --- |
| none: the checkers' opening uploads, 768 MiB at once | 0 | 1.6 | **3.4** | 3.0 | **5.1** | 2.2 |
| the appender, a member and a third of the instances are cut off together, but reach the bucket | 0 | 2.4 | 2.8 | 2.9 | **3.4** | 2.4 |
| a gateway and a member are cut off from everything | 0 | 1.7 | 2.0 | 2.7 | **4.0** | 1.5 |
| one way: what a gateway sends to its peers and to instances is lost | 0 | 1.0 | 2.9 | 1.8 | **4.8** | 1.8 |
| one way: what they send to it is lost | 0 | 1.1 | 1.3 | 1.4 | **4.7** | 1.0 |
| each of those two, for the appender | 0 | 2.6 | **3.3** | 1.9 | **4.0** | 1.7 |
| one way: a member cannot hear; then one cannot be heard | 0 | 1.2 | **5.0** | 2.3 | 2.3 | 1.4 |
| each member in turn loses power | 0 | 1.3 | **4.0** | 2.5 | **5.2** | 1.3 |
| all members lose power for 5 s | 503 for 8 to 12 s | 6.3 | 6.5 | 6.1 | 6.6 | 6.2 |
| all object servers lose power for 5 s | 5 to 19 writes, no read | 5.9 | 6.7 | 6.4 | 7.4 | 5.9 |
| six clocks jump by 7 to 10 minutes, either way, and stay so for the rows below | 0 | 1.7 | 2.3 | 1.9 | **3.6** | 0.6 |
| the appender is paused for 10 s | 0 | 1.3 | **4.7** | 1.5 | **3.8** | 1.4 |
| machines are destroyed: a gateway's, a member's, then one of instances | one download, in two of the runs | 2.4 | 3.0 | 2.2 | **4.0** | 1.8 |
| empty machines replace the first two | 0 | 1.4 | **4.1** | 2.9 | **4.7** | 0.9 |

The cores are those of the gateways and the instances' machines. The first two runs were at `e1b13db` and `1fe5dec`, after
[the work on full cores](../full-cores.md); in them the empty member arrived only in the last seconds. The three before it were at `9698a17`, `46c6cc5`
and `46c6cc5`, with the same faults at other times. Each run had other machines, so the columns are no fair comparison of the code; the journal has one.

**Both runs on slower machines miss the 3 s that healthy gateways are allowed.** They managed only 390 and 370 of the 580 requests a second
that were offered, and writes stalled for over 3 s with no fault at all. Every reply then waits its turn for a core. The run on 4 cores was made to tell that overload from the faults, and does not cancel the miss.

A one-way cut used to stall the others for 3.1 s, which [a relay](../rival-appenders.md) ended. Commits no longer pass between gateways at all. The gateway that is cut fails
nothing either, and itself stalled for 2.4 to 5.4 s. The download was a slow one, of the kind that
[the checker itself stops reading](scaling-out.md) for 30 s.

## 5,000 instances on one machine

**Measured**, with 5,000 real processes and 8 gateways. They are ready in 10 to 32 s, and take 9 GB and 16,000 to 19,000
threads. After a lull of 30 s, 400 clients return at once, while 8 % of the instances are killed within a minute and
2 % are duplicated:

    mayfly check --storm 400 --clients 400 --rate 200 --time-scale 1 --up=--gateways=8 \
      --up=--min-instances=5000 --up=--max-instances=5000 --up=--instance-memory=64MiB

Five pairs of runs at `46c6cc5`, in turn, with `--seed` 1 to 5, on a machine of 32 cores that did nothing else. On 200
instances the storm is `--storm 16`. Every run passed the checker. The first two pairs met a host that was short of processors.

| p99 of a read, ms | 200 instances | 5,000 instances | ratio of the medians |
| --- | --- | --- | --- |
| before the lull | 114, 83, 83, 79, 79 | 117, 115, 80, 80, 80 | 1.0 |
| the storm's minute | 148, 219, 84, 79, 83 | 177, 111, 84, 88, 83 | **1.05** |
| its slowest read | 286, 525, 219, 100, 163 | 316, 355, 136, 159, 162 | 0.7 |

One more pair, at `1fe5dec`, gave 84 against 79. This load's p99 is 79 ms even in calm, so a smaller delay would not show in it. **On 8 cores the goal is missed:** eight pairs on earlier code gave
245 (135 to 416) against 153 (100 to 166). The deaths hardly showed there either. The tail was the crowd that ends the lull, which fills 8 cores
for half a second, and has twice as many instances to wake in the larger fleet.

Idle, the eight gateways use 0.64 to 0.67 cores on the large machine, 0.86 when it is crowded, and 0.42 to 0.55 on the small ones; with 200 instances,
0.28. Each holds 110 MB and about 5,025 descriptors.

## Many objects

Only [the members' disks](../../docs/guide/catalog.md#disk-and-memory) limit their number, and [requests are as fast](results-of-earlier-builds.md#the-catalog) with ten million as with a few.
What grows is upkeep: a rebuild from the bucket, a checkpoint and a garbage pass each read every record. A pass also takes 18 s for each million segments.

## A whole day

**Simulated** by `mayfly-lab simulate`: the product's pool code, with bytes and time modelled, through 60 TB, two
peaks and three storms. [The journal](simulated-day.md) has its assumptions and the other cases.

Half of the instances die each hour. The lag is the median time from a write to each read of it.

| | as the AWS CLI; lag 60 s | lag 150 s | lag 300 s | one PUT and one GET; lag 150 s |
| --- | --- | --- | --- | --- |
| stages' reads from memory; when [large objects' tails were still left out](../bugs/hot-tail-stays-in-the-bucket.md) | 90 % | 86 % | 81 % | 86 % |
| invocations in the busiest second, refused ones included; a quota of 5,000 allows 50,000 | 41,100 | 38,600 | 38,400 | 41,300 |
| bucket writes; one prefix takes 3,500 | 2,500 | 2,500 | 2,300 | 3,100 |
| bucket reads; one prefix takes 5,500, and there are 256 | **10,800** | **12,200** | **12,100** | **7,100** |
| those of recovery, whose budget is 3,000 | 3,000 | 3,000 | **3,400** | **3,900** |

The pool has 5,000 instances around the peaks, and about half as many at night. But **single PUTs read as the CLI does take 76,400**
invocations if their ranges are spread over the gateways. Keeping each client to one gateway more than halved that figure in the first round's model.
[Getting inside the limit](../fewer-invocations.md) made reads of large multipart objects 3 to 20 % slower at the median (**measured**).

Against real runs of 0.6 and 1.2 GB/s, in PUTs and in parts, the model's calls that run are within 8 %. It has no processors and
no links, so it is kind: the real bill for time is 1.2 to 1.5 times its own, and refused calls, a sixth of all, 1.1 times. On a crowded
machine those were 2 and 1.8 times. For the same reason it reports no waits: [`make peak`](../../docs/testing/benchmarks.md#the-peak) measures those.

