Record

# The whole peak, on separate machines

[The design](../the-peak.md) was chosen at a fifth of the peak, on one machine. Nobody had seen the calls, lookups and commits of the whole
peak together. This entry has all six runs of it: five in the tables, and [the last](#the-last-run) at the end. **Every figure is in slow motion, 16 times, and each column is one run with seed 1.**

The calls, lookups and commits were no bottleneck, and no read failed. Through agents, the best run met eight of the nine goals for reads. Two things broke
that four gateways had not shown: lost packets at the reader's link, and a shard that went back and forth after a gateway's death.

## How it was run

[benchmarks.md](../../docs/testing/benchmarks.md#on-separate-machines) has the recipe. There were 96 virtual machines: 24 gateways, 48 for pipelines, 14 for 5,000
instances, 7 object servers and 3 catalog members. Gateways had no cache. Each had a link of 1,562 Mbit/s and a quota of half a core, which stand for
25 Gbit/s and 8 cores. The pipelines had the same links. Each run began with a new, empty store, and counted 15 s after a warm-up of 3 s. The storm killed
400 instances in those 15 s.

These things differ from the real peak:

- **Slow motion** flatters serial work, the disk, and TCP's timers other than the one for retransmissions.
- **The runs are short.** The fleet never filled, so nothing was evicted, and a killed instance held little. The catalog was nearly empty, and hardly any garbage was collected.
- **The machines talk through tunnels**, with packets of up to 60 kB and a round trip of 3 to 6 real milliseconds. We could not set the length of a link's queue.
  With full links at both ends, a round trip took about 8 slowed milliseconds, which fits four queues of 2 ms. The tunnels' work is outside a gateway's quota.
- **The machines differ in speed**, and their hosts withheld 3 to 10 % of the cores. They were not the limit on average: each role's median machine was
  under 30 % busy, no object server was late with a PUT, and the load began no operation more than 1.2 ms late.
- **The bare bucket was played more cheaply**, on `a62e085`. It had the same traffic, but on loopback with no links, and with its files dealt over four machines by a temporary patch.

Two earlier runs, at 8 and 4 % of the peak, only served to debug the scripts. One start at full size was abandoned before any load, because of a fault in slow motion:
the product compares the kernel's round trip with a limit that was not slowed. The overlay now slows it, and runs A to C have that change on top of their commit.

## The runs

| | the bucket | A | B | C | D | E |
| --- | --- | --- | --- | --- | --- | --- |
| commit | | `2c9d983` | `2c9d983` | `2c9d983` | `02db01d` | `2279c95` |
| way in | | agents | agents | DNS | agents | agents, with TLS |
| a gateway is killed | | no | yes | no | no | yes |
| GB/s read + written | 23.0 + 6.1 | 24.7 + 6.1 | 23.9 + 6.0 | 23.3 + 6.1 | 24.7 + 6.1 | 23.8 + 6.0 |
| failed reads, and uploads | 0, 0 | 0, 2 | 0, 4 | 0, 0 | 0, 0 | 0, 4 |
| from memory, % | | 100.0 | 99.9 | 99.3 | 100.0 | 99.6 |

A's two uploads failed because the script stopped the gateways while they ran, after the counted time. In B and E, four uploads had a part at the gateway that died. The load
never retries. With TLS, the links to the stand-ins and from a client to its agent stay plain.

Cells are p50/p99 in ms, and **bold misses the goal**. A p99 should be 7 times shorter than the bucket's in one stream, 1.5 times in ten ranges, and 2.5 times with the CLI.
DNS should only be no worse than the bucket. Uploads may take 1.1 times the bucket's median and 1.5 times its p99. The rows have about 1,050 reads, 290 and 30, so the last p99 is a maximum.

| | the bucket | A | B | C | D | E |
| --- | --- | --- | --- | --- | --- | --- |
| 10 to 64 MB, one stream | 318/753 | 46/98 | 47/100 | 65/398 | 47/99 | 46/**172** |
| ten ranges | 102/147 | 44/**253** | 44/**255** | 59/**480** | 44/77 | 44/**237** |
| AWS CLI | 213/250 | 48/94 | 49/**101** | 64/**396** | 49/86 | 48/**157** |
| to 512 MB, one stream | 2,023/5,478 | 125/707 | 127/607 | 345/1,956 | 135/629 | 168/716 |
| ten ranges | 276/624 | 114/**462** | 106/**441** | 284/**933** | 113/**434** | 116/**499** |
| AWS CLI | 461/992 | 121/353 | 119/**420** | 298/**1,251** | 117/325 | 119/329 |
| to 2 GB, one stream | 11,360/20,254 | 890/2,020 | 934/2,001 | 1,967/4,345 | 1,040/1,836 | 1,100/2,011 |
| ten ranges | 1,208/2,094 | 714/1,004 | 682/1,120 | 1,162/1,731 | 723/1,161 | 728/1,144 |
| AWS CLI | 1,941/3,336 | 543/1,121 | 561/1,109 | 1,107/2,945 | 584/1,194 | 591/1,116 |
| uploads of 10 to 64 MB | 267/317 | 283/360 | 283/342 | **317/846** | 284/349 | 283/346 |
| to 512 MB | 529/1,048 | 533/989 | 529/983 | **771/2,547** | 514/978 | 525/988 |
| to 2 GB | 2,630/3,336 | 2,320/2,996 | 2,384/3,064 | **2,946/5,737** | 2,298/2,987 | 2,383/3,011 |

## What it used

A GB is one that a client read or wrote. The gateways' rows give the least and the most of those that lived.

| | A | B | C | D | E |
| --- | --- | --- | --- | --- | --- |
| GB-seconds for each GB | 14.3 | 14.6 | 29.0 | 14.4 | 14.9 |
| invocations, and refused ones | 657, 90 | 663, 91 | 643, 211 | 659, 92 | 680, 252 |
| the bucket's PUTs, and GETs | 52.0, 2.3 | 53.0, 3.5 | 54.7, 7.2 | 52.0, 2.4 | 53.2, 4.9 |
| core-seconds of gateways, and of agents | 2.77, 0.86 | 2.85, 0.83 | 2.97, 0 | 2.85, 1.01 | 3.66, 1.61 |
| dollars an hour | 93.5 | 94.8 | 121.2 | 94.1 | 97.8 |
| a gateway's link outwards, % | 51 to 57 | 50 to 57 | 50 to 73 | 51 to 57 | 50 to 56 |
| inwards, % | 27 to 30 | 26 to 30 | 29 to 47 | 27 to 30 | 27 to 31 |
| its cores in use, of 8 | 3.1 to 4.2 | 2.9 to 4.6 | 2.9 to 4.4 | 2.8 to 4.4 | 3.9 to 5.6 |
| the network's utilisation, as it reports it | 0.50 to 0.56 | 0.50 to 0.56 | 0.49 to 0.72 | 0.50 to 0.56 | 0.49 to 0.56 |
| TCP's timeouts on all gateways' machines | 113 | 92 | 2,510 | 19 | 19 |

A gateway's own figure for its processors is wrong in slow motion, so the row of cores is the kernel's. With TLS the cores are the scarcer resource, at 49 to 70 %.

In D the gateways made 23,200 invocations a second, and 29,700 in the busiest, against a quota of 75,000. A HEAD took 1.1 ms on average. Beginning an upload, completing one and deleting
each took about 70 ms, which is about one PUT of the log. Finding a key and its stripes was 2 % of all that reads waited for. Waking instances was 43 %, the turn at the link 20 %,
the transfer from instances 20 %, and sending 15 %. The three catalog members used 0.6 real cores together, which stand for 9.5, idle work included.

## Lost packets at the reader's link

In A, 18 of 3,150 small reads took 221 to 298 ms, and the next slowest took 142. That gap suggests TCP's timeout of 200 ms; we did not capture packets. Of the 18, 15 ran beside a large read on the
same machine, whose link was then nearly full, and 14 were in ten ranges. Without a large read beside them, the three ways had p99s of 76 to 81 ms.

So the agent now [takes turns at its own link](../the-peak.md). That left 8 such reads in D, and the goal was met. **The margin is thin:** 6 of them were in ten ranges, and 11 would have been the p99.
E had 18 again. Ten of those had no large read beside them, so their packets were probably lost elsewhere. We have not found where.

The one miss in D is ten ranges of 64 to 512 MB, which gained 1.44 times in place of 1.5. During the three slowest of those reads, the reader's own link was about 74 to 89 % full.

## Losing a gateway

One gateway, which owned two shards, was killed with SIGKILL half way through. Its ports then refused connections. A machine that falls silent takes longer to notice, and was not tried at this size.
The slowest small read should take at most 3 times the calm p99.

| slowest after the death / p99 before it, ms | B | E |
| --- | --- | --- |
| one stream | 265 / 96 | **272 / 80** |
| ten ranges | 286 / 242 | **274 / 76** |
| AWS CLI | 245 / 89 | **267 / 78** |
| all ways, files under 16 MB | **264 / 75** | **256 / 63** |

**The goal is missed.** B meets it for each way only because lost packets had lengthened its calm p99 too. In both runs the very slowest reads look like lost packets, and came long after the death.

In B the shards had new owners within 0.16 s. The death itself cost four reads about 240 ms: 150 waiting for the new owner's inventories, and then 85 for the bucket. That wait is now 50 ms.

**In E one shard changed hands 719 times in 2.1 s**, until the dead gateway's lease ran out. One gateway had found the dead one's port closed, took one of its shards, and so offered one of its own to a second gateway.
The second evidently still counted the dead one, worked out other heirs, and offered the shard straight back. Each new owner calls the shard's 125 instances, so invocations rose to 60,000 in one second. Around
that time 53 small reads took 130 to 210 ms, against 7 in the rest of the run. It is a race: in B the same shard moved once.

A gateway that is not draining now makes no offers while the roster lists one that it knows to be dead. A test of the decisions alone confirms the cause: under the old rule, it names the same shard and the same two gateways,
and finds such a pair for 18 of the 24 possible victims.

## DNS alone

**DNS is worse than the bucket** at p99 in ten ranges and with the CLI, up to 512 MB, and for uploads. A whole download or upload lands on one gateway, and 92 GB more passed between gateways, beside 344 GB sent to clients.
A gateway's outward link was over 90 % full in 29 % of all spans of 62 ms, against 4 % in A. Its inward link was so in 6.5 %, against none. Full links drop packets, and the instances' machines met 3,291 timeouts, against none in A.
Instances stay awake meanwhile, which doubles their bill.

## The last run

Run F was B again, on `7d0b951`, which has every fix above, and on fresh machines. [The results](baseline-results.md#the-whole-peak) have its table. It met eight of the nine goals for reads, and the ninth gained 1.49 times in place of 1.5.
No read failed, and three uploads got 503.

After the death four shards moved, once each: the dead gateway's two within 0.6 s, and two more when its lease ran out. The small reads of that second took at most 123 ms, but for one of 275.
Ten small reads in 3,155 took over 200 ms, five before the death and five after it. So **the goal for a lost gateway is still missed**: 275 ms against a calm p99 of 76, and 248 against 63 for files under 16 MB.

## Not run

No run had another seed, the default cache, or TLS without a gateway's death. Before the death in E, the small reads' p99s were 76 to 80 ms with TLS.
The 40 shards fall unevenly on 24 gateways: most own two, and two own none. That showed in no figure.
