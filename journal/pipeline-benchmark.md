Stands

# A benchmark that is as hard as real pipelines

**Problem.** The first round's store beat the bare bucket by 2 to 13 times on `bench peak`. On workloads that others wrote, it
gained little in ten ranges, and was sometimes slower than with no instances at all. So the benchmark was too kind. It was smooth,
because its reads arrived one by one. It wrote in single PUTs, and it wrote 10 GB before it began to measure, so the fleet was
always wide. And the lab did not hold a function to its 10 calls a second.

`mayfly bench` now plays pipelines by default. [docs/testing/benchmarks.md](../docs/testing/benchmarks.md#pipelines) describes the traffic.
This entry is about the choices, and ends with the first round's figures in full.

## Choices

**Pipelines start on schedule, but their stages wait for each other.** A wholly open loop cannot express "read what was just
written", because the write may not have ended. A wholly closed one lets a slow store slow its own load. So starts are drawn in
advance, and within a pipeline each read is timed from the moment at which its stage became ready.

**A pipeline's time leaves out its lags.** A lag is drawn from the seed, is the same for every store, and can be a minute long. With
the lags in, every ratio would be near 1.

**Every row has a cluster of its own, for every target.** Mixing the rows would be quicker, but then no bill or share from memory
could be given for a row, and only the first would meet an empty fleet. Nothing is left out as a warm-up.

**Sizes are random, but evenly spread.** A run of 30 s has a few dozen large files, and on the bare bucket a read's time is mostly its
size. With independent draws, the p99 would say more about the seed than about the store. So the first files' sizes, and the share of
pipelines that write as htslib does, step around their ranges by the golden ratio from a random start. The first draft drew the way of
writing freely. In its first run three of five pipelines used htslib, and the median pipeline took 4.2 s on the bucket; it takes 2.0.

**Deaths are rounded at random.** The older scenarios round a share of the fleet up. Of a young fleet of 14, that would kill 7 %
each time instead of 2.

**Old builds are measured by today's client.** `--bin` starts another build's `mayfly up`, and the benchmark uses only
`cluster.json`, the lab API and the metrics.

**The real `samtools` has a scenario of its own.** Its BAM is not compressed, because on one core zlib would take longer than either store.

**The limit on one flow is the kernel's pacing.** EC2 gives one flow 5 Gbit/s. A relay could impose that, but would copy every byte
again on the machine under test. Traffic control on the loopback device needs privilege, and would slow every other program. So
`--flow-gbit` sets `SO_MAX_PACING_RATE` on the gateways' and agents' sockets, which the lab borrows as it does for cuts. One stream of
200 MB from a gateway's cache took 342 ms, against 58 without the limit and 320 by arithmetic.

## What it showed of the first round's store

These are the gains in p99 over the bare bucket, for 10 to 64 MB, beside those on the workloads that others had written:

| row | here | others' workloads |
| --- | --- | --- |
| scatter and gather, one stream | 1.4 | 5.0 |
| scatter and gather, ten ranges | 0.55 | 1.1 |
| one shared file, one stream | 5.1 | 2.1 |
| one shared file, ten ranges | 0.95 | 0.5 |
| the AWS CLI | 3.6 | 2.1 |

The complaint reproduces. In the four rows with bursts, the median read of 10 to 64 MB took 109 to 119 ms, although 99 % of the bytes
came from memory, and 111 to 133 ms with no instances. Uploads in parts took 1.3 to 1.8 times as long as on the bucket, so a
scatter-gather pipeline in ten ranges took a third longer than it did there.

The rows do not match the others' one by one. Our scatter is harder, with up to 20 readers at one instant and gathers of up to 20
files, and our shared file and CLI rows are easier. We did not tune the traffic to match, because we had seen the results by then. A
gain here should be compared with this table's first column, and not with the second.

## What it does not show

- A run of 30 s has 300 to 500 small reads in a row, and they come in about 50 bursts. Its p99 is close to its worst burst.
- No lag is longer than the run, so lags of a minute need `--duration 2m`.
- Tasks do no computing between reading and writing, and nothing is deleted until the run ends.
- All tasks share one client process, whose connections stay open. A real task pays for a new connection, and perhaps a handshake.

## The first round's store on it

This is the product of `e720583`, on a lab that holds each function to 10 calls a second (together they are `bf55c58`). It is one
run on an idle 32-core machine, of `mayfly bench --bin OLD/bin --duration 18s --scratch /dev/shm` at `5198cab`. No operation failed.

| reads | n | Mayfly | bare bucket | gain in p99 | no instances |
| --- | --- | --- | --- | --- | --- |
| `scatter.x1`, 10 to 64 MB | 283 | 119 / 552 | 287 / 754 | 1.36 | 120 / 313 |
| `scatter.x1`, 64 to 512 MB | 61 | 218 / 900 | 1,529 / 5,442 | 6.05 | 163 / 564 |
| `scatter.x10`, 10 to 64 MB | 283 | 116 / 352 | 106 / 193 | 0.55 | 133 / 289 |
| `scatter.x10`, 64 to 512 MB | 61 | 170 / 432 | 237 / 618 | 1.43 | 125 / 427 |
| `shared.x1`, 10 to 64 MB | 302 | 109 / 152 | 385 / 776 | 5.10 | 113 / 173 |
| `shared.x1`, 64 to 512 MB | 43 | 228 / 540 | 1,624 / 3,564 | 6.60 | 191 / 389 |
| `shared.x10`, 10 to 64 MB | 302 | 109 / 182 | 118 / 173 | 0.95 | 111 / 198 |
| `shared.x10`, 64 to 512 MB | 43 | 162 / 334 | 242 / 433 | 1.30 | 139 / 417 |
| `cli`, 10 to 64 MB | 235 | 43 / 71 | 216 / 253 | 3.58 | 103 / 130 |
| `cli`, 64 to 512 MB | 44 | 101 / 265 | 402 / 979 | 3.70 | 226 / 591 |

| writes, in `scatter.x10` | n | Mayfly | bare bucket | no instances |
| --- | --- | --- | --- | --- |
| the CLI's parts, 10 to 64 MB | 138 | 399 / 673 | 269 / 329 | 384 / 472 |
| the CLI's parts, 64 to 512 MB | 18 | 632 / 1,739 | 431 / 1,027 | 638 / 1,560 |
| htslib's parts, 10 to 64 MB | 53 | 956 / 2,321 | 562 / 1,381 | 914 / 2,334 |

| row | median pipeline: Mayfly, bucket | from memory (floor), % | GB-s | calls | PUTs | GETs | CPU s: gateways, instances |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `scatter.x1` | 2,941, 4,747 | 99 (87) | 46.5 | 554 | 121 | 41 | 4.2, 4.1 |
| `scatter.x10` | 2,610, 1,961 | 100 (90) | 38.7 | 615 | 119 | 33 | 4.3, 2.7 |
| `shared.x1` | 538, 817 | 100 (99) | 14.0 | 242 | 39 | 6 | 2.2, 1.0 |
| `shared.x10` | 579, 468 | 100 (98) | 16.1 | 261 | 39 | 7 | 2.5, 1.2 |
| `cli` | 429, 514 | 100 (91) | 26.8 | 863 | 102 | 24 | 3.6, 2.4 |

The machine's host kept its cores waiting during the two scatter rows, for 34 and 11 core-seconds, so their tails may be too long.
`mayfly bench samtools`, in one run on a shared machine, wrote the BAM in 6.7 s against the bucket's 4.8 and read it in 0.4 s against 2.4.
