Record

# Overwrites, a hot key, and the members' processor time

b4d63ebe and the build with [promised Creates](../create-without-a-trip.md) ran three times each, in turn, on 32 cores. The benchmark had [two more rows](../trials/bench-overwrites.patch).
The command is `mayfly bench writes --ways agents --rows put.12kB,overwrite,hot,cli.32MB,task --task-rate 200 --duration 2s`. No request failed.

The ratios are medians over the bare bucket's. In the last run of the new build, 11 % of the cores were withheld. In the others at most 0.1 % were.

| | b4d63ebe | the new build |
| --- | --- | --- |
| a PUT of 12 kB to a new key | 2.79, 2.71, 3.05 | 1.43, 1.44, 1.43 |
| over a version | 2.88, 2.72, 2.77 | 2.90, 2.74, 2.79 |
| 100 a second to one key | 5.49, 5.22, 6.16 | 5.39, 5.59, 6.71 |
| the p99 of those | 14.6, 14.5, 14.6 | 13.8, 14.1, 14.6 |
| 32 MB by the CLI | 1.58, 1.46, 1.51 | 0.86, 0.85, 1.07 |
| a task, at 200 a second | 0.83, 0.81, 0.83 | 0.69, 0.66, 2.56 |
| the leader's cores, in the members' busiest second | 3.1, 2.8, 3.3 | 2.6, 2.8, 1.5 |
| a follower's | 0.6, 0.6, 0.6 | 0.7, 0.7, 0.5 |

The tasks of the last run took almost four times as long as in the others. The cause was not traced beyond the withheld cores.

## The members' processor time is not halved

The goal is two cores for the leader at 200 tasks a second. Its profile at 25 tasks a second is flat:

| share | what |
| --- | --- |
| 18 % | raft's messages and loops |
| 18 % | gRPC, with the gateways' lookups |
| 15 % | Go's scheduler |
| about 13 % | requests to the bucket, for entries and the search for gaps |
| 7 % | growing stacks |
| 7 % | the judge, with its reads |
| 2 % | collecting garbage |

I tried 256 standing workers for gRPC, and the judge's small reads without a goroutine. Growing stacks fell to 4.8 %, but the leader's total stayed at 14.3 s, so neither was kept.
Halving it would take fewer messages for each write, as by sending a gateway's commands and resolutions together.
