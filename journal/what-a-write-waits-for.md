Replaced by [staged-writes](staged-writes.md)

# What a write waits for

## The problem

Once [a part waited for the bucket only once](parts-beside-their-commit.md), a part was quicker than on the bare bucket. A whole upload
by the AWS CLI was still 5 to 10 % slower. These are the medians of each step for an upload of 40 MiB, in ms:

| step | Mayfly | bare bucket | why |
| --- | --- | --- | --- |
| CreateMultipartUpload | 72 | 55 | One trip to the bucket, and also the gap between log entries, the wait for earlier entries, and etcd. |
| a part of 8 MiB | 140 | 150 | 13 to receive it, at the speed of MD5. Then 110 for the slower of its two segments, which holds three of its five columns. |
| Complete | 81 | 55 | As Create, and it came just after the last part's confirmation had taken an entry. |

Three suspects were cleared. In the pipeline benchmark, the waits for memory and for a turn at the bucket were 0 at the 90th percentile, and
the turn was 28 ms at worst at the 99th. The wait for instances was 0 at the 90th. A part is one stripe, so it never waits for the cores.

Commit `403b404` has every variant below behind a switch, the timers, and the client, `lab/cmd/uploads`. That client sends about 350 MB/s,
tries the variants in turn, and gets some 19 uploads of each size for each. Differences under 10 ms in a whole upload are noise.

## How many segments

A connection to the bucket carries 90 MB/s, so more segments send a part sooner. But each is a request to pay for, and the part waits for the
slowest. These are medians in ms, of two runs on an idle machine, one with the bucket on disk and one in memory. They were taken before the
confirmation was made to wait, and with no wait for instances.

| segments of a part | PUTs per GB: 8 MiB parts, 5 MiB parts | CLI, 16 MiB | CLI, 100 MB | one part of 5 MiB | segments' fees an hour at 6 GB/s |
| --- | --- | --- | --- | --- | --- |
| the bare bucket | 119, 191 | 274, 269 | 404, 384 | 117, 113 | $13 |
| 1 | 119, 191 | 323, 332 | 479, 468 | 125, 128 | $13 |
| **2** | 238, 381 | 290, 287 | 410, 411 | 113, 106 | $26 |
| 2 of equal size, from six columns | 238, 381 | 292, 282 | 407, 390 | 111, 107 | $26 |
| 3 | 358, 572 | 269, 278 | 391, 369 | 104, 102 | $39 |
| 5 | 596, 954 | 259, 263 | 376, 382 | 100, 97 | $64 |

The PUTs and fees are arithmetic. Five segments would beat the bucket by themselves, but would add $38 an hour to a bill that is already
above its target of $110. One segment loses to the bucket by a fifth. **Two stay.** Six columns gain little, and would wake a seventh more instances.

## What was changed

Each row is one short run on a shared machine, of two sets of uploads, and adds to the row above. The bare bucket took about 272, 280 and 575.

| | Complete | CLI, 16 MiB | CLI, 40 MiB | htslib, 21 MB | bucket PUTs in the run |
| --- | --- | --- | --- | --- | --- |
| one catalog read for each part, and not two | 76, 73 | 275, 274 | 287, 285 | 551, 564 | 2,567 |
| a body is received ahead of its hashes | 76, 76 | 275, 271 | 288, 282 | 567, 574 | 2,544 |
| a confirmation waits for the next entry | 67, 71 | 262, 258 | 265, 281 | 529, 539 | 2,424 |
| *rejected:* each entry is sent twice at once | 55, 58 | 249, 246 | 253, 256 | 529, 533 | 3,113 |
| *rejected:* the same, with entries 20 ms apart | 62, 55 | 256, 239 | 260, 247 | 524, 527 | 2,886 |

- **Receiving ahead of the hashes.** MD5 set the pace of receiving, because a body could be only 1 MiB ahead of it. It may now be 8 MiB ahead, out of 64 MiB
  that all bodies share, so MD5 runs while the segments upload. The whole uploads above do not show it, but the parts do: 131 became 125 ms, and 107 became 102.
  In the bursts of the pipeline benchmark, receiving fell from 13 to 8 ms at the median, and from 29 to 22 at the 90th percentile. A sender that is slower than MD5, which
  is about one flow of 5 Gbit/s, gains nothing.
- **The confirmation waits** up to 100 ms for another command. Complete then shares its entry, and does not queue behind it. That also saves log entries.

## What was rejected

- **Sending each log entry twice** takes the shorter of two waits, and was the quickest. But at light load it doubles the log's fees, which are $25 a day. Its gain
  also rests on a detail of the stand-in, where the request that will be answered first always lands first. In the simulation, where that is left to chance, a commit gained
  only 1 to 3 ms, and S3 may answer such a race with 409. In the pipeline benchmark the CLI's median was 328 and 294 ms with it, and 316 and 312 without.
- **Waiting for instances once, beside the last commit**, and not in every part. I expected this to matter on an empty fleet. It only moved the wait: the CLI's p99 was 437, 457
  and 459 ms with it, and 457, 463 and 477 without. Not waiting at all gave 428, but then an object's first reader may find it only in the bucket.
- **A wider window in admission.** No write was waiting for it.
- **Starting a segment while its bytes still arrive** was not built. A segment is whole columns, and every column ends with the body's last row. So only the first of
  its three columns could leave early, which saves 18 ms at most, and a slow sender would hold a connection to the bucket.
- **A plain PUT** still stores its segments and then commits, in about 195 ms for 10 MB against the bucket's 166. Announcing it would make every reader check for segments.

## Where that leaves the goal

The goal is a median no longer than the bare bucket's, and a p99 at most 1.25 times as long. **It is met at the median for uploads that come a few at a time, as in the table above,
and missed in bursts.** These are short runs on a shared, busy machine, of `mayfly bench --rows scatter.x10 --duration 14s --scratch /dev/shm`. Each cell is a
median and a p99, in ms. The three runs of Mayfly are of `403b404`'s code before it was rebased, and two of them waited for instances only once.

| | uploads | bare bucket, one run | Mayfly, three runs | ratios |
| --- | --- | --- | --- | --- |
| CLI, 10 to 64 MB | 110 | 270/312 | 302/477, 312/457, 316/459 | 1.12 to 1.17, and 1.5 |
| CLI, 64 to 512 MB | 14 | 430/1,076 | 445/1,231, 450/1,137, 432/1,327 | 1.00 to 1.05, and 1.06 to 1.23 |
| htslib, 10 to 64 MB | 36 | 585/1,160 | 644/1,082, 623/1,155, 642/1,244 | 1.06 to 1.10, and 0.93 to 1.07 |
| the whole pipeline | 11 | 2,001/4,062 | 1,881/3,816, 1,806/3,823, 1,906/3,872 | 0.90 to 0.95 at the median; the goal is 0.8 |

`e720583` took 1.5 times the bucket's median for the CLI, and 1.7 times for htslib ([benchmarks.md](../docs/testing/benchmarks.md)). The runs made about 365 bucket PUTs for each
GB written, the log's included. In a burst, receiving a part takes 30 ms at the 90th percentile and 70 to 90 at the 99th, probably for want of processors. The slowest uploads
also wait about 100 ms for instances. [The performance](runs/second-round-results.md) has later runs, which were worse.

## The one-second stalls

In one run of `bench peak` in three, writes stalled for about a second. Doubling the writes brought the stalls out in both of two runs of 45 s, with timers
in the gateway and the stand-in, and the kernel's counters beside them.

| `bench peak --write-rate 480MB` | slowest 10 MB write | slowest `fsync` in the stand-in | what the disk took | SYN retransmits, TCP timeouts |
| --- | --- | --- | --- | --- |
| on disk, seed 2 | 2,724 ms | 905 ms | 1,600 MB/s at best, about 430 in the stall | 0, 0 |
| on disk, seed 4 | 7,439 ms | 1,423 ms | 1,800 MB/s at best, about 250 in the stall | 0, 0 |
| in memory, seed 2 | 241 ms | none over 250 ms | | 0, 0 |

**The cause is the lab machine's virtual disk.** About 20 s into each run it slowed to less than the writers offered, with up to 97 requests queued in the device. The
stand-in's `fsync` and its index waited behind those, and so did every segment and log entry. Admission then took the bucket for slow, as it should, which made the
longest waits. No timer of the gateway's is involved. The bare bucket escapes because one connection is held to 90 MB/s, where Mayfly takes a large object at 570.

I guessed that the stand-in's truncation of deleted files was to blame, since the disk is mounted with `discard`. A test of 700 MB/s for 42 s, on another
such machine, had no stall with truncation or without. Why the disk slows down lies below the virtual machine, and is not known.

There is nothing to mend in the store, and the stand-in must keep its `fsync`. It now counts the writes that its own machine made late, and the benchmark prints
that as `bucket_overruns`. Time writes with `--scratch /dev/shm`, or on a disk that keeps up.
