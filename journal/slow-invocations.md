Stands

# Slow invocations

**The problem.** With invocations that took 800 ms more, the median read of 10 MB took 650 to 820 ms. If they were refused outright it took 92.
A write of 2 MB took 740 to 850 ms in place of 290, and `status` found no problem.

**The cause.** A read waited five times the usual wake-up, up to a second, before it raced the bucket. That rule ended [a collapse under a crowd](read-path.md#collapse-under-a-crowd-ceaee86),
and takes every slow wake-up for the gateway's own overload. So the slower the platform was, the longer reads waited for it. Writes wait for their copies, so they kept feeding that average.

## The rule

The hub gives one verdict, `PlatformIsSlow` (`fleet/link/slow.go`). Reads, writes and `status` all follow it.

- An invocation's delay is its round trip less the time that the function ran. Cold starts, refusals and the wait for a busy function are not in it.
- It is slow if that is over 100 ms plus four times the quickest recent call on a socket. Calls meet the gateway's queues, but not the platform's.
- It is not held against the platform if the gateway's own timer was late during it.
- The platform is slow once all invocations have been for a second, on three functions or more. It is quick again once most are.

Meanwhile a read asks the bucket at once and still wakes its holders. So it outlasts an outage of the bucket, and is its own probe. A write does not wait for its copies, which go on.
In calm the change adds a timer to each invocation and a lock to each reply, and changes no decision.

| option | outcome |
| --- | --- |
| a fixed wait of 100 ms | not built: a read would take 190 ms, and it is the rule that collapsed |
| stop invoking, and probe | not built: what is in memory would fail with the bucket |
| compare with the bucket's measured latency | not built: a gateway that reads from memory has no recent samples |
| the rule without the timer | built first. It was right under 400 clients flat out. But a gateway that ran for a tenth of the time under 100 clients blamed the platform: in 50 ms it could finish a call, and never an invocation |
| **the rule with the timer** | no false verdict under either load, in two runs |

## Figures

Four cores of a shared 32-core machine. Two gateways with no cache, and 84 instances at most. Five reads of 10 MB and one write of 2 MB a second, so 20 to 30 reads in each row.
Old and new ran in turn, three times each, at a load average of 36 to 83. The new one had no timer yet. Times are medians in ms, and no request failed.

| | old | new |
| --- | --- | --- |
| read, calm | 26, 27, 25 | 27, 26, 26 |
| read, from 4.2 s after invocations turn slow | 819, 679, 649 | 90, 91, 92 |
| the longest of those | 833, 835, 845 | 96, 100, 102 |
| read, invocations refused | 94, 92, 92 | 92, 91, 93 |
| read, invocations slow and the bucket cut | 816, 819, 741 | 817, 818, 822 |
| read, from 2 s after the undoing, all from memory | 27, 28, 33 | 26, 26, 27 |
| write, calm | 295, 291, 296 | 284, 283, 306 |
| write, invocations slow | 738, 844, 845 | 291, 285, 287 |
| invocations for each read, calm, the writes' included | 21.2, 21.2, 21.0 | 21.5, 21.1, 21.2 |
| the same while 12 instances are killed in 2 s | 30.1, 32.0, 32.0 | 29.6, 28.5, 31.6 |
| bytes from the bucket in those two | 0 % | 0 % |

One more run with the timer (load 46): reads took 27 in calm, 92 with slow invocations and 92 with refused ones.
In calm and in the storm, 0.0 % and 0.0 % came from the bucket, with 20.7 and 29.8 invocations for each read.

`mayfly check --only scheduler-slow --up=--agents=3 --up=--gateways=3` passed in both of its runs: seed 606057183 without the timer (load up to 87), and 870284337 with it (55).

Overload, with clients, gateways and instances on the same four cores, for 8 s each:

| bytes from the bucket | old (load 91 to 96) | without the timer (90 to 94) | new (55 to 60) |
| --- | --- | --- | --- |
| 400 clients flat out on one gateway | 30 % | 29 % | 29 %, 28 % |
| 100 clients, and it runs for a tenth of the time | 43 % | 37 % | 38 %, 47 % |

## At the peak

Small reads in ten ranges had a p99 of 214 ms, against the bare bucket's 146. Much of that was the lab. A gateway has 32 GETs under way for each core, and in slow motion one core stands for several. Now that limit is multiplied too.
**Every earlier figure in slow motion that read much from the bucket had the narrow limit**, those of zones included.

    make peak PEAK='--fault slow-invocations --share 0.1 --gbit 12.5 --machines 10 --duration 4s --seed 301 --reads 0 --no-bucket --slowest 6'

| about 30 small reads in each way, on ten shared cores | median, ms | slowest: one stream, ten ranges, the CLI |
| --- | --- | --- |
| before | 142 to 146 | 183, 177, 178 |
| **with the limit multiplied** | 100 to 110 | 137, 158, 158 |
| and GETs wait in order of due time, not of arrival (dropped, as it showed no gain) | 103 to 104 | 154, 285, 147 |

**So the goal is still missed.** Those of 158 ms met a full host: the bucket took 79 ms, and sending 56. The one of 285 waited 278 for the bucket, for a reason that is not known.

## What is left

- The verdict needs all invocations to be slow. If only a half are, as when one zone's functions are slow, reads wait as they did. A share would catch that, but would have to be
  compared with a share of calls, or uneven overload would pass for a slow platform.
- The 100 ms stand for S3. Beside a much slower bucket, reads race it for nothing while invocations take over that, but they lose no time.
- The wait of five usual wake-ups remains for a gateway's own overload. Under the flood above 30 % of the bytes come from the bucket, before and after. The cause was not looked for.
- Each gateway judges by its own invocations, so an idle one learns only in its first two seconds of work.
