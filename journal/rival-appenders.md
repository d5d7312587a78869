Replaced by [appender](appender.md)

# Two appenders that cannot reach each other

The relay was removed when the appender moved into [the catalog's leader](appender.md).

## The problem

A gateway that cannot reach the appender appends by itself. I expected the two to share the log, and they do not: a
pipeline claims numbers before anyone else can learn that they are next. In the first simulation of it, 105 of 2,400
commits starved until they failed. The promise is that the healthy gateways stall for 3 s at most.

## Taking turns (`d965374`, removed)

The loser wrote a void entry just beyond the winner's reach, which ended its streak, and the winner stood back. That held
for 6 s at 200 commits a second, which was all that had been tried. Then a one-way cut of 15 s between real machines
stalled healthy gateways for 3.3 s. Two rounds of tuning followed: the void entry's distance followed the winner's pace, turns
grew to 500 ms, and a peer that was silent last time got no patience. They ended the failed writes, and left 3.1 s.

Turns are slow by nature. Each change of hands costs three or four trips to the bucket, and a missed turn costs a round.

## The options

| | verdict |
| --- | --- |
| forward through a third gateway | no use to one that reaches none of them |
| a lease on appending, in etcd | whoever lacks it and cannot reach its holder can only fail; that may be every healthy gateway |
| leave commands in the bucket | 30 to 80 ms more each way, and a listing for every poll |
| announce them on an etcd watch | nothing to clean up, but a watch can go quiet for seconds, and the loser would starve |
| **leave them in the catalog, where the winner polls** | built: `commitlog/relay.go` |

Only the last was built. Every appender can reach the catalog, or it could not apply what it wins. One that loses twice
running posts its commands there, and looks for their receipts. It races again only when the log stands still. Nothing
new decides an answer: a posted command is a forwarded one by another road, and its id makes repeats harmless.

Simulated, with one gateway of three cut from the others (`go test ./internal/metadata/commitlog/simulation -v -run Rival`):

| commits a second | 30 | 60 | 150 | 500 | 60, the winner's catalog slow |
| --- | --- | --- | --- | --- | --- |
| turns, as first built: longest | 5.6 s | 70 failed | 3.6 s | 3.0 s | |
| turns, tuned: median, longest | 0.41, 2.2 s | 0.45, 2.3 s | 0.49, 2.1 s | 0.46, 1.7 s | 0.58, 5.7 s |
| **the relay** | 0.10, 0.53 s | 0.10, 0.55 s | 0.10, 0.46 s | 0.17, 0.49 s | 0.22, 0.52 s |

With all three cut from each other, the longest is 0.95 s. Two tests whose limits had been loosened to let turns pass
have their first limits back, 2 and 3 s.

On separate machines, the one-way cut that took 3.1 s now stalls healthy gateways for 1.8, unless
[the appender is overloaded](runs/scaling-measurements.md#faults-between-machines).

## What had to be thought about

- **A letter can outlive its sender.** Found an hour later, a delete would undo newer writes of its key. No clock can
  date it, since clocks differ by minutes. So an appender throws away what it finds when it starts to poll, and takes only
  what arrives after that. A live sender posts again every 500 ms. This makes a late effect rare, not impossible:
  a write that failed may still land, within 2,048 entries.
- **A relay can outlive its fault.** If the first gateway was the loser, then after the fault everyone would forward to
  it, and it would relay for ever. So an appender polls only within 2 s of a commit that did not come from the inbox.
- **An appender without a bucket must not take letters.** The same rule sees to it: it commits nothing.
- **A gateway cut off from fifteen peers tried each in turn**, 0.9 s apiece. Now that a rival does no harm, it tries two.

A review, by simulation, found two more:

- **A winner that commits but cannot read its inbox** failed 809 of the others' 1,200 commits. I guessed that the loser need
  only race again after 1.5 s; that still failed 785. Now the winner stands back for a second if it has gone that long without a
  look at the inbox, and the longest wait is 2.9 s. (Counting 50 entries instead left a slow winner in place for 3.5 s.)
- **A cut that flickers** held a commit for 6 s: its request was lost, while the appender answered newer ones and so looked well.
  A commit that has been overtaken like that is now sent again. The test's longest wait is 1.6 s, but in a sweep of 128 pairs of
  rates one reached 3.04 s, with only five commits a second to do the overtaking. The simulation loses single requests; real ones share a
  connection, and fail together.

**A newcomer could stop both.** `make test` once stalled for 3.1 s at a cut of the appender, and in a comparison the code before the lookahead did too,
in one run of three. For 1.2 s nobody had committed. The newcomer sent several entries at once; it lost the first, so the rest were void, but they took
the incumbent's numbers. Both counted losses, and each waited for the other. That is inferred from a simulation, whose longest stall in 60 cuts was 2.5 s, or 3.0 with
a slow bucket. Now a gateway that passes over another sends one entry until it has won: 1.4 and 1.9 s.

The price: a busy appender makes about 30 scans a second of an empty range. And a winner that runs an older version does not
poll, so a rival can starve during an upgrade from it.
