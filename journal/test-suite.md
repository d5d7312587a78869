Stands

# The suite, on small and busy machines

`make test` must pass on two cores, and on a machine that has other work. All runs were on one 32-core machine at a load
average of 50 to 320, with the dependencies already compiled.

| run | commit | result |
| --- | --- | --- |
| `.ci/run` | `d7cb790` | passed in 11 min 22 s |
| the same but for `make tools`, under `taskset` on two cores | `d7cb790` | passed in 18 min 13 s |
| `.ci/run` | `e271f42` | passed in 13 min 1 s |
| `.ci/install-tools` in a bare `debootstrap` of Debian 12, then the tests of clients and dashboard in it | `64a1328` | passed |

Nine or ten minutes of each go to the end-to-end tests, which mostly wait for faults to pass.

## What repeating the unit tests found

- **A written stripe could stay out of memory until it was read.** `TestLostChunksAreRebuiltWithoutAReader` failed once.
  When a writer gave up on `Place`, the owner either had never heard of the stripe, or had admitted it and queued no
  repair. The writer now leaves a note, and recovery loads the stripe (`dc7a36f`).
  `TestAWriteThatItsOwnerMissedStillReachesMemory` fails without that.
- **A data race in a test**, which swapped the tier under a running server (`161fb62`).
- Running 32 packages at once under the race detector starves them all, so `make unit` gives each about four cores.

## Failures by chance

One test failed by chance in CI, so the others were searched. Race binaries ran 7 to 10 at a time on 8 cores, with
`GOMAXPROCS=32`, each stopped for 100 to 400 ms every 1.4 s on average. At times the host took over half of those cores too.

| test | failed | cause | cure |
| --- | --- | --- | --- |
| `TestJoiningAndDrainingKeepEveryStripeInMemory`, the one in CI | 12 times, with 30 to 60 copies on 8 cores | **A flaw in the keeper.** When the former owner was slow to answer, the new one did not look at its inventories again, and reported the stripe as absent. | It looks again, and fails the lookup if it still cannot tell. That test is unchanged, and passed 240 of 240; a new one on the fake clock fails without the fix. |
| `directory`, five different ones | 3 runs of the package in 7 | Eight clusters in one process stopped each other for longer than a lease, so a shard moved during the first write. Side by side each took 12 to 27 s, with 48 s in the kernel; alone, 2 to 10 s. | One at a time, which takes about as long in all. |
| `TestMeasuresAnyS3Endpoint` | 4 of 34 | **A bug in the stand-in bucket.** It read the clock before its lock, so a request that was overtaken by 100 ms got SlowDown on an idle prefix. | Its clock never goes back. The test is unchanged; 0 of 48 since. |
| `TestCreateIsSentOnceAndItsFateIsTold` | once | After 250 ms the client rightly sends a probe, which the test counted as a second request. | It runs on the fake clock, as do its three neighbours. |
| `TestLeasesAndWatchesOutliveAPausedMember` | 1 of 10 | Beside ten other clusters a change of leader took up to 8 s, and its lease lasts 6. | It runs alone: 0 of 100, with the second renewal always within 2.8 s. |
| `TestPrefixLimits`, `TestAccidents` | never; found by reading | One needed most of a real second to be awake, the other a request to arrive in 400 ms. | The fake clock, and waiting for the request. |
| `etcdnode`'s pauses | never; found by reading | SIGSTOP returns before the threads stop, so a write could still find a majority. | The rig waits until they have. |
| `TestEveryStepOfAWrite`, since 9d547ca | 5 of 12, with no pauses | It numbered calls as they arrived, and the read-ahead starts in the same instant as the bucket's create. So it could hit one twice and miss the other. | It names each call, and demands that it is reached. The same 20 to 23 steps; 0 of 48. |

No limit or seed changed, and no assertion was dropped. Ten bugs planted in the bucket's client and in the stand-in fail the tests that were
rewritten. An eleventh, a watchdog left running between two reads of a body, does not: no test pauses there.

A wrong lead: `etcdnode` at first reported writes without a majority. My pauses ended with SIGCONT to the whole process
group, which also woke the members that the test had stopped.

`make unit` now runs the models, which want every core and need no real time, after the packages that do need it. The
commit log's timed simulations run side by side, and give the same figures from run to run.

The end-to-end tests were left one after another: nearly all have a limit on the real clock. The narrowest margin seen is
the modest user's share of a slow bucket, 0.29 to 0.35 in 15 runs, against a limit of 0.25.

## Left

`directory`'s tests could fail if their process stopped for about two seconds. [That has been mended](bugs/pauses-fail-tests.md).

`TestSeeds` does not quite repeat itself: calls of one instant come in any order, so its counts differ by about 1 in 1,000
from run to run. A violation that it finds only once is still the store's.

## Side by side

By f312874 `.ci/run` took 20 min 56 s on 32 cores. Package `test` was 907 s of that, because its tests ran one after another, each with a cluster that mostly waits
for a fault to pass.

| option | verdict |
| --- | --- |
| shorter faults, or fewer of them | No. That changes what the tests prove. |
| `t.Parallel`, at Go's default of a test for each core | Not tried. A cluster is dozens of processes, and many tests bound a stall on the real clock. |
| **`t.Parallel`, with one test for each eight cores** | Chosen (`labtest.RunSideBySide`). That is four at a time on 32 cores, and one on fewer than 16. |

Eight is a round number, and no other was compared with it. The clusters are not pinned to their cores, and they share one disk. One test runs alone, because it takes
every process under its own for its cluster's. A new test that lacks `t.Parallel` also runs alone, so forgetting it costs only time.

| package `test` | cores | load average | tests | took |
| --- | --- | --- | --- | --- |
| one after another, before | 32 | not recorded | all passed | 907 s |
| four at a time (`-parallel 4`), with one test more | 20, shared with other work | 20 to 95 | all 46 passed | 319 s |
| two at a time, by the rule, at 7182cd3 | the same 20 | 52 to 196 | all 52 passed | 603 s |

The second run gave each cluster fewer cores than the rule does. With its 319 s in place of the 907, `.ci/run` would have taken about 11 minutes. Later the whole passed on a clone of e9f2d6b in 10 min 56 s, beside three runs of the checker, with warm build caches and some unit tests' results cached. The longest test is the tour of every fault, at 190 s, and where it falls in the order is chance.

`make planted` follows the same rule. Its two bugs that are caught by a stall run alone, since a neighbour's load could cause a stall and pass for the bug. At 1bfad5e, four at a time
on those 20 cores and at a load average of 48 to 201, it caught all 31 bugs in 11 min 32 s. Their times add up to 29 minutes, so the old timeout of 30 left a small machine no slack.

**No run of the checker had the default cache.** The checker turns the cache off, and one run gave it 24 MiB. `TestThePromisesHoldWithTheDefaultCache` now kills and pauses
instances and gateways with 256 MiB. In its first run it checked 3.5 GB, of which instances and the bucket sent 0.2, so the caches served nearly all.

## The race detector crashed in tests that speak HTTP on the fake clock

A run of the suite failed in `internal/metadata/identity` with `ThreadSanitizer: CHECK failed`, and within 60 repeats six of its tests crashed or failed. All came from gRPC's `bufconn`, which starts timers that are due at once.
Go runs two such timers of one bubble with one context of the detector (golang.org/issue/78156). One could also fire late, and cancel the server's next request. `backingtest.Listener` replaces it, and starts no timer.
No demand changed. 150 repeats of each test then passed. A count of such timers over all tests on the fake clock showed one more large source, `sleep.For` with no time to wait, which now starts none.

## From 21 minutes to under 15

At fb2cb0c `.ci/run` took 1,296 s on 32 cores, and stopped at the first stage that failed. Package `test` was 649 s of that, the clients and the installation 125 s, and the
slowest model 215 s. Most of it is waiting: the tests of package `test` add up to 2,476 s, in which they use 1,460 core-seconds.

| change | gain | how known |
| --- | --- | --- |
| a cluster for each five cores, not eight | 181 s | Six at a time, package `test` took 468 s, and all 87 tests passed, beside other work at a load of 14 to 200. |
| the models and the simulation run beside the clusters, at the lowest priority | up to 215 s | their own times |
| lint, the clients, the installation and the stack run side by side | about 100 s | their own times |
| the four slowest packages of `make unit` start first | about 40 s | `s3api` takes 150 s, and was the 50th to start |

No test changed. Under 24 cores the stages still take turns. `make planted` keeps eight cores for a cluster, since its runs have more clients.

Not chosen: the clients and the installation beside package `test`, which would save 90 s more. They take every core for moments, at a priority that a cluster does not outrank.
Nor can the longest test be made to start first, since Go wakes parallel tests in any order. If the tour of every fault comes last, it adds about two minutes.

`make quick` took 130 s at its first run, with no test's result cached, at a load of 100 to 200.

The first whole run, at 799dabb, took 792 s beside other work, of which package `test` was 472 s. It failed, and listed all five failures, in two stages. The new order has not been run on two cores.

## A process for each test

Three runs of the suite in a row failed, the last two only because a test starved in its own process. In the last, a copy of 5 MB in memory took 57 s and met the limit of a commit.
Go runs a package's serial tests first, and then up to 32 parallel ones at once. In `s3api` that was 170 s on one core, and then a burst of 25 s in which
the collector's cycles took up to 0.7 s each. A test of 3 s took 10 s there on a good day.

| option | verdict |
| --- | --- |
| `t.Parallel` taken from each heavy test, as was done for the agent's disk cache | It cures one test after each failure, and makes the serial part longer. |
| `-parallel 4` | Not tried. It would end the burst, but the serial part would stay, and so would the list of slow packages that start first. |
| `synctest` everywhere | It is right where it fits, but these tests use the kernel's sockets, real disks or other processes. |
| **a process for each test, with one queue for all packages** ([`test/apart`](../test/apart/main.go)) | Chosen. It is a program for `go test -exec`, so building, vetting and reporting stay Go's. |

| `s3api` under the race detector, at a load of about 45 | took | user and system time | the test that had failed |
| --- | --- | --- | --- |
| in one process | 198 s | 337 and 147 s | 9.8 s |
| apart, twelve at a time, with the build | 64 s | 278 and 78 s | under 3.9 s |

Each is one run. The other real-clock packages, 1,551 tests, then took 250 s at twelve at a time. A test gets four threads, so at most four of its subtests run at once.
The Makefile lost its list of slowest packages, the stage in which the agent ran alone, and the three stages that gave the simulation's tests processes by hand.
The cost is that results are not cached, so `make quick` still uses plain `go test`, which needs no race detector.

That run found another cause of chance failures: **a data race inside etcd 3.7.4**, when a member that is still starting refuses a snapshot. etcd closes the request's body while `net/http` reads it,
and its `Close` reads a count only to choose an error that nobody looks at. The members' rig [suppresses that one function](../internal/metadata/member/testdata/harmless-races.txt).
A trial program with that race and another one reported both without the file, and only the other with it.

`TestALostPartIsAskedForOnlyByTheDownload` failed in 3 of 800 runs at a load of 120. A reader of a lost part pauses before it fails, and the part could come back meanwhile.
Pebble then gave that stale failure to a later reader of the same table. The reader now looks again after its pause: 0 of 800, with the test unchanged.

## Which tests still sleep on the real clock

A search for files that have `time.Sleep` and lack `synctest` found 120 at b4d63ebe, and 129 at 62376a93. That count misleads in both ways: the simulation's 15 files sleep in a rig that is in a bubble,
and a file can have tests of both kinds. So every `time.Sleep` in a test was made to print its file if the year was later than 2020, and all packages but those of `test/` and the simulation ran once.
At 62376a93, 75 files slept on the real clock. The 28 files of `test/` that sleep were counted by reading, which makes 103. A loop that polls and happened not to wait is missed, and so is a wait for a timeout.

[`test/memnet`](../test/memnet/memnet.go) then gave rigs a listener and a dialler that are in memory inside a bubble, and the kernel's outside. So a test moves by being wrapped, with no other change.
That moved 46 tests, and freed 18 files. `awsconfig` went from 18 s to 0.1 s. Each moved test passed 20 times under the race detector.
To see that they still bite, four limits were taken out: of listings, of linked batches, of a key's life and of a call for credentials. Five moved tests that guard them were run, and each failed.

| the 85 of those files that are left | files | why |
| --- | --- | --- |
| `test/` | 28 | They run real programs. |
| `member` and its client, `directory`, `keylock` | 11 | They run etcd, whose servers open their own sockets and files, and most members are processes that get signals. |
| `network` and below, `fleet/link`, `linked`, `lab/cluster` | 10 | They test what the kernel does with sockets: hang-ups, parking, unsent bytes and filters. |
| `s3api` | 6 | Five have tests of full sockets, a hung FIFO or the heap that connections hold. The sixth has the polling of a rig that both clocks use. |
| `fakelambda`, `fakes3` | 4 | They start processes and kill them. |
| `tables/fulldisk_test.go`, `spool`, the access log | 3 | They need a full disk, a pipe that hangs, or a library's goroutine that never ends. |
| `agent` | 10 | Its rig has real gateways, and the agent dials them with a `net.Dialer` of its own. Its two slowest tests wait about 30 s each. |
| `datapath`, `gc`, `gateway/cores_test.go` | 13 | Their rigs call other nodes through `network.Network`, which dials only the kernel. |

The last two rows cannot move by a change of tests alone. Many of their tests could if the agent and `network.Network` took a dialler, as the bucket's client does.
That was not tried. It would also take their reads off `nonblock`, through which every node's bytes really pass.

**What went wrong.** Two tests had a transport of their own, which dialled the made-up addresses on the real loopback and was refused. Those addresses now have ports beyond TCP's range.
One test had relied on a dialler that ignored names, and so looked `gateways.s3.example` up in DNS and failed. It now has such a dialler of its own.
In the counting run, at the lowest priority on two shared cores, `TestAnUnfinishedHeadHoldsNoMoreThanItsConnectionsPrice` failed: 3 KiB were held for each connection and none counted. It had taken 46 s in place of 10.
The likely cause is that the server had by then dropped the silent connections, which left only the test's own ends on the heap. That was not proved. It passed in two other runs, of 27 and 17 s.

## `make quick` has a package for each two cores

In that starved run the packages took 1,639 s in all, which eight at a time is 205 s, and sixteen at a time 102 s. Most of it is waiting, so `make quick` now runs a package for each two cores, where it was four.
The slowest package then sets its time. On two shared cores `commitlog` takes 56 s, `s3api` 82 s since its tests moved, and `directory` 85 s, while `agent` and `member` took 118 and 139 s when starved.
These figures are no timing of `make quick` itself.
