Record

# The baseline

The tag `baseline` is commit `7e1254d`: the first Mayfly that a pipeline could use, before any speed
work. It woke all 14 holders of a stripe, asked each for everything, kept the first ten answers, and
copied them into order before sending.

At that commit `go test ./test -run MainJob` passed: the AWS CLI copied 10 MB, 200 MB and 2 GB in and
out, from instances and not from the bucket, again after every instance was killed, and again after a
restart. The busier gateway peaked at 401 MB.

`make bench BENCH='--against none --duration 45s --warmup 5s'`, three runs on an idle 32-core virtual
machine, with the bucket on its disk. Waits are in ms.

| | samples | p50 | p99 of each run | direct p99 |
| --- | --- | --- | --- | --- |
| read 10 MB, 1 stream | 338 | 38 | 111, 119, 125 | 194 |
| read 10 MB, 10 ranges | 337 | 37 | 128, 139, 114 | 98 |
| read 100 MB, 1 stream | 124 | 96 | 210, 216, 186 | 1,189 |
| read 100 MB, 10 ranges | 124 | 59 | 163, 181, 172 | 199 |
| read 2 GB, 1 stream (maximum) | 4 | 1,230 | 1,484, 1,347, 1,418 | 22,262 |
| read 2 GB, 10 ranges (maximum) | 3 | 783 | 905, 883, 846 | 2,305 |
| write 10 MB | 162 | 205 | 749, 304, 1,280 | |
| billed GB-seconds per GB | | | 31.7, 31.2, 32.0 | |

The direct column is from a separate run ([object-server.md](../object-server.md)). These runs are too short for
a true p99. They were enough to show the problem: the median was near the platform's floor, and the
tail was three times the median. Read in ten ranges, a small object was slower than from the bucket.
[read-path.md](../read-path.md) follows that tail.

The log's format changed after this tag without a new number, so a cluster's folder cannot be carried
from it to a later commit.
