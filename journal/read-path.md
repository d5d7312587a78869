Stands

# The read path: following the tail

All runs are `mayfly bench peak --against none` on a 32-core virtual machine of their own, three of each, old
and new in turn. They last 20 to 45 s, so a "p99" here is one of the slowest few reads. Waits are in ms.

## The problem

At [the baseline](runs/baseline.md) a 10 MB read took 38 at the median and 111 to 125 at p99. The platform
explains about 42: the tenth of fourteen wake-ups, then a megabyte at 75 MB/s.

**The wrong guess was that the tail came from instances**: stragglers, and queues at their links. It came
from the processor. Gateways and instances together spent 8 CPU-seconds per GB, so one 2 GB read in ten
ranges, running at 4 GB/s, took the whole machine, and every small read that met it waited. The
benchmark's CSV showed it: the slow reads come in clusters, at the same moments in every run.

## Whom to ask (commit `99317f6` has all three; removed in `68a7eea`)

Measured two clusters at a time on 16 cores each, with only 10 MB and 100 MB objects. That made the
tails noisy, and only the medians and the bill tell the designs apart.

| design | 10 MB p50 | 10 MB p99 | 100 MB p50 | GB-s per GB |
| --- | --- | --- | --- | --- |
| ask all 14 for everything, cancel the losers | 53, 45, 42 | 142, 124, 98 | 173, 144, 147 | 39.8, 36.4, 34.1 |
| ask the 10 data columns; wake parity after 20 ms | 57, 49, 49 | 152, 107, 99 | 170, 142, 132 | 36.9, 33.3, 31.4 |
| **wake all 14; each idle holder takes the next piece that is short** | 49, 43, 40 | 140, 108, 103 | 159, 136, 132 | 40.6, 37.2, 35.1 |

Hedging late is the cheapest and 7 ms slower. Sharing out is 2 to 4 ms faster than asking all, and moves
1.05 bytes for each byte read where that moved 1.18. It also routes round an instance that is busy with
someone else, and needs no cancel message. It was expected to lower the bill and did not: a holder
that sends nothing is still awake.

## The second copy of each byte (`a1a9bf4`)

Cells were copied back into order before sending. Now the socket is given a list of them. Reads, writes
and refills also share one size of buffer, in a pool that keeps them between large reads; `sync.Pool`
dropped them, and fresh memory costs a page fault every 4 KiB. With the change above, this took the
10 MB p99 from 100–139 to 85–101, and the gateway from 3.7 to 3.3 CPU-seconds per GB.

## Fewer wake-ups, larger chunks, and a lane (`68a7eea`)

Three changes, measured together: 10 MB p99 77–84, 100 MB in ten ranges 107–129 (from 122–139).

- Replies are handled on the socket's own goroutine, which `SO_RCVLOWAT` wakes once a piece and not every
  64 KiB. This was expected to halve the gateway's processor time. It took off about 5 %. The profile
  afterwards is flat: kernel copies, MD5, the scheduler and the AWS SDK at about a tenth each.
- Large blobs get chunks of up to 4 MiB: see [stripe-shape-and-linger.md](stripe-shape-and-linger.md).
- Reads of over 128 MB queue in a lane while too many bytes are on their way. They queue before waking
  anyone, so the wait is not billed. This is a trade: 2 GB in ten ranges went from 530 to about 800.

| `--bulk-window` | 10 MB p99 | 100 MB, 1 stream | 2 GB, 1 stream | 2 GB, 10 ranges |
| --- | --- | --- | --- | --- |
| **160 MiB** | 76\*, 57, 58 | 148\*, 137, 128 | 1,280\*, 1,218, 1,141 | 824\*, 846, 790 |
| 100 MiB | 73\*, 53, 51 | 229\*, 123, 127 | 2,054\*, 1,646, 1,597 | 1,376\*, 1,258, 1,292 |

\* The first pair ran while the machine's host was short of processors.

The narrower lane gains 5 ms on small reads and loses 450 on large ones, which misses their goal.

## The lab's own share (`df040e8`)

Instances cost 3.5 to 4.2 CPU-seconds per GB, whatever the number of invocations. That was the stand-in's
network card: each 64 KiB turn slept on a Go timer and roused the runtime's monitor thread. On AWS the
pacing is outside the instance. The card now uses a timerfd, raw system calls and 128 KiB turns, at
the same 75 MB/s and 256 KiB burst, and instances cost 2.0 to 2.1.

**This is a gain of the lab, not of the store, and it is part of every comparison with the baseline.** By
itself it took the 10 MB p99 from 84, 78, 77 to 63, 62, 78, and 100 MB in ten ranges from 129, 107, 114 to 91,
87, 108.

## Whose window is it (`25981f5`)

100 MB in one stream still had a tail of 158 to 204 over a median of 81. Read-ahead memory was divided by
the number of streams, so ten ranges of someone else's small object cut this reader's window to a third.
Streams now share within their class (one stripe, one window, longer), and the tail is 115 to 148.

## Collapse under a crowd (`ceaee86`)

A storm run on a starved machine fell behind and never caught up: with 1,000 reads queued, a gateway served
0.01 GB/s. Each stream's share of memory had shrunk to a sliver, each sliver woke 14 instances (12,000 calls
a GB), every late piece also raced the bucket, and idle buffers held the heap at its limit. Now a crowd
waits in line for whole stripes, and the patience before racing the bucket follows the usual wake-up time.
Since then 1,500 clients flat out get 7.0 GB/s, 99 % from memory.

## Cold ranges

Ten ranges of a cold 10 MB object made a hundred requests, and took 2.5 times a direct read. They now
share one fetch of the stripe, which the refill needs anyway.

## When processors are short

All of the above was tuned on runs of under a minute. Two runs of 402 s at `dc7a36f` had the same medians and tails two to four
times as long (10 MB: 101 and 135; 2 GB in one stream: 3,452 and 5,179), while the machine's host was short of processors. On a quiet
host the same code gave 53 over 150 s. Held to 12 cores with `taskset`, it gave 187. So it was the processor, and the following
went after that. None of it changed the picture: the whole lab still takes 7 CPU-seconds per GB, two fifths of them in the gateway.

| tried | result | kept |
| --- | --- | --- |
| Reno for loopback listeners. The kernel's default here is BBR, which paces even there. | One stream went from 1.7 to 2.3 GB/s, and 100 MB from 89 to 78. The relay that we compare with got it too, and gained more. | yes: it helps a gateway on its client's machine, and nothing else |
| Invoke with the SDK's signer, without its middleware (`f2aa819`) | Half the processor time in the calling goroutine; about 4 % of a gateway | yes |
| Huge pages for buffers (`26b7411`) | No gain. While the heap grew, the gateway stalled: 100 MB p99 451, against 100 without, and 325 and 185 in two other runs. For instances' memory it added a tenth to their processor time. | no |
| Sending with `vmsplice` or `sendfile`, in a small program of its own | 2.1 to 2.8 GB/s for one stream, against 2.4 to 2.9 with `writev`. The copy only moves to the reader, who finds the bytes cold. | no |
| Chunks of 2 MiB for 100 MB | 28 % fewer calls and 7 % less processor, but 56 for 50 in ten ranges | no |
| `GOMAXPROCS=8` | A tenth off the gateway, and nothing off the wait | no |
| Leaving parity asleep while the client has enough to read (`f2086c8`) | For clients taking 300 MB/s, 6 % fewer calls and 2 % off the bill. Flat out, nothing; never waking it, 5 %. | no |
| Narrowing the lane when answers slow down (`TRIAL=hurry,adaptive` at `f2086c8`) | On 16 cores, 10 MB p99 57, 54, 52 against 58, 62, 53; in a noisier pair, 98 against 89. Its threshold was the lab's 4 ms, which a real network would pass all the time. | no |

Huge pages were the instructive one: they had won in the small program, and the damage showed only with the cache on, which the
main benchmark turns off.

## Two long reads at once (`ab61a27`)

The lane's width was tuned on runs too short for two 2 GB reads to meet. In a long run they do, and each then takes up to twice
as long, which decides the maximum. A width for each object (`f191e90`) missed half the cases, since both readers often want the
same new object. Now each long stream brings the part of a width that it is of its object, up to two widths in all. With 70 % of
the bytes in 2 GB objects, that took their median from 1,229 to 982 in one stream and from 767 to 681 in ten, and left the 10 MB p99 at
39 (one run of 40 s each).

## Writes

Writes on the machine's own disk stalled for a second or two in the runs at `dc7a36f`. The guess was that freeing gigabytes at once
blocked the stand-in's syncs. Pacing that changed nothing, and was dropped. At `060e666` one long run in three still had such a stall.

A multipart upload is slower than a direct one, because each part waits for the bucket twice: for its segments, then for its entry in
the log. Sending both at once was considered and not built. An entry could then name segments that never arrive, and displace an earlier
attempt at that part which had been acknowledged.
