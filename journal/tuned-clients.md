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
