Stands

# Timing whole pipelines against a tuned client

**Problem.** Reads had become quick, and writes gave the gain back. The benchmarks could not show by how much. `mayfly bench writes` timed single operations, and
`mayfly bench pipelines` had open loops whose files were all 10 MB or more and whose readers were made up ("ten ranges"). Neither knew s5cmd or AWS's Common Runtime, and no row had a floor.

## What the real clients send

s5cmd 2.3 and the AWS CLI 2.36 with `preferred_transfer_client = crt` moved files of 40 to 700 MB to and from a mock that logged each request.

| client | writes | reads |
| --- | --- | --- |
| s5cmd | one PUT up to 50 MiB, else parts of 50 MiB, five at a time | a HEAD, then **the whole first range** of 50 MiB, then five at a time |
| the Common Runtime in the CLI | parts of 8 MiB | two HEADs, then ranges of 24 MiB, all at once |
| the Common Runtime as a library, which is modelled | one PUT up to 8 MiB, else parts of 8 MiB | the first range of 8 MiB, which tells it the size, then the rest |
| all ranges at once | as the library | every range of 8 MiB at once, with no HEAD |

The library's row was not recorded. Its part size and its number of connections, one for each 0.4 Gbit/s and so 63 on a pipeline's machine, are from its source, and its first range is from memory.
It was chosen over the CLI's variant because it is the harder rival: by arithmetic it reads 25 MB from the bucket in 313 ms, and the CLI's variant in 445.
No model hashes its bodies, as the real clients do. That would add the same processor time to both stores, and bring every ratio nearer to 1.

## Choices

**The new rows are rows of `writes`.** That benchmark already had goals, fees and the bare bucket beside each row, and `pipeline.Player` already played stages. So a whole workflow is one more kind of operation.
The older `pipelines` stays, since it alone has lags, an empty fleet and deaths.

**The loop is closed, but the list is fixed.** Two clients take pipelines from one list, which the seed draws. A loop that ran for a fixed time would give the quicker store other pipelines than the slower one, and with under ten of them the medians would not compare.

**nf-core's sizes give two rows.** In its published runs 88 % of the files are under 1 MB, and only 3 % have 10 MB or more, because most of those runs are on test data. The main job is files of 10 MB and more.
So the three rows with goals give each data file 10 to 256 MB and seven small companions. That keeps the 88 %, but puts 98 % of the bytes in large files, where nf-core has 78 %. `whole.tests` draws every file from the published sizes, and has no goal.

**The floor is a lower bound for any design.** A row within a tenth of its floor counts as met, so a generous floor would be a kinder goal. It could wait for the slowest of a write's three requests, as today's design must, which would put a small PUT's floor at 1.27.
That is a property of one design, so the floor now counts one median trip. It does assume segments of 4 MiB, because smaller ones would break the goal for the fees.

**The fees at the peak are scaled from the CLI's two rows**, by the bytes, with the log at its budget. They leave out reads and recovery, which `make peak` counts.

**A cluster is replaced after 2 GB.** All rows on one cluster would need over 10 GB of scratch space, and deleting after each row would run the collector beside the next.

## The profile `bursts`

The measurement says that half of the 300 MiB comes back after a rest, but not which half is spent first. The lab takes the unkinder reading: one credit, which starts at 300 MiB and is refilled only up to 150.
The limit for a VPC counts both directions together, for the same reason. An older build's instances have no such card, so `--product` with b4d63ebe runs as under `aws`.

## Release b4d63ebe

These are three seeds, through agents, in real time, on 32 cores that did nothing else, with up to 0.6 % withheld. No operation failed.

    bin/mayfly bench writes --product OLD/bin --ways agents --scratch /dev/shm --duration 2s --seed N --rows put,cli,htslib,handoff.x1,whole,task

| row | n | the bucket, ms | floor | goal | median over the bucket's | p99 over the bucket's | $ a million: the bucket, Mayfly |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a PUT of 1 kB | 68 | 57 | 0.96 | 1.35 | 1.41, 1.61, 1.31 | 1.19, 1.16, 1.25 | 5, 15 |
| 12 kB | 68 | 54 | 1.02 | 1.4 | 3.03, 2.89, 3.05 | 2.44, 2.27, 2.37 | 5, 27 |
| 1 MB | 68 | 72 | 0.92 | 1.15 | 2.48, 2.34, 2.35 | 2.12, 2.06, 2.13 | 5, 27 |
| 10 MB | 20 | 163 | 0.62 | 0.7 | 1.36, 1.32, 1.26 | 1.26, 1.22, 1.23 | 8, 53 |
| the CLI, 32 MB | 12 | 277 | 0.56 | 0.8 | 1.43, 1.42, 1.43 | 1.28, 1.30, 1.35 | 32, 120 |
| 430 MB and 1.2 GB | 2 | 981 | 0.68 | 0.9 | 1.14, 1.14, 1.05 | 1.08, 0.98, 1.03 | 522, 1,804 |
| htslib | 12 | 658 | 0.83 | 0.9 | 1.20, 1.26, 1.18 | 1.12, 1.21, 1.19 | 43, 195 |
| a hand-off to one stream | 18 | 708 | 0.23 | 0.45 | 0.60, 0.58, 0.58 | 0.74, 0.72, 0.74 | 29, 132 |
| whole pipelines by s5cmd | 6 | 2,462 | 0.15 | 0.35 | 0.44, 0.34, 0.42 | 0.36, 0.38, 0.42 | 343, 994 |
| by the Common Runtime | 6 | 1,626 | 0.31 | 0.6 | 0.85, 0.83, 0.75 | 0.93, 0.98, 0.88 | 532, 1,010 |
| by all ranges at once | 6 | 1,310 | 0.39 | 0.75 | 0.98, 0.99, 1.03 | 1.37, 1.09, 1.23 | 539, 957 |
| with the sizes of test data | 6 | 716 | 0.39 | | 1.20, 1.04, 0.95 | 1.17, 0.97, 1.16 | 368, 652 |
| 100 tasks a second | 200 | 1,799 | 0.37 | 0.6 | 0.82, 0.80, 0.80 | 0.78, 0.77, 0.75 | 73, 29 |
| 200 a second | 400 | 1,798 | 0.37 | 0.6 | 0.85, 0.84, 0.84 | 0.82, 0.81, 0.80 | 73, 23 |

The peak's uploads would cost $32 an hour in requests, and $16 on the bare bucket. At these low rates most of a row's fees are the log's, which a busy store shares between many writes.

The goals were set beside other measurements of this release, which had 0.45, 1.0 and 1.15 for the three whole pipelines, 0.7 for the hand-off, and 1.1 for a task. **So these rows are about a seventh kinder, and the task's a quarter.**
The traffic was not tuned to match. Compare a gain with this table, and not with those figures. The bucket's median of 68 small PUTs moves by a tenth between seeds, so give those rows a longer `--duration`.

On four shared cores, with a quarter withheld, the same rows took two to six times the bucket's time. That measures the machine: Mayfly needs several core-seconds for each GB, and the stand-in bucket almost none.
