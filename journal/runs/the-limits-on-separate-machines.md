Record

# The peak and its limits, on separate machines

**No run here failed or refused an operation, and every byte was checked.** The first limit is the gateways' outgoing link, at a little over twice the peak. Beyond it reads spill to the bucket, and uploads slow down.

Each row is one run, slowed 16 times, with a storm. The machines were virtual, with 2 to 5 cores, and of several makes. Hypervisors withheld 3 to 11 % of the median machine, and 25 to 53 % of the worst.
Waits are in ms, and three figures in a cell are the p99s of one stream, ten ranges and the CLI. [Where the time goes](../where-the-time-goes.md) has the plain peak.

## What one link carries

The first trial, on eight machines, asked how little slow motion they allow. Their traffic goes through tunnels that use their own cores.
When all sent to all, a machine of four cores moved 1.4 to 2.9 Gbit/s each way, and one of eight 3.1 to 3.7. A link of 25 Gbit/s therefore needs a slow motion of 16.

## More load

The question was where the store breaks, and whether its throughput grows with the gateways. One machine's own cores fill first, so it cannot say. These runs lasted 7 or 8 s, and had no old files.
So short a run reads less than it is offered, because readers follow uploads by up to 5 s.

| load for each gateway | gateways, share of the peak | build | GB/s read, written | written for each gateway | links out, % | 10 to 64 MB | to 512 MB | to 2 GB | small uploads, p50 and p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| twice | 24, 2 | f7dd1c64 | 41.3, 11.5 | 0.48 | 80 | 128, 114, 128 | 944, 732, 481 | 3,175, 2,903, 2,949 | 265, 489 |
| four times | 3, 0.5 | 6f8e5ecf | 7.6, 2.5 | 0.83 | 96 | 271, 336, 307 | 1,796, 1,645, 1,527 | 3,396, 2,584, 2,744 | 652, 1,121 |
| four times, with 35 % of one gateway withheld | 3, 0.5 | 3ead8562 | 7.4, 2.5 | 0.82 | 98 | 614, 505, 447 | 2,605, 1,435, 1,159 | 4,096, 3,186, 3,120 | 686, 1,356 |
| four times | 6, 1 | 6f8e5ecf | 13.6, 5.1 | 0.84 | 96 | 231, 329, 288 | 1,720, 1,686, 1,274 | 5,784, 4,236, 4,066 | 657, 977 |
| [the bare bucket](baseline-results.md#the-whole-peak), at the peak | | | | | | 753, 147, 250 | 5,478, 624, 992 | 20,254, 2,094, 3,336 | |

From three full gateways to six, throughput grew 1.85 times, and writes 2.04 times. Four times the peak on 24 gateways was not run, so the catalog and 20,000 instances have not met it.
The goal of twice the bucket's p99 is **missed in ten ranges** at four times, with 2.2 to 3.4 times for small reads, 2.3 to 2.7 for medium ones, and 1.2 to 2.02 for large ones.

These are the hard cases at four times:

- **Two fifths of the full link go to copying new stripes into instances.** Of 3.0 GB/s, the bucket takes 0.84 and the instances 1.4 times that. The instances then sent back half of what was written, and the bucket sent twice as much as they did.
  A gateway that left new stripes out of memory while its link is full could take more writes, or keep more reads. That was not built.
- **Large reads stand in line for the link for 1 to 3 s**, although only a quarter of their time is spent spilled.
- **2.3 % of the spilled blocks took 250 to 325 ms**, where the rest took 50 to 150. Those 250 blocks set the small reads' p99, and the agents counted 211 timeouts of TCP.
  Their connections to the bucket were the only ones without [the short timer](../lost-packets.md), so 31125142 gave it to them. **That was a wrong guess, and is reverted**: in the repeated run with three gateways, 6.2 % of the spilled blocks took over 225 ms, against 4.0 % before.
  The slow ones come up to 30 at a time on one agent, so the losses may be of the bucket's answers, whose timer is the bucket's. That was not traced. A second request after 150 ms would not depend on the cause.

## Faults at the peak

The question was what a silent machine costs when there are 24 gateways or more. A killed one's ports refuse at once, and a paused or cut one's say nothing.

| the fault | build | slowest small read (goal 400) | slowest small upload (goal 1,000) | calm again after |
| --- | --- | --- | --- | --- |
| one gateway of 24 is paused for 3 s | f7dd1c64 | 391 | 713 | 1 s, but for reads of up to 289 ms when it left the roster |
| the leader is paused for 3 s, in the same run | f7dd1c64 | 305 | **1,427** | 1 s |
| the leader's zone is cut off, and a tenth of the other agents are killed | 16fcfe9a | 287 | **1,178** | 1 s |

The last run had 30 gateways with caches of 7 GB, early parts, and half of the files old. Ten gateways, 1,667 instances and the leader lost the other zones and kept the bucket. That zone's agents were killed, and their tasks did not move.
Small reads waited about 200 ms for their lookup. The run showed three more things:

- **Early parts did nothing for files of 10 to 64 MB.** Their parts took 34 ms and their Complete 216, which is 260 in all against 232 in one zone without them. The members' machines had 40 to 53 % withheld, so some of that is the host. Large uploads took 1.1 s against 1.6.
- **An old file that another zone wrote comes partly from the bucket**, once the caches have been emptied. Large reads waited 500 to 900 ms for that.
- **Its bill was $122 an hour**, where the goal is 80: instances 47, calls 15, PUTs 24, GETs 9 and gateways 21. It counts only the 6 s before the cut, in which 17.6 GB/s were read and 5.1 written, and so overstates what writes cost.

Requests that an agent had cancelled were counted as failures, and raised the critical problem `requests-failing` on 25 of the 30 gateways.

## Not run

The crowd of 400 needs more machines than all of the above. The profile `bursts` was left to one machine, because separate schedulers cannot share its limit for a VPC. `peak-machine` has no TLS.
