Record

# The whole peak in three zones, on separate machines

## The question

One machine of 32 cores holds a fifth of the peak, and is 97 % busy in its bursts. So its slowest reads partly measure the host. It also has only two gateways in each zone,
where a burst of large reads fills every link at once, and its bill is scaled up from a log that would not grow so.

What are the p99s and the bill when 30 gateways and 5,000 instances carry the whole peak, through the storm? And does losing the leader's zone then fail or stall anything in the other two?

The run writes about 1 TB into instances, which sets the size of the cluster. [The recipe](../../docs/testing/benchmarks.md#on-separate-machines) was first tried at a fiftieth of the peak, in 13 network namespaces on one machine.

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

That was [one gateway, while its cache filled](#what-the-slow-reads-waited-for).

| ended, s after the loss | small reads | their p99 | the slowest | medium p99 | slowest small upload |
| --- | --- | --- | --- | --- | --- |
| 0 to 3 | 346 | 125 | 181 | 307 | 1,020 |
| to 6 | 322 | 113 | 129 | 340 | 523 |
| to 10 | 391 | 87 | 124 | 291 | 386 |
| to 15 | 565 | 108 | 226 | 452 | 410 |

So a zone that is killed costs readers hardly anything. One that is cut off takes longer to notice, and was not tried at this size.

**The bill is $130 an hour, against a goal of 100**: instances 49, calls 13, PUTs 31, GETs 10, gateways 21, and 5 for the rest. 0.03 % of the bytes crossed a border.
A fifth of the peak had given $103, with no old files. Instances took 26.6 GB-seconds for each GB, about twice one zone's, because each zone puts every new byte into its own fleet.

## What the slow reads waited for

**Wrong guess: the starved hosts.** The hypervisors withheld 35 % of one object server's cores, 22 and 31 % of two schedulers', and up to 16 % of agents'. But all zones share the object servers, and only one zone was slow.
These are p99s in ms, by when the operation was due:

| | zone 0, seconds 3 to 10 | zone 0, 11 to 16 | the other zones, 3 to 10 | 11 to 16 |
| --- | --- | --- | --- | --- |
| small reads | **347** | 85 | 94 | 86 |
| medium reads | **1,400** | 318 | 322 | 339 |
| small uploads | **2,274** | 476 | 489 | 448 |

Gateways logged each request of over 70 ms. These waited over 50 ms for one thing, while clients read 21 GB/s in the first span and 22 in the second:

| | a turn to send | holders' bytes | the bucket | a lookup |
| --- | --- | --- | --- | --- |
| gateway 15, of zone 0, seconds 3 to 10 | **262** | **141** | 15 | 9 |
| the other 29 together | 237 | 48 | 31 | 0 |
| gateway 15, seconds 11 to 17 | 5 | 0 | 4 | 0 |
| the other 29 together | 10 | 4 | 59 | 0 |

So the spell ended at once on all gateways. By the bytes written and the old files read, their caches became full between 10.1 and 10.4 s. They had been restarted just before, and until then every byte went into a fresh page.
Gateway 15 used 105 core-seconds against a median of 72, with only 2 % withheld. A host that is slow to supply pages would look like that. **Page faults were not counted, so that last step is inferred.**
The old files had filled the same memory minutes earlier, so these hosts probably take free pages back, and touching a machine's memory before its node starts may not last.

**A gateway now takes a large cache's memory when it starts**, [in the background](../../internal/base/buffer/reserve.go). That also serves one that joins at the peak. On an ordinary host, filling a GB of buffers took 0.60 to 0.62 s
without the reserve, and 0.10 to 0.12 with it, in three tries each. The cost is that an idle gateway holds its whole cache. The run was not repeated, so the gain in the p99 is not measured.
Even the two good zones missed the goal of 75: their old files had p99s of 79 to 115.

**Slow motion had three faults of its own**, all against the product. They are mended, and earlier slowed figures still have them.

| fault | what it did |
| --- | --- |
| Processor time was counted on the real clock | Gateways reported a utilisation of 2 to 3. One that is over 0.7 [never takes itself for slow](../slow-nodes.md), so none could be passed by |
| The kernel refused TCP's short timeout, times 16 | A timeout cost 200 ms and not 20. The nine slow lookups began within 2 ms on one gateway, and all took 190 ms, which fits one lost packet. Every machine had 14 timeouts, and six gateways 50 to 214 |
| A gateway sent the bucket 32 GETs at a time for each real core | Here that is 32, where 8 cores have 256. At 8 times, it doubled large reads from the bucket, and delayed a fresh small read behind them from 86 ms to 263 |

Two limits that act only between several users still count real cores: the entrance's allowances, and the pace of fetches.

**One gateway can still set its zone's tail.** If each byte costs it three times the usual, its own work fills its cores, and it counts as overloaded and not as slow. A file of four blocks meets one gateway in ten a third of the time.
Comparing processor time for each byte with the peers' might tell the two apart, but that also varies with the size of requests. It was not built.

`peak-machine` now records each second's use of its node's cores: busy, in the kernel, and withheld. The report names the worst machine for each, beside each zone's slowest read.

## The second run's question

Gateways now take their cache's memory at the start, other zones' tails wait in the cache, a starved gateway is passed by, and slow motion's three faults are mended. None of that has run at this size.
Is the one slow zone gone, what is the bill, and does the final design still outlive its leader's zone?

## The second run

It was of 84ee85f1 with seed 505, and otherwise like the first. The machines were held for 39 minutes, about half of them idle. Up to 25 % of one machine was withheld. No operation failed in the zones that were left.

| p50/p99 before the loss | one stream | ten ranges | the CLI | uploads |
| --- | --- | --- | --- | --- |
| 10 to 64 MB | 33/100 | 32/92 | 35/102 | 315/435 |
| to 512 MB | 118/516 | 99/335 | 117/306 | 574/1,041 |
| to 2 GB | 461/1,020 | 427/795 | 465/1,470 | 1,697/3,400 |

The slow spell is gone, and no cell is worse than the bucket's. Large reads are within 1.2 times what their readers' links allow. Several changes and the seed differ, so this does not show what each gained.

| ended, s after the loss | small reads | their p99 | the slowest | medium p99 | slowest small upload |
| --- | --- | --- | --- | --- | --- |
| 0 to 3 | 282 | 326 | 366 | 658 | 1,099 |
| to 6 | 387 | 82 | 83 | 282 | 488 |
| to 10 | 436 | 65 | 83 | 272 | 396 |
| to 15 | 472 | 69 | 81 | 287 | 426 |

**The bill is $116, against a goal of 100**: instances 38, calls 12, PUTs 30, GETs 10, gateways 21, and 5 for the rest. A GB took 20.6 GB-seconds of instances, where it had taken 26.6.
