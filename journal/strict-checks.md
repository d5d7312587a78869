Stands

# Making the checks strict

A review of ced245f listed 24 checks that proved less than they seemed to. This is how each stands. [test-changes.md](test-changes.md) has the changes to existing tests.

## The checker

| what was weak | now | what is still not strict |
| --- | --- | --- |
| An announced part that is taken for durable was missed | Episode `denied-segments` fails segments on purpose, and the run fails unless such an upload was listed. The planted bug is caught | CI does not run `make planted` |
| Only PUT and DELETE were given up, by few clients, and no linked key | `--quitters N` gives up every kind of write in both kinds of bucket, and `--late` delivers writes late | The suite has `--retries` and `--late`, but not `--quitters`. The runs below had about 50 quitters, and the planted bug's has 100 |
| No cut of clients, one-way cut, refusal of one node or loss of power | Episodes `clients-*`, `one-way-*`, `refused-*` and `power-*` | They are played only if picked, and not in the suite. A loss of power keeps what the object server had not synced |
| The soak had no agents, linked buckets, expiring keys or retries | The clients can run together; [promise-checks.md](runs/promise-checks.md) has such runs | A soak is run by hand |
| The suite ran the checker without agents, long episodes, `--retries`, `--transfers`, `--parts`, `--chores`, `--slips`, `--days` or `--idle` | `test/clients_and_episodes_test.go` has seven short runs with all of these | They have one long episode of nine, and agents meet only pauses and kills of gateways and agents |
| Any write's 503 through an agent was excused, for up to 30 s | It must name the victim, and come within the guide's time (`RuleAgentGivesUp`) | That time is 4 s, or 10 s if the gateway has lost only the bucket |
| A victim could fail with any status until 20 s after its fault | Only with 503 or a broken connection, and only until it serves (`RuleExcuse`). A member is lost only until it serves | A fault of the bucket still excuses 503 for 20 s after its end |
| No outage of the bucket outlasted the 30 s of `RuleNoHang` | Episode `cold-outage` lasts 40 s, beside 600 cold readers | Not in the suite. It [passed once](runs/promise-checks.md#the-checkers-own-mistakes) |
| `RuleGoodput` failed by chance | [Its window](test-changes.md#the-window-of-a-backlog) holds whole writes, and only the store's own bucket is capped | `backlog` and `wide-overflow` are not in the suite |
| Clocks were ten minutes wrong at most, and clients asked only If-Modified-Since | Episode `skew-by-days`, beside a lifecycle rule, and the other conditions by date. Both are in the suite | |
| Nothing counted the blocks that a fault met, and no bug was planted in reading ahead | A run with `--stream` fails unless a gateway's fault met a download half way. Such a bug is planted, and caught | It counts downloads and not blocks. Nothing counts what was read ahead |
| Any stall of a second showed that a fault bit | A request that needed the victim must fail, or wait until the fault's end. Planted bugs that a failed request would catch run alone | |
| With the default cache, the demand for bytes from instances failed by chance | `--working-set` reads more than the caches hold | Not in the suite, whose run with `--rivals` keeps its cache of 24 MiB |
| No crowd met another fault or a linked bucket, or sent small requests | `--slow-clients` has those habits, and a mixed crowd meets each episode that `--only` picks | The suite still has 250 clients for 12 s, with no other fault |
| Much was not checked under faults | The access log (`RuleLogged`), paged listings, draining, and a linked bucket that fails alone | The last two are not in the suite's runs of the checker. Encryption, roles, salvage and mixed versions have no client or episode |

## Other tests

| what was weak | now | what is still not strict |
| --- | --- | --- |
| Six fixes had no test | Each has one (4c70a32) | |
| `SendersThatStopKeepNobodyWaiting` had a hung upload only beside 70 senders | Also beside 1,000 | [Without a scratch disk](bugs/write-amid-stalled-uploads-without-a-disk.md), one case is an expected failure |
| The simulated day's 95 % had become 75 % | It is 95 % again, and [holds](bugs/full-pool-serves-less-from-memory.md) | |
| The test of a part and its completion gave its client 1 ms | A twin has no delay | The twin is [allowed to fail](bugs/complete-overtakes-a-confirmation.md) |
| Nothing bounded the wait for a turn at the cores | `TheWaitBesideBulkWorkIsBounded`, `BulkWorkWaitsForTheCoresAndSmallCallsDoNot` | No run of the checker in the suite has slow links |
| `directory`'s tests failed if their process stopped for 2 s | Their leases lapse only when a test says so, and one does | They still run on the real clock |
| `WithNoGatewayEveryRequestGets503InTime` shared its process, and `TestSeeds` does not repeat exactly | The first runs alone | The second is as it was |
| The times at 100,000 objects asserted nothing, and skips went unnoticed | `make large-catalog` asserts them. `make test` lists its skips, and fails on an unknown one | The first is run by hand, and no run of it is recorded here. Skips that depend on the machine are allowed |
| No test reached two workarounds for etcd's identities, a pause between two reads, or a 409 from the bucket | Each has one (1de99d5), and episode `conflicting-writes` is in the suite | |

## The runs

All were on six cores of a machine of 32, at load averages of 35 to 145.

**`make planted` passed at a13b260**, in 34 minutes, with two clusters at a time on four cores. But one of its 46 catches was false. Since the leader looks for each write's segments, the planted early
acknowledgement only made the first PUT fail, and the run's missing audit passed for lost data. The bug now puts off that look too, and is caught with 67 keys lost. A run that broke off no longer counts as a catch.
The linked read that goes on in a new version, once missed, was caught 63 times. The other catches by `RuleDurable` each named a key that could not be read.

**The suite's seven short runs** take about 650 s together, or under three minutes four at a time. In their final form each passed at least four times, mostly on two cores a cluster. Their drafts failed three times:

| run | failure | cause | what was done |
| --- | --- | --- | --- |
| `--slips` | It broke off | A gateway truncated the log between the checker's listing of an entry and its reading | The checker leaves out what has gone meanwhile |
| `--slips` | Four PUTs got 503 | [A bug in the store](bugs/restarted-leader-testifies.md) | It is fixed |
| `--idle`, with an agent | 327 MB of garbage were left | By reading: the finale kills the agent, whose leases last as long as its tickets. Those take 15 real minutes or more at any `--time-scale`, and the wait was 40 s | [The draft was split](test-changes.md#the-suites-short-runs-of-the-checker) |

Four more runs passed once each, and were left out of the suite for their time. Each had `--seed=1 --clients=8 --rate=30 --time-scale=120 --min-ops=500 --up=--gateways=2 --up=--max-instances=20`, and:

    --only='^(one-way-member-.*|refused-.*|power-.*|drain|clients-cut|clients-unheard|conflicting-writes)$' --quitters=48 --up=--agents=1
    --only=^linked- --linked --quitters=54 --up=--agents=1
    --only=^storm-at-the-rate-limit$ --up=--shared-prefix-limit --idle
    --only='^instances-(pause|corrupt)$' --duration=40s --working-set=768 --up=--gateway-cache=256MiB

**One run with all kinds of client failed**, at 2a5b37d with seed 101568324. It had 182,875 operations and 185 faults, and no wrong answer.

    mayfly check --duration 5m --clients 32 --rate 200 --up=--agents=3 --retries --late --parts --linked --expiring-keys --chores --up=--tls --up=--https

- 14 writes got an agent's 503 after 4.05 to 4.71 s, where 4 are allowed. Each had begun 0.3 to 1.8 s before its gateway's fault, and the rule counts that time too. A lighter run of `long-gateway-cut` passed, at 3.60 s.
- Two linked PUTs got SlowDown. The access log shows that a gateway which had just been cut off finished a PUT of that key, so it presumably could not release the lock.
  The checker excuses that after a direct write, but does not know which gateway served an agent's successful one. The excuse was not widened.
- Just under half of the reads were of striped objects, since `--chores` lists so much.

The first two were the checker's mistakes, and [its rules were replaced](test-changes.md#two-rules-for-writes-through-agents). Judged again, the same history breaks only the third demand.
That one now [leaves out those listings](test-changes.md#the-checkers-rules-for-locks-long-copies-wrong-clocks-listings-and-leases). The history was not kept, so it has not been judged by that.

**A looser demand was not taken.** It would have let a read show that a fault of the bucket bit, where a write must now. In a tour, the bucket's kill and its pause each held 16 writes, so there is no need.
