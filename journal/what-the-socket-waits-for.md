Record

# What a small block waits for between a gateway's socket and the agent

**It waits for its share of a gateway's link in a burst, and for the cores of a starved machine.** The agent's window and TCP's timers, which were the suspects, are not the cause.
Six cures were built. **None won by itself, so the product is unchanged, and the goal of 55 ms is missed.** Four of them together took 3 ms off the median at the whole peak and 9 off the p90, but nothing off the p99.

## The problem

At [the whole peak](where-the-time-goes.md), the slowest 1 % of small reads spend about 55 ms between a gateway's socket and the agent, where the link needs 3, and 25 on a relay.
That phase is whatever the gateway's trace does not explain, so it could have been anything.

## The method

[One patch](trials/small-blocks-traced.patch), for `5f9b1a43`, has the tracing, each cure behind a word in the variable `XP`, and the scripts. Each sender read `TCP_INFO` once a millisecond, until a small block was acknowledged.
The patch also shortens the cool-down, and counts a slow fault from its start. Its last form plays the same 4.5 s of traffic several times on one cluster, with other cures each time. That takes 22 s for each, where a run takes 100.

Every byte was checked, and no operation failed. **Each row is one run.** Times are in ms, and *tenth* is the mean of the slowest tenth of the reads. Two calm runs of like traffic can differ by a quarter in that figure.

## What the blocks wait for

A fifth of the peak, slowed eight times, with seed 941 and 6.5 % withheld. These are the states of the sender's socket, from the request to the last acknowledgement.

| | blocks | nothing written yet | pacing, or its own link's queue | congestion window | the agent's window | all is on its way |
| --- | --- | --- | --- | --- | --- | --- |
| from gateways | 1,227 | 18.4 | 2.7 | 1.4 | 1.0 | 2.3 |
| their slowest tenth | 123 | **37.9** | 7.8 | 3.9 | 1.8 | 3.2 |
| from relays | 120 | 25.4 | 1.2 | 0.8 | 1.5 | 2.3 |
| their slowest tenth | 12 | **69.4** | 0.8 | 0.2 | 3.3 | 6.5 |

The first column includes waking, which takes about 20.

- **A starved gateway.** The six slowest reads, of 133 to 143 ms, all needed one gateway in a second in which 20 % of the cores were withheld. Its sockets were empty for most of the time that the report calls `send`.
- **A full link.** On calm hosts the slowest blocks wait 13 to 20 ms for a turn at the link, behind other copies of the same file. They then cross a queue of 1 to 2 ms, where each connection gets a share in proportion to its window.
  On separate machines, bare TCP beside the product had nearly the same tail: 7, 23 and 42 ms for 8 MiB at p50, p90 and p99, against 13, 29 and 52. With no limit on its receive buffer it took 5, 11 and 19.
- **A relay waits for its source.** It passes on each frame of 256 KiB as it comes, and its socket is empty for three quarters of the time or more. So `relay` in the report is mostly the home's waking and link.
- **Not the agent's window, as it is shared.** Blocks that are still waking do count. But a small download's share is mostly above the 700 kB that a socket holds, so the buffer is the bound. That also undoes the weight of four that small blocks were meant to have.
- **BBR a little.** A pooled connection may remember 500 to 900 MB/s, and a few blocks met its probe of the round trip. With Reno the same blocks wait for the window instead.
- **Hardly any timers or handshakes.** A quarter of the blocks had new connections, but only a ninth of the slowest. One relay among the slowest reads seems to have waited for a timer.

**The lab adds two things, and neither was mended.** Its links reorder packets, so 5 to 30 % of the blocks are resent in part, mostly for nothing. And the kernel's limit of 1 ms on a socket's bytes in the queue is not slowed, which seems to hold a young connection to two packets of 64 kB there.

**Withheld cores slow every phase.** With 21 % withheld, the slowest tenth spent 73 ms on the plan and 45 on the client, which usually take 5 and 3. A thread that took a fifth of each core, in slices of 20 ms, raised the p99 only from 77 to 82.
So a hypervisor probably withholds far more than its mean just when a burst needs the cores, and from all of the lab's machines at once. No second request can pass that.

## The cures

| word | what it does |
| --- | --- |
| `reno` | Gateways and relays send blocks with Reno |
| `first` | A small download's writes, rebuilds, hashes and reads from instances pass all other work in the gateway's line for its cores |
| `wide` | A small download's blocks come on connections of their own, whose sockets hold 2 MB. [This patch has it alone, with tests](trials/wide-windows-for-small-blocks.patch) |
| `steps` | A large block keeps 256 kB unsent, and books the link 640 kB at a time |
| `one` | A home sends one copy of a small block to readers who start together, and not two. [This patch has it alone](trials/one-copy-of-a-small-block.patch) |
| `rival` | [A second request](#a-second-request-to-the-bucket) |

A fifth of the peak for 7 s, slowed four times on 32 cores. Here the wide sockets held 4 MB.

| seed | | withheld, % | small: tenth | p99 | medium: mean | p99 | drops |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 941 | none | 1.2 | 66 | 77 | 130 | 281 | 97 |
| | `reno` | 0.1 | 58 | 68 | 119 | 280 | 72 |
| | `first` | 2.7 | 61 | 71 | 127 | 294 | 41 |
| | both | 1.5 | 60 | 68 | 134 | 305 | 47 |
| | and `wide` | 5.1 | 56 | 62 | 139 | 344 | 163 |
| | and `steps` | 3.7 | 61 | 70 | 149 | 435 | 244 |
| 941, with a fifth of each core taken | none | 0.1 | 73 | 82 | 148 | 276 | 92 |
| | `reno`, `first`, `wide` | 0.2 | 66 | 73 | 150 | 356 | 198 |
| 971 | none | 0.3 | 61 | 82 | 93 | 247 | 60 |
| | `one` | 0.3 | 62 | 76 | 98 | 236 | 97 |
| 972 | none | 3.9 | 66 | 74 | 100 | 283 | 73 |
| | `one` | 0.6 | 57 | 62 | 99 | 293 | 42 |
| 973 | none | 12 | 113 | 150 | 145 | 416 | 49 |
| | `one` | 21 | 310 | 410 | 306 | 1,093 | 129 |

Slowed eight times, `one` took the tenth from 54 to 46 in seed 941, beside `reno` and `first`. By itself, in seed 961, it went from 44 to 46.

These played the same traffic again and again on one cluster. A cell has the small reads' tenth, and the withheld share in brackets. Seed 991 is an eighth of the peak on 20 cores, which were full for 11 % of the time.

| seed | in turn |
| --- | --- |
| 982 | none 106 (16); `reno`, `wide` 58 (1); none 85 (7); those and `one`, `first` 68 (7); `one`, `first` 80 (4) |
| 983 | none 62 (2); `reno`, `one` 83 (5); `wide`, `first` 71 (10); `reno`, `first` 63 (3); `wide`, `one` 68 (8) |
| 991 | `wide` 85 (0); none 73 (0); none 95 (0); `wide` 99 (0) |
| 994 | `wide` 88 (0); none 78 (0); `wide` 76 (1); none 67 (0) |
| 995 | none 59 (0); `wide` 57 (0); none 55 (0); `wide` 62 (0) |

On separate machines, `reno`, `first` and `wide` cut a block's time in the socket from 13, 29 and 52 ms to 9.5, 24 and 40, in a run that had no storm. `steps` added nothing, and CUBIC by itself gained nothing.
With `one` as well, the whole peak's small reads had a p50, p90 and p99 of 35, 51 and 107, against 38, 60 and 90. One agent had 54 % withheld in that run, and 20 of the 32 slowest reads. Gateways' links were 50 % full, against 47.

**Why none is taken.**

- `wide` seemed the likeliest gain. But **by itself it lost in all three calm seeds**, with a mean tenth of 78 against 71. With 4 MB it also doubled the drops. Only separate machines, whose cores do not fill, could still speak for it.
- `one` ties where the hosts were equally calm, and makes more readers depend on another agent, which may be starved.
- `reno` and `first` are within what the withheld share explains. In real time, `reno` raised the medium mean from 444 to 522. `first` would also let one user's small reads pass another's uploads.
- `steps` cost medium reads a seventh.

## A second request, to the bucket

[The earlier trial](the-last-of-the-read-tail.md#a-second-gateway-for-a-block-that-trickles) lost because the second gateway waited for the same home, and because a burst looked like starvation. This one has an answer to each.

- The next gateway only sends the agent to the bucket, so no gateway fetches or sends a byte more.
- From 35 ms on, a block is late if its pace would end it later than the bucket's 80 ms. The agent then probes the home, and asks again only if that takes over 15 ms. A gateway that is only busy should answer sooner.
- Probes and second requests spend a credit that only prompt blocks earn, so an overload should have none. **That was not measured**, and nor was a burst with no fault.

The runs are the first 3 s of `--fault slow-gateway`, at a fifth and slowed eight times. Both have `one`. They have 75 small reads and 8 medium ones.

| | withheld, % | small: median | tenth | p99 | the plan's part of the tenth | medium: mean | probes | second requests | changed to |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| without | 1.6 | 262 | 543 | 831 | 210 | 1,076 | | | |
| with | 0.5 | 134 | 533 | 638 | 359 | 1,363 | 426 | 43 | 31 |

**It halves the median beside a gateway that is stopped for 450 ms at a time, and leaves the tail.** The slowest reads wait for their plan, which comes before any block, and which the same gateway often serves.
It is not taken, since it would help only for the 3 s until [that gateway leaves](slow-nodes.md). It cannot end a block before about 135 ms. A gateway that was stopped for 60 ms of every 100 gave a p99 of 129 without it.

## What stands in the way

| goal | what stands in the way | the measurement |
| --- | --- | --- |
| A p99 of 55 | Waking, and then a crowd's copies on one gateway's link or a reader's own. The lab's shared cores add to that when it is slowed only four times | On calm hosts and slowed eight times, seed 961 has a p99 of 46. Seed 941 has 51 to 63 with some of the cures, and waking is the largest part of its slowest tenth, or the relay that waits for it |
| Never above the bucket's, with 15 % withheld | All of the lab's machines lose their cores at once, and the bucket's figures are of a calm host | With 12 and 21 % withheld the p99s were 150 and 410, and every phase grew |

**Wrong guesses:** that the first run's empty sockets proved the gateway's line for its cores to be the cause everywhere, when that run was the starved one. And that 63 ms in its repeat was the cures' gain over 143, when the host had become calm.
And that `wide` gained a tenth, which mixed runs seemed to show once their withheld shares were allowed for.
