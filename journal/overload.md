Stands

# What a full gateway refuses

**The problem.** A gateway took on all that came. At 1.5 times what its link carries, a read of 10 MB took 32 s at the median, and some failed after 8 s in line.

## The rule

[`datapath/overload`](../internal/datapath/overload/overload.go) follows how long each user's work waits for the cores and the link. After 3 s of waits over a second, or [longer of shorter ones](#why-shedding-began-late), new transfers get SlowDown
whenever the wait is over half a second. That ends when such waits have become rare.

- **Bursts are never refused.** htslib does not retry, and a crowd is over in a second or two.
- **Only starts are refused**: a PUT, the creation of an upload, and a GET from the first byte. A refused part or later range wastes all the earlier ones, so those pass until the wait is 3 s.
- **A wait for memory counts only while the cores or the link are full.** Slow instances or a slow bucket also use it up, and reads must then succeed.
- The queues are [fair](fair-shares.md), so only the user who floods waits, and only that user is refused.

| option, not built | why not |
| --- | --- |
| a fixed limit on requests or bytes | the right number depends on the clients' speed, and slow clients would use it up |
| the share of the cores in use | full cores with a short line are the best case, not a fault |
| a priority for each key, from its hash | all ranges would share one fate, but so would all retries |

## Figures

One gateway that is told of a link of 4 Gbit/s, on ten cores of a busy machine. Single runs of 30 s, at 1.5 times the link, by clients that never retry.
A written byte takes the link 2.4 times, and the link carries 0.475 GB/s.

    mayfly bench peak --against none --seed 1 --mix 10MB=2,100MB=1 --hot 1GB --read-rate 450MB --write-rate 110MB --duration 30s --up='--gateways=1 --gateway-flag=--network-gbit=4'

| | read of 10 MB, p50 and p99 in ms | of 100 MB | useful GB/s on the link |
| --- | --- | --- | --- |
| 45033b0 | 32,445, 44,438 | 26,009, 39,349 | 0.46 |
| the wait of one turn, and a target of 250 ms (another seed) | 62, 9,243 | 737, 10,814 | 0.43 |
| and an overdue turn counts from when it was due | 48, 113 | 486, 818 | 0.42 |
| **and a target of 500 ms** (on three cores) | 87, 595 | 714, 969 | 0.43 |

The longer target gains little throughput for that wait. It was kept because it refuses fewer reads: 40 % against 46 %. Throughput is 93 % of the best, so the margin to a tenth is thin.
`make peak PEAK='--overload 1.5 --gateways 2'` has been run only with links of 3.125 Gbit/s and the first of these rules. Both links stayed 95 % full, nothing failed, and refusals took 12 to 51 ms.

**A wrong guess.** I took the wait of one turn for the wait of a request. In a crowd a read of 10 MB takes ten turns, so shedding began when reads already took 9 s.

## A gateway whose cores are full

`TestAGatewayWithFullCoresKeepsWhatItAdmitsQuickAndRefusesTheRestAtOnce` holds one gateway to one core. A client that is refused tries again a second later. No request failed in any other way.
These are single runs on a busy machine, and count 4 s.

| clients | served | within, s | refused | within, s |
| --- | --- | --- | --- | --- |
| 3,000 write 64 kB | 2,280 | 2.8 | 9,331 | 0.3 |
| 8,000 read 64 kB | 607 | 0.8 | 21,581 | 0.8 |
| 200 write 4 MB | 128 | **5.0** | 397 | 0.03 |
| 1,500 read 10 MB | 801 | **about 10** | 0 | |

- Small requests are refused at [the entrance](fair-shares.md#a-flood-of-small-requests). In the second row the refusals themselves seem to have filled the core, so a lone user's least rate was then raised from 50 to 400.
- **Full cores made every reader seem slow.** The wait for a turn counted as the client's, so 1,500 streams were spooled, and 0.7 GB/s were sent. Without that it is 1.4 GB/s.
- Those downloads move evenly, and no turn waits over 0.2 s, so none is refused. Counting all the turns of a piece did refuse them, and the rest took 5.6 s at most.
  **That was taken back:** beside 1,000 slow readers on starved cores (seed 9718), 27 and 37 other reads under the same key got SlowDown.
- Large writes are judged by the oldest wait, which lags. At four times the capacity, their line swings between nothing and 3.5 s. Judging it by its length, as the entrance does, is the next step.

## At the peak's size

`--overload 1.5 --gateways 2 --seed 301 --duration 8s`, on a calm host: 7.4 GB/s were offered, and 5.0, 3.3, 4.1, 4.4 and 4.7 moved in each fifth. The cores were 89 % busy and the links 79 %, with 69,000 drops outwards.
Nothing failed, but **nothing was refused either** in those 11 s, and small reads had p99s of 1,432, 802 and 958 ms. So neither goal was shown.

**That run was hardly an overload.** `--overload` took each byte read to cross a gateway's link, but agents get about half from each other. It also left out a stripe's way to its home.
By the links' own counts, its 1.5 was about 1.1. It now counts both. With `--old 0` it is still less than it says, since a slow upload puts off its readers.

The runs below have the new meaning, at half the size, slowed four times on ten cores of a shared machine. Each is a single run, and nothing failed in any.

    make peak PEAK='--overload 1.5 --gateways 2 --gbit 12.5 --machines 10 --old 0 --duration 11s --seed 301 --reads 0 --no-bucket --slowest 6'

### Small reads that took 5 s

In one of two such runs, and in a longer one of a quarter of the size, small reads waited over 4 s for the link, whose line was under 0.9 s long. Lateness counts only up to 500 ms there.
Beyond that all transfers take turns in rotation, and a block needs ten turns. Now more of a small download's lateness counts, in proportion to the large transfers' bytes that are that late.

The slowest small read was 590 and 5,056 ms before. Since then it has been 2,125, 1,010 and 799, with other work on the same cores, and 2,643 just after one run's end. In the package's test, ten turns among 400 late transfers now take under a second.

| option, not built | why not |
| --- | --- |
| a large transfer that is so late counts as due now | a long stream would never catch up while the line stays half a second long |
| all of a small download's lateness counts | a crowd of small reads would again [hold up every write](runs/fourth-review.md) |

### Why shedding began late

Behind agents a gateway sees only each download's window, and those bytes go first once they are due. So the oldest wait does not grow with the overload. It swings between 0.6 and 1.7 s, and each dip under a second started the 3 s anew.
I logged the waits of three runs, and replayed them to each rule. The links are full from about the third second.

| the second in which each of the two gateways would begin to refuse reads | first run | second | third, on busy cores |
| --- | --- | --- | --- |
| 3 s on end over a second | never, 11.9 | never, never | never, never |
| waits over 500 ms count half, once one has been over a second | 8.8, 10.2 | 9.7, 9.6 | never, never |
| all waits over 250 ms count in proportion | 7.5, 7.4 | 7.8, 8.2 | 7.8, 10.0 |
| **all over 500 ms do, and shorter ones count back** | 8.3, 8.0 | 8.6, 8.9 | 8.3, 16.1 |

The third row would put a gateway into shedding whose waits are all within the target. The last failed `TestBurstsAreNeverRefused`, since bursts added up. So an empty line now clears the count, which the replay did not have.

| played | first refusal, s | refused, and within how many ms | GB/s in each fifth | slowest admitted read: small, medium, large, in s |
| --- | --- | --- | --- | --- |
| before | 12 | 15, 3 | 2.4, 2.7, 2.8, 2.7, 2.8 | 0.6, 6.8, 14.7 |
| now, on busier cores | 10 | 40, 12 | 2.6, 2.6, 2.6, 2.7, 2.6 | 0.8, 4.4, 8.6 |

So throughput holds and refusals are quick, but **medium and large reads that were admitted before the shedding are not quick**, and those after it took up to 1.9 s. The run has only 4 s of shedding, which is no steady state.
An agent also asks a second gateway when one refuses a plan, so reads are refused only once two gateways shed. The next step is to judge by the bytes that open downloads have still to fetch.

## Judging by the backlog

[Credits](credits.md) have replaced this part of the rule.

Both misses above have one cause: a wait says little of how much has been let in. So a gateway now also divides the bytes under way by its recent rate, counting a stripe at most of each transfer, and no slow client.
A backlog of over 3 s starts the shedding after 6 s, if that user's work waits all the while. The shedding then admits only up to a backlog of a second.

These are single runs of a quarter of the size, slowed four times on six cores of a busy machine. They count seconds 12 to 24, and nothing failed in any.

    make peak PEAK='--overload 1.5 --gateways 2 --gbit 6.25 --machines 8 --old 0 --warmup 12s --duration 12s --seed 301 --reads 0 --no-bucket --slowest 3'

| | GB/s, and in each fifth | links out, % | reads and uploads refused | slowest admitted read: small, medium, large, in s |
| --- | --- | --- | --- | --- |
| before | 1.21: 1.3, 1.3, 1.1, 1.2, 1.1 | 91 | 34, 36 | 4.5, 10.3, 2.6 |
| the backlog | 0.99: 1.0 in each | 85 | 71, 37 | 0.5, 1.3, 2.4 |
| and only lateness at the link counts for reads | 1.45: 1.4, 1.8, 1.8, 1.3, 0.9 | 94 | 0, 46 | 1.1, 6.6, 15.8 |
| **any wait there starts their shedding, but only lateness or the backlog refuses one** | 1.46: 1.4, 1.6, 2.4, 1.0, 0.8 | 92 | 17, 47 | 1.4, 3.7, 3.2 |

The last three also have the cheaper MD5 below. **Reads had been refused for a line that they would have passed.** An upload's bytes wait up to 800 ms on purpose, which is over the target. Now uploads go first, and each costs the link six times what a read does.
The fifths are uneven because the mix is: a crowd's reads mostly come from other agents. The links can carry about 95 %, so they are the better measure of throughput. The slowest reads of the last row all began in its first second or, if large, its fifth.

On one full core, by the test above:

| | before | with a backlog of 1.5 s at most | **of 1 s** |
| --- | --- | --- | --- |
| 200 write 4 MB: the slowest, s | 2.9, and earlier 5.0 | 2.7, 2.6 | 1.6 |
| 1,500 read 10 MB: the median and the slowest, s | none refused; the slowest 9.6 | 0.6 and 4.3, 0.5 and 4.3 | 0.4 and 4.2 |

The reads are counted from second 24, not 12. All 1,500 get in before the shedding begins, and need until about second 13, so the test as it stands still fails.

- **A wrong first version** counted no backlog unless the gateway was full just then. Transfers that are admitted together end together, so it was empty for a moment, and let in the next wave.
- **The cost.** Beside 1,000 slow readers, with the whole cluster on three cores (seed 9718), the cores were full for 12 s. Other reads stalled for 10 s, and then six got SlowDown. That is what a full gateway promises, so it was kept this time.

### MD5 did not use its lanes on full cores

A profile of the 200 writers had 36 % of the gateway's time in plain MD5. Its step has a class of its own at the cores, so it ran as soon as one block was ready, and never found the three that make the vector code pay.
Now it lets waiting uploads go first until it has eight. It then took 14 %, while the share of copying rose from 34 to 46 %. A lone stream does not wait.
