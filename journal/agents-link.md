Stands

# Sharing the link of a pipeline's machine

## The problem

With relays, a fifth of the peak dropped 2,500 packets on their way to the pipelines' machines. Each connection may have about 700 kB on its way, the queue in front of a machine holds 6 MB, and one download has 12 to 24 connections.
Pacing the reads does not help while a socket is empty, since its whole window is then open. Also, small downloads were counted only up to half of the link, so large ones kept the other half.

## Options

| option | verdict |
| --- | --- |
| Smaller receive buffers | A socket must hold a whole frame, or the agent is woken for each packet. |
| One small window for all | A read of two blocks would crawl behind a gateway's queue: 190 kB in 1.5 ms is 130 MB/s. |
| Fewer blocks at once | The instances of later blocks would wake late. |
| Pace small downloads too | [It made their p99 longer](lost-packets.md). |
| **`TCP_WINDOW_CLAMP`, divided among the blocks that are on their way** | Chosen. It is set before each frame, and a small download's block gets four shares. |

Small downloads now count for up to nine tenths of the link.

## Measured

`make peak SLOW=16 PEAK='--share 0.04 --gateways 2 --machines 8 --reads 0 --old 0 --storm 0 --duration 8s --warmup 1s --seed 3'`, on five cores of a busy host. A run has 61 small reads and 21 medium ones, so only the drops and the medians mean much.

| all senders' windows | drops | small p50, ms | medium p50, in one stream and ten ranges |
| --- | --- | --- | --- |
| unbounded | 311, of which 130 at gateways | 38 to 41 | 92, 94 |
| 1.5 ms of the link | 12 and 0 | 35 to 40 | 108, 105 and 95, 115 |
| **2.5 ms**, in a later build that has the young generation | 1 | 21 and 24; 73 in ten ranges | 68, 88 |

1.5 ms cost medium reads a tenth, probably because part of a window waits at the gateway's own link. The last row's medians cannot be compared with the others. Its 73 came from short ends of blocks, which that build fetched from the bucket although they were young.
What small reads gain by their larger share was too little to see in so few.
