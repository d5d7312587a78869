Stands

# Hedging requests to the bucket

## The problem

A stripe that misses memory takes up to ten GETs, and a written stripe up to five PUTs. It waits for the slowest. In the
profile `rough`, 1 % of requests wait 200 to 1,000 ms more, so one missed stripe in ten is that late. A request that
hangs was given up only after 4 s. Large uploads that hang together were given 28 s, because they look like a slow bucket
([bucket-client](bucket-client.md)): after 1.5 s of hangs, a gateway once answered SlowDown for 21 s.

## The design

`backing.WithHedging` sends a late request again, and takes the first answer. It sits below the retries and above the
counters, so every caller in a gateway gains, and each copy is counted as it is billed.

- **When.** After 1.2 times the 95th percentile of the last 64 requests of that kind and size, and again at doubling
  intervals. The percentile alone would hedge 5 % of requests for nothing, on a bucket whose waits end at 80 ms. A fixed
  delay would suit one bucket and one size. Neither was built.
- **How many.** One for every 8 reads, and one for every 20 writes. More are earned by waiting, so that a gateway whose
  uploads all hang can still send one. A SlowDown empties the budget. A bucket that is slow for all gets next to none (below).
- **Not conditional writes**, whose copies would take each other for rivals. The log hedges its entries in its own way.
- **Not a body that stalls halfway.** That still takes 4 s to notice. Reopening the range was not built.

## What it gains

**Simulated**, on a fake clock: the wait for the slowest of ten requests, over 1,000 such stripes.

    go test ./internal/backing -run HedgingCutsTheTail -v

| bucket | p99 without | p99 with | extra requests |
| --- | --- | --- | --- |
| 30 to 80 ms | 80 ms | 80 ms | none |
| `rough` | 977 ms | 170 ms | 1.2 % |
| 2 % hang | until the stall limit | 172 ms | 2.2 % |

**Measured** under `rough`, with the scaled `peak` of [platform-as-documented](platform-as-documented.md): short runs on a
shared machine, each with about 70 writes of 10 MB and 20 of 100 MB, so these p99s are the slowest write. They are of
several builds, which differ in how instances are woken.

| writes | 10 MB, in ms | 100 MB, in ms |
| --- | --- | --- |
| without hedging, six runs | 321, 801, 855, 856, 911, 965 | 599, 1,040, 1,080, 1,100, 1,116, 1,165 |
| with it, three runs | 277, 442, 525 | 577, 646, 673 |

So segment PUTs are hedged too. These runs predate the hedging of the log's own PUT. Sixteen uploads that hang together,
with no other to follow, now end within two stall limits, where they took seven (`HungUploadsEndSoonThoughNoOtherUploadFollows`).

## The first versions cost a slow bucket its bandwidth

The store promises that 70 % of a slow bucket's bandwidth becomes acknowledged writes, and hedges are waste.

    bin/mayfly check --duration 50s --only '^backlog' --seed 12

| | acknowledged, in the run's two backlogs |
| --- | --- |
| no hedging | 77 %, 78 % |
| `b925abb`: 20 hedges saved up, and the delay follows the bucket however slow it is | 73 %, 73 % |
| `0913743`: 5 saved up for writes, and none for a request that begins once the percentile has passed 750 ms | 79 %, 80 % |

I had guessed that a delay which follows the bucket would be protection enough. It is not: the savings are spent in the
first moment of a backlog, and after that the slowest twentieth of uploads still earn a copy that cannot be any quicker.
The two changes were made together, so their shares of the gain are not known.

I took that for the cure, and had not run the test of a *sudden* slowdown. It then failed, at 0.69 against 0.70. It lasts some
18 s at 20 MB/s, so a few wasted segments are a large share.

    go test ./test -run ABucketThatSlowsDownSuddenlyIsNotTakenForDead

| on a shared machine | share of the bandwidth that became objects |
| --- | --- |
| no hedged PUTs | 0.98, 0.98, 0.98, 0.98 |
| `0913743` | 0.69 in the run that failed, and about 0.70 in others |
| `b21d904`: while over three uploads are overdue together, one hedge in 4 s | 0.88, 0.84, 0.85, 0.85 |
| and 2 saved up, one more in 5 s | 0.90, 0.87, 0.90, 0.93, 0.87, 0.88, 0.89, 0.90 |
| **and the 750 ms are checked at each hedge** | 0.89, 0.91, 0.90, 0.90 |

So hedged PUTs still cost about eight points in the first seconds of a slowdown. The last step shows no gain in this test. It
is there for longer backlogs, in which uploads that began earlier went on being hedged.

**The checker's backlog is marginal for another reason too.** On the same later code it gave 84, 73, 67
and 79 % with the fourth row's hedging, 82, 83 and 80 % with the last row's, and 68, 87 and 71 % with no hedged segments at all.
The 67 and the 68 failed their runs. In both histories, and in that of the 71, a write of 160 MB had been under way for most
of the backlog, and was acknowledged only after it. The checker counts none of its bytes. Writes under way at the end
came to 19, 19 and 26 % of the bandwidth in those three, against 6 and 12 % in the backlogs that gave 87 and 79. The checker has not
been changed, so it can still fail in this way.
