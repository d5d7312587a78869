Record

# Can the plan, the socket and the relay be given less to do in real time?

**Not by these trials, and none was kept.** On a quiet machine, small reads have p99s of 150 to 630 ms at a twenty-fourth of the peak, where the goal is 110. The 535 of [the earlier run](where-the-time-goes.md#in-real-time-at-f7dd1c64) had 14 % withheld.
A typical read spends 7 to 16 ms on its plan, 9 to 20 on the socket, and 3 to 11 on a relay. The slowest wait in a burst, for the one gateway's link or for the cores that the lab's machines share.

    make peak SLOW=1 PEAK='--reads 0 --no-bucket --duration 14s --warmup 1s --share 0.0417 --gateways 1 --slowest 3 --seed 1121'

## What the cores do

This is one profile of 5f9b1a43, on 20 cores with 0.9 % withheld, while 15.7 GB were read. The figures are shares of each role's samples, in %. The lab's network runs in whichever process sends, so it counts there.

| | core-seconds | its own code | writing to sockets | reading them | the lab's network, and TCP | zeroing new memory |
| --- | --- | --- | --- | --- | --- | --- |
| 20 agents | 44 | 18 | 17 | 8 | 21 | 22 |
| the gateway | 40 | 44 | 19 | 5 | 20 | under 1 |

Instances took 27 core-seconds, the clients and stand-ins 26, and the members 12. The relays' cipher and hash are 6 % of an agent and 3 % of the gateway. The gateway's largest step of its own is the cells' tags, with 5 %.
Zeroing is the first touch of each agent's table, which these hosts make dear. It happens once after each rest of 30 s.

## What stands in the way

- **The lab's cores.** An agent and its client take about 2.7 core-seconds a GB. Six readers of one file, each at its link's 2.8 GB/s, would so need 45 cores, and they have 24. That is arithmetic, and the report confirms it for half of the slowest reads. With 12 shared cores, the same build had p99s of 260 to 2,000.
- **One link.** The other half met free cores, and spent up to 270 ms on the socket. The gateway's sockets to large downloads held up to 4 MB unsent each, and its queue stood at 1 to 6 ms.
- **Packets that the lab reorders.** The gateway sent 6 % of its segments again, and its receivers reported three quarters of those as duplicates. A veth hands each packet to the core that sent it, so a shaped flow passes itself.

## The trials

Times are in ms, for small reads. A run has about 125 of them, so the mean of the slowest tenth is steadier than the p99. All ran on 32 quiet cores, in turn, and no operation failed.

| seed | build | withheld, % | mean | slowest tenth | p99s | medium reads' mean |
| --- | --- | --- | --- | --- | --- | --- |
| 1121 | 5f9b1a43, the machine's first run | 0.4 | 77 | 204 | 178, 627, 315 | 295 |
| | e6179d92 | 0.3 | 72 | 150 | 194, 191, 246 | 299 |
| | and no frame is touched ahead | 0.2 | 73 | 156 | 135, 283, 154 | 317 |
| 1122 | 5f9b1a43 | 0.1 | 100 | 261 | 287, 253, 274 | 315 |
| | e6179d92 | 0.1 | 99 | 276 | 287, 255, 282 | 331 |
| | and no frame is touched ahead | 0.1 | 112 | 354 | 365, 357, 366 | 337 |
| 1123 | 5f9b1a43 | 0.3 | 63 | 126 | 154, 153, 154 | 297 |
| | e6179d92 | 0.1 | 66 | 152 | 177, 181, 170 | 279 |
| | and no frame is touched ahead | 0.3 | 62 | 124 | 145, 126, 146 | 286 |
| 1124 | 5f9b1a43 | 0.7 | 70 | 168 | 173, 165, 258 | 348 |
| | e6179d92 | 0.9 | 74 | 170 | 189, 163, 196 | 323 |
| | and no frame is touched ahead | 0.5 | 61 | 127 | 136, 168, 174 | 286 |

So [the changes for an overload](past-the-peak.md) neither help nor harm here. Touching no frame ahead won twice and lost twice.

[A patch](trials/fewer-threads-in-the-agent.patch) for 5f9b1a43 has that switch and two more. The idea was that an agent in a burst has dozens of threads ready, behind which each step of a plan waits. These runs lasted 12 s.

| the slowest tenth, and medium reads' mean | seed 1101 | 1103 | 1102, which is void, and its withheld % |
| --- | --- | --- | --- |
| no switch; 1101 was the machine's first run | 283, 403 | 207, 373 | 1,031, 1,126; 42 |
| frames are touched on one thread | 241, 248 | 206, 362 | 490, 848; 35 |
| and bulk work has four cores at most | 195, 320 | 197, 391 | 336, 469; 20 |
| no frame is touched ahead | 190, 229 | 137, 348 | 258, 390; 8 |

The last row looked like a gain of a third, until the four fresh seeds above. Four cores would also cap an agent that has a faster link.

[256 kB unsent in each of a gateway's sockets](trials/little-unsent-at-gateways.patch) had a slowest tenth of 483 against 276, in one pair on 20 cores of a busy machine. Every role took more processor time in that run, so it proves no loss. But it showed no gain, as [in slow motion](the-tail-at-the-peak.md).

**Not built:** giving an extent its frames only as its bytes come. A client is slower than its link, so a large download fills its window anyway.

## Wrong guesses

- **That a packet which the sender's own queue drops waits 200 ms**, for TCP's probe timer. Sockets were on that timer in 72 of 887 samples, but the five that were read had closed windows.
- **That compiling at idle priority would not disturb a run.** The kernel shares the cores between terminals' groups first, and priorities count only within one. The first run was void for that.
