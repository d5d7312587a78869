Stands

# Winning at the peak: spread every download, and order every link

All figures here are in **slow motion**, 8 times, on virtual machines of 8 cores, and each is one run:

    make peak SLOW=8 PEAK='--share 0.1667 --warmup 3s --duration 12s --seed N'

That is a sixth of the peak on four gateways, which makes 600 Gbit/s and 192 cores at the whole. Eight cores were too few for it, so for these runs the lab was
changed by hand to let clients, agents and instances use the gateways' idle time, at a lower priority. The hosts withheld up to a fifth of the processor time,
which the tables show as *stolen*. It lengthens every tail, so compare only runs that lost about as much. [The results](../docs/results.md) have the figures
from a quiet machine, and [the whole peak](runs/the-full-peak.md) has its own entry.

Waits are p99 in ms, for one stream, ten ranges and the AWS CLI. The bare bucket has about 720, 150 and 250 for *small* files (10 to 64 MB), and 5,300, 600 and 960 for
*medium* ones (to 512 MB). A cell rests on about 170 small reads or 40 medium ones.

## The problem

The gateways' links were only half full, and yet small reads took 300 to 800 ms. Two things were wrong, and they are separate.

1. **A whole download came from one gateway.** Eleven readers of 480 MB are 5 GB, which is 1.7 s of one link, while other links stand idle. In one run the four were 38, 77, 51 and 44 % full.
2. **TCP shares a full link by connection.** A small read that meets a hundred connections gets a hundredth of the link. The lane and the due times ordered what a gateway *fetched*, and nothing ordered what it *sent*.

## The rivals

| design | seed | small | medium | dollars an hour | stolen, % |
| --- | --- | --- | --- | --- | --- |
| 662a557, through agents | 1 | 449, 318, 359 | 1,780, 756, 1,225 | 127 | 1 |
| | 2 | 429, 456, 560 | 1,525, 760, 1,028 | 128 | 2 |
| turns alone, which is what DNS gets | 1 | 340, 219, 223 | 1,745, 596, 933 | 107 | 1 |
| | 2 | 213, 216, 139 | 965, 790, 783 | 105 | 1 |
| turns, and each download to the less busy of two gateways | 1 | 171, 118, 166 | 1,188, 1,122, 411 | 117 | 14 |
| turns, and each block to the less busy of two | 1 | 155, 117, 114 | 749, 631, 396 | 108 | 5 |
| | 2 | 241, 275, 228 | 903, 906, 923 | 113 | 3 |
| blocks at their homes, without turns | 1 | 223, 277, 138 | 550, 465, 424 | 108 | 6 |
| | 2 | 308, 281, 294 | 1,003, 538, 760 | 116 | 17 |
| blocks at their homes, with turns | 1 | 114, 242, 115 | 480, 409, 309 | 106 | 7 |
| | 2 | 91, 99, 143 | 683, 691, 458 | 103 | 1 |
| **the same, with [fewer lost packets](#lost-packets)** | 1 | 97, 74, 98 | 695, 435, 402 | 104 | 7 |
| | 1 | 107, 92, 116 | 564, 422, 269 | 102 | 1 |
| | 2 | 97, 74, 98 | 762, 836, 410 | 100 | 2 |
| | 2 | 152, 317, 193 | 720, 700, 580 | 105 | 3 |
| the same with TLS | 1 | 221, 185, 148 | 846, 545, 449 | 113 | 5 |
| instances send to the agent, and agents relay to each other | 1 | 80, 76, 77 | 591, 298, 314 | 109 | 2 |
| | 2 | 110, 96, 104 | 678, 335, 338 | 107 | 1 |
| the same with TLS | 1 | 145, 125, 126 | 589, 563, 445 | 115 | 0 |

**We kept blocks at their homes, with turns. It is not the fastest row.**

- **Blocks** ([`agent/download.go`](../internal/agent/download.go)) make the gateways act as one large link. All four were within 4 points of each other in every run. All
  readers of a stripe meet on one gateway, so it is fetched once and crosses no second link.
- **Turns** ([`base/pace`](../internal/base/pace/pace.go)) let a small read pass on that link. Without them the small reads' p99 is about twice as long.
- **Choosing by load** balances the links as well as homes do. But readers of one file no longer meet, so gateways pass stripes to each other: their links were 55 % full against 49,
  and calls were refused nearly three times as often. It needs reports of load, where homes need nothing.
- **Instances that send to the agent** are as quick for small files, and clearly quicker for crowds on medium ones, and with TLS. Their gateways' links were only a fifth full. If speed on this traffic were all, they
  would have won. We left them out for three reasons:
  1. The gain rests on agents relaying to each other, which carried 45 % of the bytes. Without that a crowd is held to its holders' 75 MB/s, and in a run on two gateways the small p99s were 326, 456 and 610.
     A checksum does not stop one user's agent from forging bytes for another's, so relaying works only among agents with one key. The lab has one key, and a real customer has many.
  2. Every pipeline's machine must accept connections from functions and from other pipelines.
  3. It adds 1,400 lines, and lacked limits on strangers, reports of corrupt holders and reading ahead for misses. Writes and misses would still need the turns. Blocks and turns replaced about as many lines as they added.

  It is the design to return to if gateways become the larger part of the bill, or if crowds on files of hundreds of MB matter most.

The first rivals are in `6fb0040`, behind `TRIAL_LOAD`, `TRIAL_SPREAD` and `TRIAL_USABLE`. The last is `38e812b`, behind the agent's `--direct`.

**What went:** the lane, the four flows of one download and their package in the gateway, splicing in the agent, and the rules that widened and narrowed a download. The headroom
rule [went too](write-cost.md).

## How much slack

A download's slack first grew by 1 ms for each MB beyond 64, and a write had 50 ms. With DNS, small reads then still waited over 200 ms for the link. The trace showed why: in a burst,
the bytes of writes and of downloads of 100 to 300 MB became overdue, and an overdue byte goes before a new small one. So slack has to outlast a burst. It is now 400 ms for each doubling beyond
64 MB, up to 2 s, and 800 ms for a write. The table has the 90th percentile of small reads in ten ranges, through DNS with seed 2, because it is steadier than the p99:

| | p90 of small reads in ten ranges | stolen, % |
| --- | --- | --- |
| no turns | 356 | 18 |
| turns, 1 ms for each MB | 192, 197 | 11, 11 |
| **turns, 400 ms for each doubling** | 117 | 10 |
| the same, and large downloads are not shared between gateways | 91, 106 | 3, 2 |

The last row had calmer hosts, and its medium reads were no better, so that rule was not added. Uploads lost nothing by the longer slack: through agents their median was 1.0 to 1.1 times the bucket's.

Readers in one stream get a quarter more slack than readers in ranges, so that a crowd is served one part after another and not all alike. It is a trade, and a small one:

| p99 of medium reads, every run | seed 1: ten ranges | one stream | seed 2: ten ranges | one stream |
| --- | --- | --- | --- | --- |
| all alike | 435, 422 | 695, 564 | 836, 700 | 762, 720 |
| **ranges first** | 397, 369, 382 | 626, 657, 569 | 775, 530, 560 | 845, 843, 880 |

The largest files in ten ranges went from 721 to 906 down to 610 to 714, but for one run that lost 13 % of its processors and had 964.

## Lost packets

With blocks and turns, one or two small reads in a hundred still took 230 to 280 ms, which is 40 and TCP's timeout of 200. The same read did so in four runs. Its machine was
taking a large download at that moment, from four gateways at once, and the queue in front of that machine overflowed: 10,000 packets were dropped in a run. A bulk transfer recovers at once, but a small answer that is one
packet long cannot. So a connection to a nearby machine now has a bounded receive buffer (`network.LimitIncoming`).

| receive buffer, window, agent's memory for it | packets dropped on the way to pipelines | slowest small read, seed 1 | medium, one stream, seeds 1 and 2 |
| --- | --- | --- | --- |
| the kernel's, 128 MiB, 51 MB | 10,292; 9,835 | 242; 284 | 480, 679 |
| 256 KiB, 128 MiB, 51 MB (seed 2) | 233 | | 969 |
| 256 KiB, 128 MiB, 128 MB | 412 | 139 | 543, 599 |
| **400 KiB, 96 MiB, 90 MB** | 2,167 | 99 | 562, 754 |
| the kernel's, 72 MiB, 51 MB | 6,118 | 93 | 743, 810 |

**The limit was first tried without more memory, lost, and was removed** (`847402d`). The kernel's buffers had been doing half of the reading ahead, and without them one stream slowed to the 51 MB that the agent could hold. The
product now has 384 KiB, 96 MiB and 85 MB. The last row shows that a smaller window alone may do nearly as well, and one run cannot tell them apart. We chose the row with fewer drops.

**That was not enough at the whole peak.** There a machine takes blocks from a dozen gateways at once, and [18 small reads in 3,150](runs/the-full-peak.md) still met the timeout. A bound for each connection does not bound their sum.
So the agent also takes turns at its own link, with the gateways' scheduler. Since a sender may be only a little ahead, pacing what is read paces what is sent. Four gateways cannot show this, so these runs had
16 lightly loaded ones and 8 pipeline machines:

| | packets dropped on the way to pipelines | small reads over 200 ms | the slowest |
| --- | --- | --- | --- |
| no turns at the agent | 8,893; 8,006; 9,816 | 2, 3, 3 | 284, 251, 314 |
| **large downloads take turns, and small ones are only counted** | 621; 467; 357 | 0, 0, 0 | 122, 157, 159 |

At first small downloads took turns too, ahead of the others. On four gateways that made their p99 in one stream longer, at 145 and 164 against 118.

A stripe that is being written has less slack if it is under 8 MiB. With 800 ms for all, the checker's PUTs of under 128 KiB had a median of 1.1 s on a link that it had overloaded.
A long write also [takes in no more](runs/fourth-review.md#what-was-mended-afterwards) while its earlier stripes wait for the link.

## What it costs

- **The agent copies every byte**, where it used to splice: 1.0 to 1.1 core-seconds for each GB at the peak, against 0.95 to 1.0. It was 1.2 until it was woken once for each frame and not for each packet.
- **A download takes one more round trip**, and one request for each block.
- **A gateway keeps to `--network-gbit`.** Too low a figure now wastes the link.
- **One silent gateway stalls every large download** for the second that it takes to notice, and a dead one fails a part of nearly every large upload.
- **An agent has room for fewer connections**: about 1,250 plain, against 2,000. With HTTPS it keeps less for reading ahead, so that it still holds 1,000.

## DNS alone

A client without an agent keeps a whole task on one gateway, so only the turns help it. They cut its small reads' p99 by about a half, to 150 to 300, and that is still longer than the bucket's in ten ranges. What
remains is the gateway's *incoming* link, which ten parts of one upload fill by themselves, and the wait for a stripe that another busy gateway has promised. We tried a shorter burst of fetches, no sharing at all, and
no sharing for large downloads. None could be told from the noise. A redirect to each block's home would cure it, but breaks the AWS CLI.

## Wrong guesses

- [The agent's entry](agent.md#how-one-stream-gets-several-flows) rejected ranges from several gateways, because "one gateway's link is as fast as the client's, so more gateways would add nothing". That is true of one client, and false of a crowd.
- That earliest due first degrades gently. Under a burst it turns into first come, first served, just when the order matters.
- That the limit on receive buffers had failed, when it had only exposed a window that was larger than its memory.
- The first build with turns refused every write. An idle link's zero time, minus the burst, overflowed into a wait of centuries. Its unit test would have said so, but had not finished when the run began.
