# Whole pipelines against other stores, and what an upload still waits for

## The problem

At `45033b0` a whole pipeline finished later than on the bare bucket. Writes have since become much quicker, but nobody had timed whole pipelines again, or ever put MinIO and SeaweedFS beside them.
And an upload of 10 to 64 MB by the AWS CLI still takes 1.14 times the bucket's time, against a goal of 1.05.

## The method

[`compare.sh`](../lab/bench/compare/compare.sh) plays the five rows of `make bench` side by side, each at a quarter of its rate. One after another, five rows, six stores and three runs would take over an hour.
The price is that five clusters share the cores, which costs Mayfly more than it costs the bucket.

- `7e1254d` is older than `--product` supports, so it runs on its own stand-ins. Those do not limit a function's calls.
- SeaweedFS 4.18 held writes for 13 s after its start, and answered some with 500. It makes no further volumes in its first 15 s, so the script waits.
- **A mistake:** at first all rows had one seed. `scatter.x1` and `scatter.x10` then had every burst at the same instant, and so had the two `shared` rows.

## Figures

These are medians of a whole pipeline in ms, from single runs of 4 to 8 pipelines in a row, or 16 to 36 in `cli`. No operation failed.

| 32 cores, real time, **with that mistake** | `scatter.x1` | `scatter.x10` | `shared.x1` | `shared.x10` | `cli` |
| --- | --- | --- | --- | --- | --- |
| the bare bucket | 3,623 | 1,530 | 1,027 | 638 | 510 |
| `7e1254d` | 3,821 | 4,012 | 528 | 647 | 580 |
| `45033b0` | 3,855 | 3,494 | 860 | 774 | 767 |
| Mayfly, with 1.9 % withheld | 1,618 | **2,028** | 345 | 359 | 438 |
| SeaweedFS in RAM | 1,786 | 1,488 | 429 | 402 | 177 |
| MinIO in RAM | 480 | 333 | 199 | 183 | 49 |

| each row alone, at 400 MB/s, slowed four times on four cores | | | | | |
| --- | --- | --- | --- | --- | --- |
| the bare bucket | 4,596 | 1,708 | 886 | 447 | 518 |
| Mayfly | 1,331 | 1,452 | 331 | 337 | 315 |

A scatter in ten ranges has the least to gain. It writes three times in a row, which is about two thirds of its time on the bucket, and Mayfly must wait for the same bucket.

## What an upload waits for

The commit "Time each step of a write, with three variants behind a switch" has the timers. These are medians in ms, in the direct way, on four shared cores. One request to the bucket takes 57.

| | in all | of which |
| --- | --- | --- |
| Create | 77 | 68 for the slower of its entry's two copies and the guard's look; about 6 for the log's pace and earlier entries; 2 for the catalog and the client |
| Complete | 85 | the slower of its entry, 77, and its HEADs, 79; about 4 for three reads of the catalog and the resolution |

Nearly all of the 48 ms are thus the slowest of several requests, and a promise rests on each of those. Only sending each twice would shorten that, which [raises the fees](what-a-write-waits-for.md#what-was-rejected).
A Create that waits for no entry would be answered without the bucket, and a rebuild would lose its upload.

## Tried, and left out

The variants took turns every 0.7 s within one run, on 32 quiet cores. Each cell has the medians of receiving a part and of the whole part, over 45 to 200 parts.

| | htslib's, 5 MiB | of small uploads, 8 MiB | of large uploads |
| --- | --- | --- | --- |
| as it is | 6.8, 109 | 12.8, 135 | 12.0, 136 |
| hashing waits until the body has arrived | 7.1, 113 | 12.1, 137 | 12.0, 136 |
| a second goroutine deals rows into columns | 4.7, 111 | 11.7, 141 | 9.0, 132 |
| both | 4.4, 106 | 12.4, 140 | 8.8, 135 |

The second goroutine saves 2 to 3 ms of receiving, which does not show in the parts, and nothing for a sender that is slower than 5 Gbit/s. In that run small uploads and htslib's took 1.14 times the bucket's time, and large ones 0.96.

- **One look of the guard for an entry, not two.** A PUT of 1 kB took 77, 78, 78 and 78 ms, against 76, 77, 77 and 77, each over 680 PUTs. Its goal is 77, and the second look costs $0.07 an hour, so it stays.
- **Bypassing a home that has the pieces only from a backlog of 40 ms, not 2.** One slowed run of `scatter.x10` had fetched a quarter of its bytes from the bucket. That did not come again, and a pipeline took 1,334 ms with the change and 1,290 without.

These were not built:

- **Sending a segment while its part arrives** would hide the 7 to 13 ms of receiving. It needs the checksum in a trailer, through every wrapper of the bucket, and by arithmetic small uploads would still take 1.09.
- **Guessing that a linked key is absent** would save a small PUT its HEAD. But a wrong guess that is held up could then undo a direct delete, which today's condition prevents.

## Wrong guesses

- *An agent adds 7 ms to a PUT of 1 kB.* In those four runs it added 0 to 1. The 7 came from 170 PUTs on a disturbed host.
- *PUTs of 100 kB and 1 MB sometimes take a second trip.* With timers on every step, none of 527 did, and the p99s were 100 and 108 ms.
- *Admission holds up a scatter's burst.* Of 344 stripes none waited for memory, and under 3 % for a turn.
- *Page faults slow a new gateway's bursts.* They were 4.5 % of the gateways' time.
