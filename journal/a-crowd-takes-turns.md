Stands

# A crowd's short downloads take turns in their agent

## The problem

"A crowd" of `make full-cores` had never passed. 1,000 clients ask one agent for 12 MB each, of 51 objects of 40 MiB, and stop at a random byte. A whole cluster shares three cores with them.
Others may stall for 3 s at most, and 900 of the crowd must have reached their stops within 12 s, which takes 6 GB. [An earlier entry](writes-wait-in-agents.md#a-crowd) called that out of reach.

At 5f9b1a43 others stalled for 8.9 s, and 141 clients reached their stops. A profile of all three cores was flat, and the access logs showed why: most of the work was wasted.

- Above 256 requests an agent asked for no plans, so twenty readers of one object each had their own stream.
- All 1,000 began at once. Gateways sent 965 of them to the bucket, where they clogged the room and came back. 495 other calls were cancelled or refused.
- A client that stopped had the rest of its body fetched at once, a stripe at a time.

The objects hold 2.1 GB, so with sharing two thirds of the bytes need only the last hop.

## The design

1. **Above 128 requests, a download of 1 to 32 MiB waits for [a turn](../internal/agent/crowdline/crowdline.go).** A range waits before its lookup, and any other after it.
   Readers of one object start together, and lengths that differ by a tenth take turns in rotation, as they do at a gateway.
2. **Such a download asks for a plan in a crowd too,** so it shares the table. The gateway decides by the length, which saves a long one a trip. An older gateway gives a plan for any length, which works, without read-ahead.
3. **A client that leaves a write waiting for 0.1 s loses its turn,** and in a crowd its blocks after 0.4 s more. The rest is fetched only once its socket has room again.
4. **The line binds only on full cores.** Its room is half of the table. That doubles in each tenth of a second in which a quarter of the cores were idle, in each round of turns of under 0.4 s, and while no download has ended for 2 s. So a slow bucket, slow clients or an outage do not queue in it.

## Figures

The checker's run with the test's flags (the run with 861 was the test), on three cores of a machine whose other cores were busy, with at most 1.2 % withheld. From the fourth row on, two runs went side by side. Each figure is one run.

| | the others' longest stall, s | clients that reached their stops |
| --- | --- | --- |
| 5f9b1a43 | 8.9 | 141 |
| rules 2 and 3, and a fixed room, after the lookup, above 256 requests | 2.3 | 1,000 |
| and ranges wait before their lookup, and rule 4 | 1.6; 2.9; 1.2 | 926; 1,000; 891 |
| the same with a room of 256 MiB | 1.7; 2.6 | 1,000; 1,000 |
| of 384 | 2.2 | 891 |
| of 512 | 1.5; 2.9 | 836; 1,000 |
| of 768 | 6.4 | 401 |
| 256 MiB, above 128 requests, and short downloads keep their read-ahead | 1.4; 1.2; 1.3; 1.8; 2.7; 2.0; 1.4 | 809; 971; 1,000; 861; 933; 516; 989 |
| above 48 requests | 1.2 | 1,000 |
| above 128, with 352 MiB | 1.0; 0.9 | 1,000; 1,000 |
| **256 MiB, where a reader who shares counts for an eighth, and not a quarter** | 0.9 | 1,000 |

A room beyond the table loses, because a download that finds no frames fetches alone. Most of the stalls that were left came from the first 256 requests, which had passed freely. A threshold of 48 was not taken, since a few tasks of ten ranges reach it.
The run with 516 was not traced.

**The test itself** then ran twelve times on a machine of its own, two at a time and beside two other cases, with at most 0.2 % withheld. The others' longest stall was 0.8 to 1.9 s, and no request failed.
Ten runs passed. In the machine's first two, only 801 and 642 clients reached their stops. The likely cause is that it had not touched its memory before, which is slow there: the clients' sockets alone take 2 GB.

**With spare cores nothing is slower.** Closed loops read whole objects from instances through one agent for 4 s, on twenty cores, with at most 1 % withheld. Every byte was compared. The objects hold 1.6 GB, so more readers share more. Each cell is one run.

| readers | 5f9b1a43: GB/s, and an object's median and p99 in ms | now |
| --- | --- | --- |
| 300 of 8 MiB | 8.7; 263, 821 | 8.8; 263, 553 |
| 200 of 24 MiB | 8.5; 572, 1,073 | 9.7; 494, 991 |
| 600 of 16 MiB | 4.2; 1,458, 5,252 | 11.5; 823, 1,480 |

## What it costs, and what is left

- On full cores the last of the crowd waits up to 12 s for its first byte, as it did before. So does a bystander whose download is within a tenth of the crowd's length.
- **A crowd of downloads of over 32 MiB, of ranges without an end, or of linked objects that can change, is served as before.** A turn for each block would stall every such download in mid-body, and was not built.
- Beside a crowd, a lone short download takes one more trip, and its blocks come one after another.
- The crowd's own work is now about 45 % of the three cores, and it fetches 2.4 GB. The rest is the checker's other clients and the members, which take 13 %. So the 900 clients are a matter of the machine's speed.
- The line learns of idle cores from `/proc/stat`. Under a container's quota they look idle, and it then holds nobody back for long.
