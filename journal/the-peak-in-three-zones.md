# The whole peak in three zones, on separate machines

## The question

One machine of 32 cores holds a fifth of the peak, and is 97 % busy in its bursts. So its slowest reads partly measure the host. It also has only two gateways in each zone,
where a burst of large reads fills every link at once, and its bill is scaled up from a log that would not grow so.

What are the p99s and the bill when 30 gateways and 5,000 instances carry the whole peak, through the storm? And does losing the leader's zone then fail or stall anything in the other two?

The run writes about 1 TB into instances, which sets the size of the cluster. [The recipe](../docs/testing/benchmarks.md#on-separate-machines) was first tried at a fiftieth of the peak, in 13 network namespaces on one machine.

## How it was run

One run of ac64c60e with seed 1, on 126 virtual machines of 468 cores, which were held for 23 minutes. Gateways had caches of 7 GB, and half of the files were old.
The storm killed 8 % of the instances in 14 s. One second later the leader's zone was killed, with a tenth of the other agents, and the traffic went on for 15 s.

- **It is slowed 16 times.** Eight was the plan, but two machines exchanged only 1.2 to 2.8 Gbit/s, and a link would have needed 3.1.
- So a gateway's one core stood for 16, where the guide advises 8. They used 24 to 47 % of it.
- The bare bucket was not played. [An earlier run](baseline-results.md#the-whole-peak) of the whole peak gave it p99s of 753, 147, 250; 5,478, 624, 992; and 20,254, 2,094, 3,336.
- The lost machines' tasks did not move to the other zones, so each of those carried no more than before.

## What it showed

No operation failed. These are p50/p99 in ms before the loss, on about 950, 250 and 19 reads a cell.

| | one stream | ten ranges | the CLI | uploads |
| --- | --- | --- | --- | --- |
| 10 to 64 MB | 32/197 | 31/237 | 34/238 | 317/1,835 |
| to 512 MB | 127/800 | 122/766 | 119/938 | 636/3,111 |
| to 2 GB | 539/1,696 | 540/1,081 | 396/1,236 | 1,617/4,744 |

**Small and medium reads in ten ranges are slower than the bucket's at p99.** The tail all lies in seconds 3 to 10. There each second's slowest small read took 183 to 459 ms, and from then on 73 to 139.
Small uploads took up to 2.3 s in the same spell, and under 0.5 s outside it.

The hypervisors withheld 35 % of one object server's cores, 22 and 31 % of two schedulers', and up to 16 % of agents'. Most machines lost under 3 %. One slow object server of 15 would explain the uploads, and the reads that other zones load from it.
But old files were as slow, and those come from instances. The figures are for the whole span, so **it is not shown that the hosts caused that spell**. The logs later showed that the tail was in one zone, and led to one gateway whose fresh cache was filling. The other zones' p99 was 93. The next run should record what is withheld in each second.

| ended, s after the loss | small reads | their p99 | the slowest | medium p99 | slowest small upload |
| --- | --- | --- | --- | --- | --- |
| 0 to 3 | 346 | 125 | 181 | 307 | 1,020 |
| to 6 | 322 | 113 | 129 | 340 | 523 |
| to 10 | 391 | 87 | 124 | 291 | 386 |
| to 15 | 565 | 108 | 226 | 452 | 410 |

So a zone that is killed costs readers hardly anything. One that is cut off takes longer to notice, and was not tried at this size.

**The bill is $130 an hour, against a goal of 100**: instances 49, calls 13, PUTs 31, GETs 10, gateways 21, and 5 for the rest. 0.03 % of the bytes crossed a border.
A fifth of the peak had given $103, with no old files. Instances took 26.6 GB-seconds for each GB, about twice one zone's, because each zone puts every new byte into its own fleet.
