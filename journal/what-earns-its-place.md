Stands, as amended by [small-calls-first](small-calls-first.md)

# Which mechanisms of the read and commit paths earn their place

## The problem

The second round added many adaptive mechanisms, and most were measured once, on the case that they were built for, before the others existed.
So each was switched off again. The switches and the script, `lab/ablation.py`, are in `5948c6e`. They were then taken out.

## The method

A run at the peak takes a minute and a half, and its p99 varies by more than most mechanisms could give. So each of twelve runs had about half of the
mechanisms off, in a Plackett-Burman design: every mechanism is off in six runs and on in six, and any two are balanced against each other. Two more columns
switched nothing, and show the noise. One chose between the seeds 101 and 102. The design cannot see two mechanisms that stand in for each other.

    python3 lab/ablation.py peak 0 1    # at 84cfa27: a fifth of the peak, 5 gateways, through agents, 10 s, in slow motion (4 times)
    python3 lab/ablation.py real 0 1    # at 5948c6e: scatter.x10 and cli for 10 s, in real time, with --network-gbit=1000

Both ran on a 32-core machine that did nothing else. Its host withheld up to 14 % of the cores during the peak's runs, which is most of their noise.

## The table

Each cell is how much longer reads of 10 to 64 MB took with the mechanism off, in per cent, as p50 / p99.

| switched off | the peak | `scatter.x10` | `cli` | its own case | verdict |
| --- | --- | --- | --- | --- | --- |
| *the mean of all runs, in ms* | *53 / 142* | *89 / 291* | *46 / 74* | | |
| *nothing* | *+4 / +32* | *+3 / -1* | *+1 / +10* | | |
| *nothing, again* | *+12 / +59* | *0 / -15* | *-2 / -3* | | |
| the guess, with its watch | -1 / -8 | +5 / -6 | **+5 / +14** | The median of 10 MB rose from 27.7 and 27.6 ms to 31.9 and 29.8. | The guess stays, and **the watch is removed**. |
| the catalog's lookahead | -3 / -8 | 0 / -20 | -2 / -3 | A simulated commit takes up to 2 ms longer. | **removed** |
| extra copies of hot stripes | -3 / -14 | +4 / +5 | 0 / -3 | Region reads of one file became quicker, at a third of the cost. | **removed** |
| dealing chunks apart | -7 / -22 | +1 / -7 | +4 / +1 | It saves no time, but the simulated day's test failed without it. | stays |
| leaving tails to the bucket | not run | not run | not run | The simulated bill rose from $126.20 an hour to $134.77. | stays |
| heads that age slowly | not run | not run | not run | Simulated misses of 10 MB rose from 0.4 % to 1.4 %, which makes the p99 a miss. | stays |
| spare parity | +1 / +8 | -2 / -14 | 0 / +2 | The median of 10 MB rose from 27.7 and 27.6 ms to 30.8 and 30.5. | stays, narrowly |
| reading ahead across ranges | -2 / -20 | +3 / -8 | 0 / +3 | The CLI's cold read of 2 GB rose from 780 ms to 2,260. | stays |
| patience that follows the pings (`directory/lag.go`) | +5 / +12 | +14 / +3 | +2 / 0 | Nothing on a paced link, nor on full cores. Without it, an owner behind a queue of 150 ms is never used. | stays |
| the log's hedge | +3 / +34 | -6 / +7 | 0 / +4 | With 1 % of requests slow, a simulated commit's p99 rose from about 140 ms to about 300. | stays |

**At the peak no mechanism stands out from the noise**, and the noise is large: an effect of under a tenth at the median, or a half at p99, would not show.
Uploads' medians moved by 3 % at most, in every row. Tails and heads matter only in a full pool, which these short runs never reach.

## What was removed

**The watch of the catalog.** It told every gateway of every new version, so that even a first read had a guess. First reads are what the peak
and `scatter.x10` are made of, and there the guess shows nothing. The gain is in `cli`, whose HEAD tells the gateway the version anyway. The watch was not timed by itself on a quiet machine.
A client that sends no HEAD may lose the 2 to 4 ms on its first read.

**The lookahead** saved a commit one trip to the catalog. It was built when [the appender was a gateway with full cores](full-cores.md), and the appender is now the catalog's leader.
In the simulation (`waits_test.go`) the median commit goes from 64, 69 and 73 ms to 66, 69 and 73, at 5, 50 and 1,000 a second. It does help a sick catalog: with a lag of 40 ms the
median goes from 187 ms to 227, and a starved appender's longest stall from 2.7 s to 2.8. That was too little for a second copy of the catalog's state that had to be kept true.

**Extra copies** did nothing for 400 readers of one file, because gateways [share their fetches](sharing-between-gateways.md): the median was 1,889 and 1,584 ms with them, and 1,807 and 1,693 without.
The simulated day at a tenth of the size was the same to the last digit. For small reads they did harm, since they kept more instances awake. Three seeds each, at `6da0a26` with them and `7864773` without:

    mayfly bench regions --mix 10MB=1 --hot 10MB --read-rate 150MB --warmup 2s --duration 5s --up=--gateways=4 --against none

| 600 region reads a second, of one file | p50, ms | p99, ms | GB-seconds per GB |
| --- | --- | --- | --- |
| with extra copies (the first run's host was busy) | 7.5, 5.5, 5.3 | 27.0, 16.1, 15.0 | 406, 381, 393 |
| **without** | 5.4, 5.2, 5.3 | 10.4, 9.5, 9.4 | 137, 137, 137 |

One stripe is now served by its fourteen to eighteen holders alone. We have not found the rate at which they are too few.

## What stays, and why

**Tails.** `mayfly-lab simulate --part-size 8MiB --range-size 8MiB --sticky`, at full size. Without the rule the bill passes its limit of $126 an hour, so the simulated day's test keeps its lower limit for large objects.

| | dollars an hour; for the day | from memory | of reads of 2 GB | busiest second: calls; bucket reads |
| --- | --- | --- | --- | --- |
| **tails left to the bucket** | 126.20; 487 | 83.7 % | 57.6 % | 38,934; 15,090 |
| tails placed | 134.77; 504 | 93.0 % | 95.1 % | 45,506; 6,461 |

**Dealing** was removed and put back. With chunks placed at random, `TheDayIsServedFromAPoolThatFollowsTheLoad` served 73.6 % of large reads from memory, where it demands 75 and gets 80.3 with dealing.
One transcript needed 93 instances for what 84 had held, and eight stripes reached 65 of 100 instances and not all. At a tenth of full size the loss was smaller, 58.6 % to 57.4 %, with the same bill.

**Spare parity** buys 3 ms of a small read's median on a calm system, and nothing that shows under load. It costs $4 an hour in the simulated day at a tenth of the size ($126.76 against $122.79).
It is the next to go if the bill matters more.

**Patience that follows the pings** was built for [pings that queue on a full link](busy-links.md), which pacing now prevents. With two gateways whose links were 77 to 94 % full
(`mayfly-lab peak --share 0.12 --gateways 2 --gbit 12.5`, 5 s, a shared machine), 100.0 and 99.9 % came from memory with it, and 99.9 and 99.7 % without. Pings also wait for full cores, so
later two gateways were held to the same two cores, and read flat out (`mayfly bench lookups --up='--gateways=2 --min-instances=256 --max-instances=256 --instance-memory=128MiB'`, 5 s, a busy machine).
`from_memory_pct` was 93.4 and 97.3 with it, and 97.7 and 96.7 without.
So it was removed, in 544811b. `TestAnOwnerBehindABusyLinkIsWaitedFor` then failed, and it was put back: an owner whose answers all take 150 ms counted as silent for good, and its shard was read from the bucket.
Pacing prevents such a queue only while `--network-gbit` is true.

## The pace on loopback

A gateway paces object bytes to `--network-gbit`, but under `mayfly up` it has no link. Cells are p99s in ms, for the seeds 101, 102 and 103, in runs of 8 to 10 s at `5948c6e`.

| `--network-gbit` | **25** | 100 | 1000 |
| --- | --- | --- | --- |
| `scatter.x10`, 10 to 64 MB | 210, 172, 171 | 241, 305, 432 | 333, 226, 365 |
| 64 to 512 MB | 515, 374, 487 | 310, 335, 524 | 347, 329, 457 |
| `shared.x10`, 10 to 64 MB | 186, 135, 131 | 142, 88, 106 | 289, 104, 144 |
| 64 to 512 MB | 661, 311, 389 | 532, 242, 318 | 474, 215, 370 |
| `peak` without its 2 GB, in ten ranges: 10 MB | 45, 63, 59 | 50, 40, 79 | 38, 40, 52 |
| 100 MB | 90, 124, 104 | 70, 74, 116 | 59, 69, 74 |

No setting wins everywhere. Without a limit, large reads are quicker. But only 25 keeps the small reads of `scatter.x10` near the bare bucket's 139 to 212 ms, probably because the pace also
rations the processors. That row is the main job, so `mayfly up` keeps the default. `bench relay` and `bench nginx` measure throughput, and pass 1000.
*That choice has since been [reversed](small-calls-first.md#the-local-cluster).*

## Wrong guesses

- We expected the guess to show nothing. It is the only mechanism that stands out on a pipeline row.
- We expected small reads of a popular file to be the case in which extra copies help.
