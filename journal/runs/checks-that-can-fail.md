Record

# Checks that can fail

[Several checks had been loosened](../test-changes.md#loosened-before-505ead59), and planted bugs escaped. This has what was mended, and every run.

## Why planted bugs escaped

The bugs and the rules that must catch them are unchanged.

| bug | why it escaped | what catches it now |
| --- | --- | --- |
| a stale catalog read, from a cache of 50 ms | One gateway had to read a key twice in 50 ms, once on each side of a write's answer. Racing clients seldom do | `chased-writes` reads each key without a break across that answer |
| a rebuild that cancels acknowledged intents | The next entry settles an intent, so under load the window is milliseconds, and a contested key's next write hides the loss | `wipe-behind-a-write` writes a key once, under little load, and loses the catalog on its answer |
| an expiry that deletes a later version | The chores' later versions were staged. A delete that meets an intent cancels it, and the write then comes after the delete | `outrun-expiry` replaces objects by tiny ones, which are not staged |
| an intent that is resolved although a segment was refused | The parts were acknowledged and lost. But a part cannot be read, and an upload that could never be completed counted only as failed writes | Such an upload is now lost data to the audit |
| a completed upload that stays open | It was caught, but by two chance listings | Its client lists each upload that it has completed, and a lower rate lets more get that far |

Three fixed losses are planted too, in `TestTheScriptsCatch`: [an entry without its judge](../bugs/late-entry-cancels-an-acknowledged-write.md), [a backup that decides intents](../bugs/backup-holds-writes-that-never-happened.md),
and [a copy onto itself that misses a staged write](../bugs/self-copy-in-parts-undoes-a-change.md). The simulation's seeds catch the first, and scripted tests the others. `mayfly check` was not taught them.

## Runs of the planted bugs

**`make planted` has not passed three times, nor once in one piece.** With only eight cores, its programs were built beforehand, and three or four clusters ran at once. Each of the 52 bugs was caught by its own rule at least once.

| run | result |
| --- | --- |
| the 35 of the checker, at about fc438469 | 27 were caught. The resolved intent escaped. Seven had not been built, by a slip of mine, and were caught in a run of their own |
| the 17 of Go's tests | All were caught in the second run. In the first, four did not build since Go's cache was being pruned, and my draft of the copy onto itself left half of the fix in |
| the first four of the table above, once mended | Each was caught in three runs of three |
| the completed upload | caught with 2 and 1 violations, and with 16 at the lower rate |
| the block that resumes early, and the stale linked read | caught twice each, but with only 1 and 4 violations. The segment that is collected under a read had 1, in its only run |
| **dropping a write for one that was given up before it** | **caught once, and escaped once.** `TestTheStoreTestsCatch` caught it both times |

That last bug needs two writes of a key that begin at the same entry, and that both reach the log. I tried clients that give up a tiny PUT while `stuttering-log` stops the bucket, and send another:
half a second into the pause (caught in one run of three), and within its first 80 ms (two of three, with seven clusters on the cores). Neither was shown to be better, so neither was kept.
The first variant's control, without the bug, had one failed write on those cores, which was not traced.

## The soak, and losses of power

**No run lost data or gave a wrong answer, but the soak has not passed.** Its clusters ran one at a time, on eight cores of a busy machine, and for less than their 12 minutes. `witnessed` was not run.

| run | commit | seed | minutes | operations | result |
| --- | --- | --- | --- | --- | --- |
| `direct`, with caches of 256 MiB | fc438469 | 204211920 | 8 | 492,473 | **failed:** 15 stalls of up to 3.56 s, and instances sent 4 % of the bytes. The restored 3 s find [111 more](../bugs/write-waits-at-a-gateway-without-the-bucket.md) |
| the same with that fix, half the racers, and one reader of 1 GiB | before f5952f9d | the same | 7 | 348,246 | **failed:** 17 stalls of up to 3.71 s, none under `cut_bucket`. Instances sent 7 % |
| `linked`, on six cores | cdb933e3 | 314501251 | 6 | 191,810 | **failed:** 49 stalls of writes, 18 of them linked, of up to 6.17 s |
| `crowd`, on six cores | about 2adfda8b | 70190844 | 2 | 19,764 | passed |
| a control: eight racers and four readers of 1 GiB, under `gateway-pause` and `gateway-cut` | cdb933e3 | 204211920 | 1.5 | 12,191 | passed. Instances sent 32 % |
| losses of power and one-way cuts, at random | before f5952f9d | 7301 | 5 | 156,002 | **failed:** 25 violations, all by linked writes |
| each of those faults once, `power-all` included, with the lab mended | about 2adfda8b | 7301 | 2 | 51,736 | passed |

The last two had the clients of [the runs on separate machines](power-losses.md). The second lacks their cut of clients, and neither loses what was not synced:

    mayfly check --seed 7301 --clients 32 --rate 150 --retries --parts --linked --expiring-keys --up=--agents=2 --up=--tls \
        --only '^(one-way-|power-|clients-and-nodes-cut|scheduler-kill|instances-cut|backing-(cut|kill)$|catalog-rollback)'

**The stalls of `direct`** were all writes through agents whose gateway was paused or cut. The cores were 97 to 98 % busy during each, and a PUT's median was 0.7 s before the fault.
I traced seven: the agent left after about 1.9 s, and the repeat took 1.2 to 1.3 s at a sound gateway. In the control the cores were about 55 % busy, and the longest such stall was 1.43 s.
That fits [the open bug of full cores](../bugs/full-cores-stall-requests.md). The same load on more cores would settle it, and was not run. Nor was `direct` with the four readers that it now has.

**Those of `linked`** came with its cores 88 to 100 % busy, and a median of 0.8 s. They were not traced one by one.

**Of the 25**, 20 came while [the lab's cut leaked](../bugs/one-way-cut-leaks.md), and one was [a linked copy that its gateway had when it was cut](../bugs/linked-write-waits-at-a-cut-gateway.md).
The other four were two linked Completes of 3.7 and 5.5 s, and the changes behind them. No fault was in force, the cores were 98 % busy, and direct writers replaced their keys several times meanwhile. They probably lost those races and were sent again; that was not shown.

Two tests of `lab/cluster/partition` also failed once: a relay's Multipath listener was still closing when the next test set its filters. On one core 20 of 24 runs then failed. Relays now use plain TCP, and none of 24 did.

## Surer catches

| bug | why it was caught by luck, or not at all | what catches it now | violations |
| --- | --- | --- | --- |
| the dropped write | Both writes must begin at one entry and reach the log. The earlier tries paused the bucket under a busy log, whose queue probably dropped the first when its client left | `second-thoughts` has the other clients rest first | 9 and 8, of 9 tries |
| the block that resumes early | A run had three kills, and the first came before the download | `crash-loop` has twelve | 5 |
| the stale linked read | The racers' objects are young, so their reads outwait the bug's 200 ms | A client looks up an old object across a direct write | 5 keys |
| the segment that is collected under a read | A slow reader takes 40 s, so a run had one | A faster clock, and so five | 5 of 5, twice |

The episodes that only `--only` picked for three other bugs are now part of every tour, and so of the soak. CI compiles every bug into its package; on the first try one no longer fitted.

**The first whole run, at 3fbd7a1d, caught 49 of 52.** It took 20 minutes on eight cores. Each of the three had been hidden by a guard of the store's:

| bug | the guard | what catches it now | violations |
| --- | --- | --- | --- |
| acknowledging before the bucket has the data | A PUT is witnessed, so only parts were lost, of uploads that nobody finished. `fsck` saw them | The finale sends parts, and the audit finishes their uploads | 7 |
| the linked read that goes on in a new version | A read that is slow to begin looks again | `replaced-in-mid-stream`. It needs 400 MiB: 160 and 256 were read ahead whole. A copy across a write caught nothing, since it looks again too | 4 of 4 |
| collecting a segment that a copy shares | At level 0 the collector looks for uncounted copies | The bug also turns that off, as the first hour's end does. Racers then lost 2 keys, so `renames` leaves eight copies alone | 16 |

**The second, at about 65860dc4, passed**: all 52, and a store without a bug beside those that show by a stall. It took 16 minutes on 13 cores, beside a run of the whole suite.
The first report of nine bugs had only one to three violations. For a rule of linearizability that counts keys.

In a trial with three clusters on two cores, the early block and the stale linked read escaped: requests took over 20 s, and the long object was never written. `make planted` gives each cluster two.

## The soak at its full length

Each of the soak's clusters had its 12 minutes, and the load that the script gives it on so many cores, while other work filled the rest of the machine. **None lost data or gave a wrong answer.**

| run | commit | seed | cores | operations | result |
| --- | --- | --- | --- | --- | --- |
| `direct` | 57380a8b | 432864639 | 8 | 1,050,142 | passed. The longest stall under one node's fault was 2.73 s, and instances sent 20 % |
| `crowd` | 57380a8b | 470598135 | 6 | 113,618 | passed |
| `linked` | 57380a8b | 918109555 | 6 | 514,473 | **failed:** 5 stalls of up to 4.14 s |
| `linked`, with a fix | about 18c864e9 | the same | 8 | 603,475 | passed |
| `witnessed` | about 18c864e9 | 758759086 | 6, shared | 513,252 | **failed:** 1,552 stalls of up to 7.6 s |
| losses of power, for 5 minutes | about 18c864e9 | 7301 | 6, shared | 141,244 | **failed:** 70 stalls of up to 5.1 s |
| the same programs and load, on a quiet machine | the same | 7301 | 8 | 215,621 | passed, with 2.79 s at most |

**Of `linked`'s five**, one was [a bug of agents](../bugs/first-write-waits-at-a-slow-gateway.md), which is fixed. Four were [waits that add up in one key's line](../bugs/linked-wait-adds-to-an-election.md), on cores that were 98 % busy. That is open: they went with two more cores than the script gives.

**Two runs shared their cores with other clusters**, which I saw too late. Their stalls came in spells, in which a GET's median rose three- to fivefold while fewer were served, also with no fault in force.
`witnessed` did 110 operations a second on each core, where [its run that passed](fifth-round-check.md) did 190. That points to the neighbours, but does not rule out the second trip, which came in between.
For the losses of power, the run on quiet cores tested that guess, and bore it out. An earlier try of it was stopped after three minutes, since the cores were needed. `witnessed` has not had that test.

## At level 1

The checker now [raises its store's level](../bugs/checker-never-leaves-the-first-hour.md) at the start. These are all runs of `make planted` since, on eight cores of a machine whose other cores were busy. **No three in a row have passed.**

| commit | minutes | result |
| --- | --- | --- |
| b86698da | 22 | passed: all 52, with compilers on its cores for part of the time |
| d6ba6753 | stopped after 3 | **acknowledging before the bucket has the data escaped** |
| 06f9151a | 19 | **51 of 52: the block that resumes a byte early escaped the agent's test.** The checker caught it |
| dcc1a112 | 19 | all 52 were caught, but **the store without a bug failed too**, with 11 stalls of up to 4.08 s. `go vet` ran on its cores just then |
| a02a82bf | 19 | passed, with both of the mends below. Nothing else ran on its cores beside the store without a bug, which bears that guess out |

**The early acknowledgement.** One of the run's first PUTs got 503, which that bug causes if the leader looks for a segment before it has arrived. The checker ended there, without the audit that finds the loss.
It now repeats those writes, and still counts each failure.

**The early block.** The bug acts only if a connection breaks within a block, and the test killed a gateway at no fixed point. Its victim had probably sent its blocks whole: the escape did not come again in 20 runs.
`TestAReadGoesOnInTheMiddleOfABlock` kills one after 2 MiB. It failed 100 runs of 100 with the bug, and passed 100 without.

**A wrong guess:** that the linked read in a new version was caught by luck, since it twice had one violation. The checker reports a rule once for each episode, and only the first report was printed. All are now.
In the three runs that printed them, each bug had three violations or more, but for the bucket's tags, which are one key.

**Losses of power** at 31e7497b, by [the command above](#the-soak-and-losses-of-power), on eight cores of their own, passed: each of those faults once, and 60,562 operations. The longest stall under another node's fault was 1.74 s.

## All four at once, and then one at a time

**The soak failed in all four clusters** at aeda2dc2, in 12 minutes on 32 cores. Its 2,533,641 operations had no loss and no wrong answer.
Compilers ran beside it at nice 19, the load average was 200 to 250, and about 5 % of the time was stolen. Its logs are lost.

| cluster | seed | violations |
| --- | --- | --- |
| `direct` | 24836980 | 712, with stalls of up to 7.5 s. A slow bucket's share was 65 %, against the promised 70 |
| `witnessed` | 880665936 | 36 stalls of about 3.1 s |
| `linked` | 963622183 | 451, of which 15 were failed writes |
| `crowd` | 861560681 | 7: two stalls, and five SlowDowns through an agent |

Each then ran alone, with its seed, load and number of cores. Other work kept to the machine's other cores, except where the table says so.

| cluster | code | minutes | operations | result |
| --- | --- | --- | --- | --- |
| `direct` | aeda2dc2 | one tour | 530,546 | **failed:** 4 stalls of up to 3.19 s, since [agents left a cut gateway too late](../bugs/write-stays-at-a-cut-gateway.md) |
| `direct` | about 29a87ac9 | 12 | 1,284,623 | passed, with 2.47 s at most under one node's fault, and 75 % of a slow bucket. A first start was stopped after half a minute, to give it the full length |
| `witnessed`, with only faults of members and gateways | aeda2dc2 | 2 | 296,208 | passed, with 2.13 s |
| `witnessed`, with compilers on its cores for a part | about 29a87ac9 | one tour | 486,115 | passed, with 2.72 s |
| `linked` | b86698da, and the agents' fix | one tour | 223,982 | **failed:** [two Completes took 3.1 and 4.0 s](../bugs/linked-complete-waits-for-each-note.md), and [three downloads broke off](../bugs/agent-leaves-the-last-source.md) |
| `crowd` | the same | 4 | 39,827 | passed, with 1.71 s |
| `linked` | deffbb52 | 12 | 507,776 | **failed:** 5 stalls of up to 3.27 s, since [a gateway without the bucket told agents too late](../bugs/write-waits-at-a-gateway-without-the-bucket.md). A full `witnessed` was stopped after a minute, to mend that |
| `linked`, with only that fault, four times | with that mend, and deffbb52 as a control | 3 each | 155,271 and 152,719 | Both passed, with 2.78 and 2.38 s. So these do not show that the mend is enough |

**The cores are full.** Between outages, `direct` and `witnessed` keep theirs 95 to 99 % busy. In `direct` the gateways take 3.7 of the ten, the members 1.9, the checker 1.5, the object server 1.0, the agents 0.8, and instances and their scheduler the rest.
A gateway's profile has no peak: system calls take 17 %, and the growth of stacks 7 to 10 %. So whatever else runs on those cores goes straight into the requests' times.

**Nice 19 does not keep other work out.** Where `kernel.sched_autogroup_enabled` is 1, as here, it counts only among the processes of one terminal or script. Beside `witnessed`, `go vet` at nice 19 took 2.3 to 3.7 cores, and a PUT's median rose from 0.5 to over 1 s. A gateway was restarting then too.
That is the likely cause of most of the violations above, which would make them [the open bug of full cores](../bugs/full-cores-stall-requests.md). Without the logs it cannot be shown, and the failed writes and SlowDowns did not come again.

**A wrong guess:** contention on one key, since the first examples were all PUTs of `race/` keys. Those are simply most of the PUTs. In `direct` their median was 0.43 s and their 99th percentile 1.07 s, against 0.42 and 1.09 s for keys that one client has to itself.
The second trip does count: a PUT with segments took 0.43 s there, and a tiny one 0.16 s. That much less of the 3 s is left for a fault, and a repeat pays it again. 505ead59 was not run beside it.

### All four on an idle machine

The whole soak at beecf9ca, for 12 minutes, with nothing else on the 32 cores. Its own load average reached 172. It **failed**, with no loss or wrong answer in 3,148,223 operations.

| cluster | seed | operations | result |
| --- | --- | --- | --- |
| `direct` | 240534816 | 1,300,427 | **failed:** 65 % of a slow bucket's bandwidth became objects. No stall was too long |
| `witnessed` | 715536491 | 1,230,117 | **failed:** 16 stalls of up to 3.22 s. The first was under a gateway's long pause |
| `linked` | 354789852 | 501,530 | **failed:** 2 stalls. The first, of 3.04 s, was under a gateway's loss of the bucket. So the mend above is not enough. The longest stall in that row of the report was 6.66 s |
| `crowd` | 423192788 | 116,149 | passed, with 2.03 s |

So 19 violations remain of 1,206, which bears the guess about other work out for most of them, though the fixes between the runs count too. The share of 65 % is the same as beside the compilers, against 75 % alone. None of these was traced.
