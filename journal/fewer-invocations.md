Stands

# A day inside Lambda's rate limit

## The problem

A quota of 5,000 allows 50,000 invocations a second. The AWS CLI and boto3 write in parts of 8 MiB. Each part is a stripe
that woke its own 14 holders, and [the simulated day](runs/simulated-day.md) needed 66,000.

It was worse than that. The model left out invocations that are refused because another gateway has the instance awake,
and the stand-in counts those against the limit. With them the morning's peak took **140,000** in parts, and 74,000 in PUTs.

## What was changed

The busiest second of the first 11 hours, **simulated**. Each row adds to the one above. The first three are `d06e260`, with its
`TRIAL_RETRY` and `TRIAL_LISTEN`. The last two columns have no narrow parts.

| | in parts | in parts, all of them 10+4 | in PUTs |
| --- | --- | --- | --- |
| parts after the first are 5+2 | 67,500 | 139,600 | 74,400 |
| after a refusal, wait 16 ms and not 4 | 61,000 | | |
| listen for 1 ms before invoking, except for an object's first stripe | 57,500 | 97,300 | 59,200 |
| recovery leaves a peak's calls to users (whole days) | **44,800** | 73,600 | **42,300** |

- **Narrow parts.** An object of many parts is spread widely anyway. 5+2 takes the same memory as 10+4, half the calls, and
  five GETs for a miss. Each blob records its shape, so nothing stored changes. A record grows by 4 bytes, and ten
  million still take 3.76 GB. A small last part keeps four parity columns.
- **Refusals.** Most mean that another's invocation is on its way, and that takes 13 ms. An instance that is awake already
  answers the hold at once. Listening for first stripes too, and waiting 32 ms, saved 2,700 more, but would delay every read.
- **Recovery** took up to 27,600 a second in a storm. Beyond the bucket's budget it restores from parity, which wakes a whole
  stripe for one chunk. A shard now does that only below three quarters of its share of the limit. Stopping at half gave the
  same busiest second, and 26 degraded minutes at 50 % churn against 11.

## Which shape

**Simulated**, with `d06e260`'s `TRIAL_DATA` and `TRIAL_PARITY`, with no misses, and read as the CLI does:

    mayfly-lab simulate --steady --duration 5m --read-lag 10s --part-size 8MiB --range-size 8MiB

| later parts | calls per GB | 100 MB: p50, p99 | 2 GB: p50 | memory | unreadable if 400 of 5,000 go at once (calculated) |
| --- | --- | --- | --- | --- | --- |
| 10+4 | 1,840 | 53, 63 | 654 | 1.4 | 0.35 % |
| 7+3 | 1,420 | 56, 67 | 698 | 1.43 | 0.57 % |
| 5+3 | 1,210 | 58, 69 | 734 | 1.6 | 0.22 % |
| **5+2** | 1,110 | 63, 77 | 807 | 1.4 | 1.4 % |
| 5+2 from the fourth part on | 1,270 | 61, 76 | 803 | 1.4 | 1.4 % |
| 4+2 | 1,020 | 67, 81 | 855 | 1.5 | 0.85 % |

5+3 came close. But its whole day took 47,800 a second, which leaves no slack, and the pool held a tenth less, so stages
missed 2.8 % of their bytes and not 2.2. One real run of each shape, on a crowded machine, put their calls in the same order
and could not tell their waits apart.

Three ideas were not built.

- **Neighbouring parts on the same holders.** One wake serves several parts only if one gateway asks for them within 30 ms.
  A client that takes 300 MB/s does not, and nor does a writer.
- **Waking only k holders for read-ahead.** It saves 29 % at most, and nothing for ranges of 8 MiB, which have no read-ahead.
- **Reading a missed part as two segments.** Two GETs and not five, but each takes about 50 ms and not 19, and misses set the p99.

## What it costs

**Measured** on 20 cores of a shared machine, `97a4f60` and the three changes in turn, three runs each. Waits are in ms, as
median / p99 of all three runs together.

    bin/mayfly bench peak-parts --against none --duration 90s

| | before | after |
| --- | --- | --- |
| calls per GB that ran | 1,264 to 1,327 | 882 to 936 |
| calls per GB that were refused | 232 to 256 | 77 to 80 |
| GB-s per GB | 26.5 to 28.6 | 24.1 to 25.2 |
| 10 MB: one stream; ten ranges; as the CLI (1,350 reads each) | 27/63; 28/68; 30/70 | 27/52; 28/55; 30/62 |
| 100 MB, the same (495 each) | 70/166; 45/97; 67/134 | **76**/160; **54**/100; **75**/140 |
| 2 GB, the same, median / slowest (14 or 15 each) | 934/1,312; 547/776; 929/1,053 | 962/1,221; **605/868**; **1,017/1,240** |

**It is not free.** An instance sends 75 MB/s, so half the holders take longer over a part. Larger objects lose 3 to 20 % at
the median. The p99s here are set by the processor, and differ less than one run from the next; with idle processors the model
has 100 MB lose 14 ms. At the simulated peak, p99 is a miss either way: 94, 159 and 1,551 ms against 94, 158 and 1,516. Against
that, an account that passes its limit by far [all but loses its memory tier](runs/failures-measured.md). So narrow is the default, and whoever
has quota to spare can set `--wide-parts 10000`.

Written in PUTs (`bench peak`, 50 s), refused calls fell from 123 to 136 per GB to 77 to 84. The waits of two pairs of runs
differed by 4 ms at most at the median, up to 100 MB; a third pair was swamped by other work.

## What is left

**A large PUT that is read in ranges through many gateways takes 96,500 a second.** Five ranges of 8 MiB meet in one stripe of
40 MiB, and five gateways invoke its holders at once. A balancer that keeps each client to one gateway brings that to 43,400.
Either way each range of a missed stripe makes its own ten GETs, 11,000 to 12,000 a second in all.

## Wrong guesses

- That 66,000 was the number to beat, and the shape the whole cure. Narrow parts alone gave 67,500.
- That refusals were "up to 40 % more". They were 88 % more, because each was tried again, once or twice, before the instance had woken.
- That recovery needed a budget only for the bucket.
