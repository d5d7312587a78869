Stands, as amended by [small-calls-first](small-calls-first.md) and [write-path-cores](write-path-cores.md)

# What a written byte costs a gateway, and how small calls get past it

## The problem

A gateway spent about 3 core-seconds on each GB that it was sent. `perf` gave MD5 38 % of that, all copies in user space 6.5 %, and the
sends to the bucket and to instances 10 % each. And on a gateway whose cores were full, a lookup that takes 2 ms had a p99 of 100 to 270 ms.

All figures here are from virtual machines of 8 cores (AMD EPYC, with AVX-512), each running a whole cluster with 60 instances, no gateway cache,
and the bucket in memory. The variants ran in turn. A throwaway client sent unsigned bodies flat out, and read the gateway's processor time from `/proc`.
Its three loads were *one* (PUTs of 100 MiB, one at a time), *ten* and *forty* (that many parts of 8 MiB at a time).

## MD5: sixteen streams on one core

| core-s per GB, and MB/s of each stream | 1 stream | 3 | 8 | 16 |
| --- | --- | --- | --- | --- |
| `crypto/md5` | 1.28, 786 | 1.32, 756 | 1.33, 605 | 1.32, 364 |
| `github.com/minio/md5-simd` 1.1.2 | 2.05, 587 | 1.46, 258 | 0.75, 206 | 0.66, 146 |
| **`internal/s3api/md5lanes`** | 1.30, 778 | 0.92, 370 | 0.36, 359 | 0.18, 362 |

The library was the first choice, and lost. It copies every byte, and passes it to one goroutine 32 KiB at a time. A lone stream is slower
for that, and cannot be handed to `crypto/md5` instead, because the library does not give out a stream's state. Its vector code is not exported.
So the vector code here is our own. It only advances the saved state of an ordinary `crypto/md5` hash, which still hashes lone streams and the end of every body.

| in a gateway, core-s per GB | one | ten | forty | forty, MB/s |
| --- | --- | --- | --- | --- |
| before | 3.56, 3.50 | 3.23, 3.14 | 2.94, 3.09 | 1,081, 1,083 |
| with lanes | 3.53, 3.62 | 2.79, 3.17 | **1.84, 2.10** | 1,357, 1,217 |

A PUT alone took 312 and 308 ms before, and 323 and 296 after. A part among ten took 128 and 126 ms, and then 126 and 129.

**The gain comes only in a burst.** Ten parts at a time spend most of their lives waiting for the bucket, so three are seldom being hashed at once.
Holding a part back until it had company would save more, but its commit waits for its MD5, so that was not built. There are two more limits.
Three or more long PUTs at once each move at 370 MB/s at most, even if cores are idle. And without AVX-512, as on Graviton, nothing is gained.

## What lost

- **Writing segments to the bucket from their own buffers**, 1 MiB to a system call, and in batches of records over TLS. `net/http` copies 32 KiB at a time.
  With sender and receiver on one thread, plain HTTP rose from 2.1 to 3.3 GB/s, and TLS stayed at 0.9. With threads of their own, the two together took
  0.59 and 0.58 core-seconds for a GB before, and 0.60 and 0.54 after; over TLS 1.41 and 1.35, and then 1.41 and 1.29. In a gateway, *forty* cost
  1.90, 2.04 and 2.04 before, and 2.02, 1.87 and 2.03 after. It took 190 lines, and was removed. I had expected 5 %.
- **Removing the other two copies** was not built. All three together were 0.23 core-seconds for a GB, and the one that I did remove showed nothing.
  The row that is copied into columns is also what lets a stalled sender be evicted while its read is blocked.

## Small calls on full cores

*`turns.Background`, which this section describes, has since been [replaced](small-calls-first.md).*

The gateway was held to 2 cores, and sent 48 PUTs of 96 MiB at once, while a client sent one HEAD after another.

**My first plan was a bound on the goroutines that do bulk work.** It [serves for the scratch disk](slow-clients.md#on-eight-cores), whose writers block. It
cannot serve for work that only computes: Go already runs one such goroutine to a core, so nobody ever waits at the bound, and a turn cannot be held
while reading from a client. Nor is the length of the line the whole trouble. While every core has something to run, Go looks at the network only every 10 ms.

`turns.Background` uses just that. Before each step of about half a millisecond, bulk work waits for an event on a pipe, which Go notices only when it
next looks at the network. It replaces [the headroom rule](full-cores.md#what-was-built). These were the steps, one run each unless a range is given:

| | HEAD's p99, ms | longest stall, s | core-s per GB |
| --- | --- | --- | --- |
| with lanes, and the headroom rule | 74 to 184 | 2.3 to 3.6 | 2.5 to 2.8 |
| *rejected:* the same with `GOMAXPROCS` 4, and 32 | 55, 52 | 2.4, 3.6 | 2.3, 2.2 |
| receiving, parity and puts give way instead | 20 to 23 | **5.2 to 5.4** | **3.2** |
| hashing gives way too, and the two changes to admission below | 9.5 to 20 | 1.6 to 1.8 | 2.6 |
| so do long requests to the bucket | 7.4 to 14 | 1.4 to 1.8 | 2.6 to 2.7 |

For the last two rows the catalog and the client that sent HEADs had cores of their own. Before that, an idle gateway beside the full one had much the same p99.

- **Hashing must wait too.** While it did not, it kept up with two or three streams at a time, and filled a core. Now the fuller the cores, the more lanes are in use.
- **The stalls were admission's.** It finishes the oldest writes first, and lets a new one begin only when an older one has proved the bucket, so the last of a rush
  waited for all the others. Now a stripe that has waited a second goes first, while no upload takes that long. In the model the longest wait fell from 4.6 s to 2.3.
  Changing only the order made it 7.8 s; the stripe must also pass the older writes' claims. The worst share of a suddenly slow bucket was 0.83 before, and 0.78 in three runs after.
- **A full gateway blamed its senders.** With 35 stripes sharing two cores, each took half a second to arrive, and was then treated as a slow client's: moved to the disk,
  and sent to the back of the line. That gave stalls of 4.5 and 5.9 s. Now only the time spent waiting in a read from the client counts (`admission.SenderClock`).
- **One write alone does not give way.** When it did, a PUT on two cores took 450 ms instead of 350. Sparing only its hash still left it 6 % slower.

Reads do not give way, so a gateway that is full of readers still keeps lookups waiting.

## The result

81dfa0f against the same with all of the above, in turn. The host took up to 20 % of the processors in some runs, which were the slower ones.

| | before | after |
| --- | --- | --- |
| core-s per GB: one | 3.62, 3.81 | 3.50, 3.75 |
| ten | 3.17, 3.40 | 2.97, 3.23 |
| forty | 2.97, 3.16 | 2.18, 2.25 |
| the rush on two cores | 3.13, 2.96, 2.77 | 2.52, 2.42, 2.56 |
| HEAD's p99 in that rush, ms | 173, 139, 83 | 11.7, 7.7, 17.3 |
| and just before it, when idle | 4.2, 1.7, 1.8 | 10.4, 2.3, 2.9 |
| and during it, on an idle gateway beside it | 8.2, 3.1, 2.9 | 8.0, 6.0, 12.6 |
| longest stall in the rush, s | 3.5, 3.3, 2.4 | 1.4, 1.3, 1.4 |
| one PUT of 100 MiB, ms: 8 cores | 306, 324 | 295, 329 |
| 2 cores | 326, 292, 311 | 362, 305, 354 |

So a lookup's p99 was 1.1, 3.3 and **6.0** times its idle figure, where the goal is 5; in the last run the host took 20 %. On two cores the slow PUTs of 362 and 354 ms
met a host that took 12 and 8 %, and the others none to speak of. The one calm pair has a PUT 4 % slower, which these runs cannot tell from noise.

On the main job, reads are most of the bytes. These are the gateways' core-seconds for each GB in `mayfly bench pipelines --rows ROW --duration 14s --seed 101`, on a shared machine of
32 cores at load averages of 40 to 93:

| | before | after |
| --- | --- | --- |
| `scatter.x10` | 2.72, 2.69, 2.51 | 2.37, 2.23, 2.34 |
| its median upload of 10 to 64 MB by the CLI, ms | 685, 382, 430 | 734, **602**, 433 |
| `cli` | 2.63, 2.54, 2.68, 2.76 | 2.73, 2.68, 2.41, 2.47 |

**That is 7 to 17 % off the scatter, and nothing that can be told from noise off `cli`,** where whichever ran first was the cheaper. The goal of 35 % is not met by the write path. The machine was too busy to say whether uploads in a burst are slower.
