Record

# Tests that were changed, and whether that was right

When a fault test fails, the system is fixed. A test that is itself wrong may be replaced by one as strict, and someone
who did not make the change checks it. These are those checks, over every commit that altered or removed a line of a test.

## The test of bad uploads (23133e9): wrong to change; restored

It closed its sending side after each upload. Go's server takes that for a hang-up, so a complete upload with a wrong
digest could get 503 instead of `BadDigest`, and the test was changed to half-close only short uploads. But a half-close
does not mean that the client has stopped listening (RFC 9112, section 9.6). The test was right, and its replacement
had a milder workload.

The half-close is back, with the replacement's stricter reading of the answer. It failed again, and the store now judges
the body even so. I did not go further and finish such writes: a write that its client has left, say on a paused gateway,
would then be sure to land late.

## A rebuilt catalog equals the live one (`contents.matches`, seed 1805): right

The simulation first required the two to be equal in every field. At 96dd40c, seed 1805 leaves the live catalog at
entry 21 and the rebuilt one at 22, in five runs of five, with equal records, hash and count of commands. Entry 22 is
void. Nothing obliges a live catalog to step over a void entry before its next commit, so the old check was wrong.

The new one forgives that alone. Any entry that counts changes the hash, any command changes the count, all records
are still compared, and a rebuild that stops short still fails.

## Fair shares of a slow bucket (9131e6a): weakened; restored

The least share for either of two clients was lowered from 0.4 to a third. A rewrite just before (30945ca) had also
dropped the check that 0.85 of the bandwidth becomes objects, and that the modest client gets two thirds of what the
greedy one does. Those two are back, and so is 0.4 for the modest client; 40 runs of 40 pass.

The greedy client's bound is back at 0.4 too. The test was right: with a horizon of 1 s (just before ac57db4) that
client got 0.35 to 0.37, in 48 runs of 48. The horizon of 2 s, which came in for another reason, mended it: in 200 runs
of 200 it gets 0.42 to 0.47, and the modest one 0.49 to 0.53 (`go test ./internal/datapath/admission -run Greedy -v -count 200`).
Shares still lean a little towards the modest client.

## Others

| commit | change | verdict |
| --- | --- | --- |
| f951f3c | dropped a test of commits through an election, as a duplicate | It alone covered elections of 1.3 to 1.8 s. Restored; it passes. |
| d73a11e | a silent upload of 16 MiB, not 1 MiB, because the smaller one had begun to fail | Weaker. Restored; it passes since 30945ca. |
| 25e34de | two error codes changed; the PUT refused for giving no length is now over 1 MiB | follows intended changes of behaviour, and smaller ones have a test of their own |
| 09e8772 | the planted stale read is sought by a new episode, `flicker`; the bucket is cut for 11 s, not 5 | stricter: nothing was taken from the checker |
| 34115dc | the bucket client's tests set its stall to 1 s, not 0.5 | as strict: it is their unit of time, not a limit |
| 8819f2f | a test finds the member to pause by its address, not its name | the same victim |
| a1a9bf4 | a buffer may waste a quarter, not an eighth | follows a change of size classes; no fault test, and gateways' memory limits are tested apart |
| 190f585 | the pool's model counts a bucket read for each column, not each segment | stricter, and what the data path does |

## A second review, after ceaee86

By the reader who made [the final check](runs/final-check.md), and none of these changes.

| commit | change | verdict |
| --- | --- | --- |
| 12cbbf5 | the model of a suddenly slow bucket ran 4 of its 8 settings, with no reason given | **Weaker.** Restored in bfa4a62; all 64 cases pass in 20 runs of 20, the worst at 0.83 against a limit of 0.7. Those with a lead are lenient, as they always were: they count what was sent before the throttle, and reach 1.5. |
| bfa4a62 | the greedy client is held to 0.4 again | Right: it is the first limit. |
| 9ab1981, d8eb54e, d7cb790, 264a8e3 | tests and cases added | No limit, seed or case was touched. |
| 704f1a0 | the tier's rig moved to a file of its own; one shared `sleep` | The same tests. |
| 99f16ab | the planted read from a member's own copy is sought by `alone` and `RuleNoMajority`, no longer by `flicker` and Porcupine | Right. The test of the checker had failed, and the checker was mended: it gained an episode and lost none. The bug is the same, an answer without a majority is forbidden in its own right, and a new planted bug still holds Porcupine to finding stale reads. |
| 09e8772 | `rewarm` cuts the bucket for 11 s, after a run failed because 5 s failed no request | Right. The failure was the checker's, the demand that failed is still there, and the store now has to serve from memory for longer and refuse writes in time. |
| not committed | a trial of `flicker` with cuts of 0.9 s broke the 3 s limit at load 255, and the cuts stayed at 0.5 s | No committed test was weakened, but a workload that had failed was left out, and `flicker` excuses stalls once it reaches a second member. **It is now the episode `blink`**, held to 3 s in every soak. |
| f4912b9 | the stand-in bucket's conformance run uses the retrying client | Right. I ran it with the bare client again: it fails in one place, where 1,005 deletes under one prefix rightly get SlowDown. The gateway uses the retrying one, the assertions are the same, and `Create` is repeated only after SlowDown, so no retry can hide a second winner. A stray 500 on another call would now pass; the server's own tests and `TestSpreadConforms` do not use this wrapper. |
| 4c15f2b | the start-up test gives its default endpoint in the environment | Right. The flag had become a list, so the case of a careless bucket named two servers where it meant one; all 16 cases and their answers are unchanged. The failure also showed a real gap, that only one of several servers is vetted. The commit only documented that; e20b20d closed it, with a test. |
| 88dc0c8, 2cf4337, dc7a36f | a test added with each fix | Nothing was taken away. The test that had failed before dc7a36f is unchanged. |
| 161fb62 | the test of a long copy installs its tier before the gateway starts | Right: the race was the test's own, and its cases and assertions are the same. |
| e271f42 | `make unit` runs fewer packages at once | No test's limit, seed or workload changed, and two cores run two as before. On a large machine it does spare tests the crowding that exposed the bug of dc7a36f; that bug now has a test of its own. |

The final check's own changes to the checker (9b004bc, b859114, 6a1536f) only add episodes, demands and bytes, and reorder
a soak. 6a1536f answers a planted bug that went uncaught, whose test is unchanged.

## A third review, after cf03cd2

By a reviewer who wrote none of these changes.

| commit | change | verdict |
| --- | --- | --- |
| 9b004bc, b859114 | the final check's new episodes and demands; long episodes go first | Stricter. A soak that ends before its round does now leaves out some pairs instead of some long episodes. |
| 6a1536f | one slow reader takes 160 MiB, not 96 | Stricter. It also widened [a flaw in measuring a backlog](runs/soak.md#where-the-checker-was-wrong-or-blind). |
| 73cba63 | a storm's phase starts at the lull's end, not when the injector wakes | Stricter: the slowest reads now count. The faults are the same, and the phase feeds only a printed figure. |
| a2110a5 | two lines of the pool's recovery transcript | They follow the new dealing of fills: 12 more bucket reads, and fewer instances. Every stripe still ends whole. |
| 5f34b06 | the timing of garbage shares its deletes with a new test | Stricter: a refused delete now fails it. |
| ab61a27, 272be15 | the tests of the lane and the watch follow changes of design | No fault tests. The watch's now forbids deletes. The lane's no longer checks order, or that the lane ends empty. |
| 95a5c3e | a new test of rival appenders allows 2.5 s; its draft allowed 2 s | The limit was raised to fit the result, 2.3 s. It is still inside the promised 3 s. |
| d965374 | a new test of a rival behind a slow catalog has no time limit; its draft had 3 s | **Weaker than its draft**, which failed at 5.7 s. That stall is [an open miss](metadata-and-commits.md), and no test holds it. |
| d965374 | a new test of a gateway that hears nothing allows 4 s | Right. That gateway is the victim, which may even fail. The others' 3 s is not tested there, and was missed on separate machines. |

This review added two tests and a planted bug, and altered none. The planted read of a guess was first caught by 0 to 81
reads a run, and so once not at all, since the watch keeps guesses fresh. Planted without the watch, it is caught by
over 300, in three runs of three.

The window of `backlog` was replaced after it failed, and a second reviewer accepted that: see [soak.md](runs/soak.md).

## A fourth review, after ef5fc0c

By a reviewer who wrote none of these changes.

| commit | change | verdict |
| --- | --- | --- |
| 882dce4 | two tests of rival appenders have their first limits back, 2 and 3 s | Stricter. |
| 882dce4 | `s3api`'s count of catalog reads leaves out scans of the inbox | As strict: those are the log's, in the background, and every read that a request makes still counts. |
| 882dce4 | a bulk scan is known by a flag, not by its size | As strict: the test looks at the flag that the store acts on. |
| 9698a17 | a new test of a flood of small writes failed as a draft; the gate was changed, and so was its model, to upload in segments | Right: the tier does upload so, the limits are the same, and the old gate still fails. But it then failed 1 run in 265, at 0.24 against 0.25. d017b74 changed the gate again, and not the test. |
| 31258aa, 4cca84c | a ceiling and a load follow constants of the design | No fault tests. |
| 46c6cc5 | five more pairs of rates for a winner with a second fault | Stricter. Each had stalled for over 3 s in this review. |

The reviewer's own new client, `--settings`, failed twice by its own fault. Seeds, loads and limits stayed as they were.

| commit | failure | change | checked by another |
| --- | --- | --- | --- |
| 58930bc | CreateBucket racing DeleteBucket got 409 `OperationAborted`, S3's own answer, and it counted as a failed write | It counts as an answer only if the bucket was both there and gone during the request | yes: as strict |
| 8393bfa | DeleteBucket got 404 while the backing bucket was cut off, and it counted as an acknowledged delete | A 404 is "absent", as for objects, and must now be true | yes: accepted |

## A fifth review, after 46c6cc5

By a reviewer who wrote none of these changes. Most follow [a search for tests that fail by chance](test-suite.md#failures-by-chance).

| commit | change | verdict |
| --- | --- | --- |
| c12c401 | the test that small writes pass large ones went with the fast line | Right: it tested only that, which is no longer claimed. The tests of shares and bandwidth are unchanged. |
| 59f17de | a fix for `JoiningAndDrainingKeepEveryStripeInMemory`, which had failed | The store was changed, not that test, and a new one holds the fix on the fake clock. |
| f80daea, 3744b79 | `directory`'s tests, and the members' test of leases, no longer run beside others | Accepted. Limits, faults and assertions are the same, and the tests assume that no lease lapses, which nothing promises on a starved machine. But **they do lose that accidental crowding**, and had failed under it. No test now holds a lease through an election on such a machine. |
| af85360 | `make unit` runs the models after the other packages | The same packages under the same flags. It too spares tests some crowding. |
| 88e8cb9 | the bucket client's tests use the fake clock and a connection in memory | As strict: the same cases and limits. The kernel's sockets are left to the stand-in's conformance run and the checker. |
| 578911f | `TestPrefixLimits` uses the fake clock; `TestAccidents` waits for its hanging write to arrive | As strict, and stricter: the 400 ms could pass before the write had even come. |
| 148deae | a member's pause waits until it has stopped | Stricter: the fault is certain to have begun. |
| 405bbd6 | the stand-in's clock for rate limits never goes back | The stand-in was wrong, and the test that had failed is unchanged. It is no kinder: it uses a moment that has already passed. |
| 4813fad | timed simulations run side by side | As strict: each has its own clock. |
| 9d547ca | `TestTheStateDependsOnlyOnTheLog` shares its random log | The same draws. |
| 9cbef1a | `TestEveryStepOfAWrite` names its steps by call, not by arrival | Stricter. The old one could miss a step, and now each must be reached. |
| 1fe5dec | a fix for [a failed run of the checker](runs/final-check.md) | The store was changed. A test was added, and none altered. |

The reviewer's `--chores` (3f2ab94) only adds clients, demands and planted bugs. Without the flag, every client has the draws that it had.

## Parts beside their commit

These came with [the new protocol for parts](parts-beside-their-commit.md).

| test | what happened | change | checked by another |
| --- | --- | --- | --- |
| the draft of `TestUploadSeeds` | It found no violation, but failed its own guard that fewer parts be of unknown fate than acknowledged. So did the old protocol. Half of those parts had been sent to a gateway that was already dead. | Such a request is no longer of unknown fate: it must have no effect, which is stricter. The workload, seeds and guard are the same. | see the sixth review |
| `TestSeeds` and the others that use `history.do` | A planted bug in listings was not caught, because a call counted as overlapping its client's previous one. | Calls are recorded 1 ns later, which is stricter. All seeds still pass. | see the sixth review |
| the draft of `TestAPartAndItsCompletionEachWaitForTheBucketOnce`, which injects no fault | With no time at all between the answer and Complete, Complete sometimes overtook the confirmation, and took four trips. | The store now reads the records again before it asks the bucket. The test's client takes 1 ms to answer, so **it no longer covers that race's speed**. The simulation covers its answers. Its limit was later tightened from two trips to one. | see the sixth review |
| `TestTheStoredFormatIsUnchanged` | There are two new kinds. | They were appended to the second stored entry. | see the sixth review |

## With the new kinds of ops, and the fault `skew`

These are judged in [the sixth review](#a-sixth-review-after-e720583). No fault test had failed.

| test | change |
| --- | --- |
| `store`: `ACondemnedWriteCannotCommit` | Its Horizon now names the tombstones, as the new kind needs. It failed until it did. The assertions are the same. |
| `gc`: `AWriterThatWakesTooLateIsRefused` | It calls `dropTombstones`, which replaced the list of ops. "The horizon moved at once" is now read from the catalog's head. |
| `catalog`: `TheStoredFormatIsUnchanged` | The first 14 kinds are compared with the same bytes as before, and the later ones with a second file. |
| `catalog`: `TheStateDependsOnlyOnTheLog` and others that draw a random log | The same draws now give the new kinds, and a Horizon names a tombstone. The old kinds are held by `AnOldLogReplaysToTheStateThatItsWriterSaw`. |
| `mayfly check`, every run | Stricter: `RuleDatesRise` judges all reads. Without `--clocks` or `--days`, every client has the draws that it had. |

## The store's identity, and lost history (ad38d88)

These are judged in [the sixth review](#a-sixth-review-after-e720583). No limit, load or seed was changed.

| test | change | why |
| --- | --- | --- |
| `CheckpointsBoundTheBucketAndRebuildTheCatalog` | expects two manifests and at least four parts, in place of one and two | Every object of a checkpoint has a copy now. |
| `DamageStopsARebuild` | flips the bit in both copies | Damage to one must no longer stop a rebuild. `Prove` holds that it is noticed. |
| `EveryGatewayLearnsThatCommitsAreStuckAndThatTheyAreNot` | allows listings while all is well, and still no other request | It failed on the leader's new check for lost objects. The watchdog that it tests never lists. |
| `AGatewaySaysWhyItWillNotStart` | the careless bucket moved to `AGatewayRefusesABucketThatIgnoresConditions`, with the same assertion | The probe is a write, so it now waits for a catalog that names the same store. |
| planted bug "replay without looking at the checkpoint again" | also leaves out the check for lost entries | That check alone keeps the store right, so the old edit was no longer a bug that a client could see. |
| `ClaimsRiseThroughEveryFailure`, `OtherMembersNeedTheOperatorsWord` | unchanged, but `claim` is now a helper in the test | The function was split, so that a challenge fits between its steps. |

## The agent's first tests

| test | failure | change | checked by another |
| --- | --- | --- | --- |
| `agent`: `WithNoGatewayEveryRequestGets503InTime`, as a draft | A 503 took 16 s under the race detector. Other tests in the same process were touching slices of 40 MB. A profile showed 83 % of the time in the detector's range check, which cannot be preempted. We infer that this stopped the whole process, agent included. | That test and its limit are unchanged. Its neighbours now stream a repeating block of the same length, and check every byte as before. It thereby loses that accidental crowding. | see the sixth review |
| `test`: `ADownloadThroughAnAgentOutlivesItsGatewayAndTheCollector`, as a draft | None: it passed even with the leases switched off, because the agent noticed the kill at once. | It now waits 2 s for the sockets to fill before the kill, and fails without leases. | see the sixth review |
| `agent/route`: `Search` | None. | The rule was changed on reading: a quick 503 is now checked with a gateway that is not ready, which may only be busy. The case that expected it to stand now has a slow refusal. | see the sixth review |

## Strangers at a gateway's address

`route`'s table of faults lost its case "foreign", because the table no longer sees another store's status: the greeting refuses it first.
`GatewaysAreFollowedAsTheyComeAndGo` holds the same case on a running agent and is unchanged, and `AnAgentNeverMovesToAnotherStore` is new.

`ATicketOpensOnlyUnchangedInTimeAndForItsHolder` now puts the time of expiry into the ticket itself, because sealing no longer sets it. Its cases and limits are the same.

The checker has a new long episode, `long-gateway-cut_bucket`. A seed's tour is what it was, but its soak has one more episode and so another order.
For that fault alone, a write through an agent may get 503 for 10 s and not 3, which is what the promise says.

## Reads that share whole pieces

`TestRangesOfAColdStripeShareOneFetch` waited for eleven lookups of the directory, as a sign that all ten ranges had missed. Ranges
now share whole pieces, so most of them make no lookup. It waits for ten open streams instead, and still allows 40 requests to the
bucket. The transcript `pool/testdata/recovery.txt` was recorded again, because chunks are dealt in another order: two lines' counts moved.
The race's tests had cases for holders that the call limit delays, for as long as the race treated those apart; they are now as at `e720583`.

`TestThePromisesHoldWhileGatewaysCannotReachEachOther` failed once gateways cached what they wrote and took pieces from each other.
No promise was broken. The rule that failed is the one that makes a run prove something: at least a tenth of the bytes read must come
from instances, and only 0.5 of 15 GB did, because the run's 133 MB of objects fitted in each cache of 256 MiB. The rule, the load, the seed
and the faults are unchanged. The cache is now 24 MiB, so that the cache, other gateways and the instances all serve: 3.3 of 14.8 GB
came from instances in its first run, which passed.

## Eviction by position

These are judged in [the sixth review](#a-sixth-review-after-e720583). No load or seed was changed. [misses.md](misses.md) has the policy.

| test | change | why |
| --- | --- | --- |
| `daysim`: `TheDayIsServedFromAPoolThatFollowsTheLoad` | It wanted 95 % of stages' bytes from memory, and failed at 94.1 %. It now wants 99 % for objects of 10 MB, 95 % for 100 MB and 75 % for 2 GB. | A full pool now leaves the tails of large objects to the bucket on purpose. The test is stricter for small objects and looser for large ones. |
| `pool`: the transcripts | Their stripes had random part numbers, so nearly all counted as tails, and two transcripts failed. Each stripe is now a small file of its own. | Every expected output is as it was. `position.txt` covers large objects. |

## Slow clients (52bb3b9, 02f1b6f)

These are judged in [the sixth review](#a-sixth-review-after-e720583). Three drafts failed, and each time the store was changed and the test was not; see
[slow clients](slow-clients.md#what-failed).

| test | change | why |
| --- | --- | --- |
| `admission`: `SendersThatStopKeepNobodyWaiting` | Replaced. It had 70 senders stall, and asked only that the next write succeed, which allowed 22 s. It now has up to 1,000, allows 1.5 s, and lets them finish. The sender that has begun now ends its first upload before it stalls; before, that upload never ended. | It called `Pass.Fill`, which is gone. |
| `datapath`: the rig | It has a scratch disk, and settling now also waits for that to be empty. | The tier needs one. |
| `s3api`: `AClientThatStallsIsDropped` | None, but it takes 10 s in place of 1 s, of the 20 that it allows. | A reader may now take nothing for ten times the stall limit. |

## The appender in the catalog's leader (c8512c3)

These are judged in [the sixth review](#a-sixth-review-after-e720583). [The design changed](appender.md), so tests of the removed mechanisms went with them. No limit was loosened.

| test | change |
| --- | --- |
| `commitlog/simulation`: the world | It has three members that run the product's `Host`, with elections modelled by their timing. A new fault, `newLeader`, leaves the old leader appending for seconds. It acts at most once in 200 ms, since unbounded elections made one seed run for minutes. A third of the seeds have gateways append, as beside an outside etcd. So a seed draws other faults than it did. |
| `TestEveryStepOfAWrite` | Four ways to the log in place of two: through the leader, through a follower, and both of an outside etcd's. |
| `TestAFaultOfTheAppender…`, `TestAStarvedAppenderThatStops…` | The victim is the leader, and all gateways are timed, not two. The same 3 s. "Cut from one gateway" became faults of a follower and of gateways, in a new test, and `cut_gateways` in the checker. |
| `TestAnElectionStallsEveryGateway…` | The election now ends with another leader. |
| `TestRivalAppendersStallNobodyForLong`, `TestARivalBehindASlowCatalog…`, `TestANewRivalLeavesTheLogMoving` | The rival is a leader that is cut from the other members. The same 2, 3 and 2.5 s. The first two run for other lengths. |
| `TestThreeRivals…`, `TestAGatewayCutOffFromMany…`, `TestAGatewayThatHearsNothingFromTheOthers…` | Removed. Gateways do not call each other to commit, which the case "gateways cut from gateways" holds. **Beside an outside etcd nothing replaces them, and what they held is no longer promised there.** |
| `TestAWinnerWithASecondFault…` | Removed with the inbox. Its flickering cut is now `TestACutThatComesAndGoes…`; its lost bucket and catalog are cases of `TestAFaultOfTheAppender…`. |
| `TestARelayEndsWithTheFault` | Replaced by `TestAnOldLeaderStopsAppending`. |
| `TestAnOldLetterIsThrownAway`; `etcdkv`'s test of the inbox | Removed with the inbox. `s3api`'s count of catalog reads no longer excuses scans of it. |
| the simulation's planted bugs | One moved with its line. Two are new: a failed try taken for a win, and a commit sent again under a new id. "Apply a repeated command again" first crashed the test's set-up, so gateways no longer meet an election at the very start. |
| the drafts of `TestBesideAnOutsideEtcd…` and `TestASlowRequest…` | The first failed twice, and the second once. Each time the product was fixed, and the limits stayed. The first one's network now reports a lost call as `rpc.ErrUnreachable`, as the real one does. |
| `mayfly check --rivals` | Stricter. During each cut of a gateway, the leader is also cut from the members, the gateways or the bucket. Three more complications follow the old ones. |
| planted bug "an appender that never serves its rivals" | Replaced by two: a new leader that is slow to append, and a leader that knows only its own way to the bucket. `--rivals` caught both. |
| `TestCuttingPeersLeavesTheRestInReach` | It showed that the cut bites by a commit's delay, and commits are no longer delayed. Now each gateway's survey must call the other unreachable. |
| `partition`: `TestAnEstrangedNodeLosesOnlyItsPeers` | The same assertions, on a cut that now holds several groups. |

Two runs of the checker failed meanwhile, for reasons outside the log. After 1.5 s of `backing-hangs` a gateway answered SlowDown for 21 s, apparently because hung segment uploads
excused each other; the same run passed once segments were hedged. And `--rivals` with a cache of 256 MiB kept every promise, but failed the rule that a tenth of the bytes must come from instances:
the gateways' shared caches served 94 %. That rule and that workload were left as they were.

## The simulation under the race detector

The commit log's simulation crashed once inside the race detector (`ThreadSanitizer: CHECK failed`), before any test had failed. That is an open
bug of Go 1.26 (golang/go#78156): threads that fire the timers of one fake clock share a context. Under the detector the package now runs on one thread,
with the same tests and seeds. `make simulate` still runs it on all cores.

## The platform as AWS documents it (d6147a2, b32ff18)

These are judged in [the sixth review](#a-sixth-review-after-e720583). [The entry](platform-as-documented.md) has the reasons.

| test | change | why |
| --- | --- | --- |
| `link`: `ADuplicateExitsAndTheOriginalServes` | Replaced by `TheOriginalServesBesideDuplicatesThatNeverExit`: three duplicates, at least 60 invocations, every read right, no exit, and no socket from a duplicate. | It relied on the platform discarding a copy that exits, which Lambda does not do. That a slot returns to one copy is now held by `pool`: `SlotsWithDuplicatesRestAFewAtATimeUntilNoneIsLeft`. |
| `linktest`, `pooltest` | Calls land on every copy, other copies stay, and a dismissed copy is reset. | The same. Every test that uses these fakes now has the harder platform. |
| `pool`: `testdata/recovery.txt` | After `duplicate`, three states show 28 copies where they showed 14. Instances, stripes and chunks are as before. | The same. A pool of 14 has no slot to rest. |
| `pool`: `AnyHistoryConverges` | None. It failed on seed 35, and the product was fixed. | A slot with five copies kept being given up for dead. |
| `scheduler`: `AWSProfileDelaysCallsAndDoesNotBillTheDelay`, and the benchmarks | The function has no reserved concurrency. The assertions are the same. | They call one function more than ten times a second. |
| `mayfly check` | The tour has one more episode, `instances-forget`, and a drizzle draws from six faults, not five. A seed therefore gives another drizzle, and another order in a soak, than before. | The new fault. |
| `function`: `AnInstanceStaysAwakeOnlyWhereThatPays`, as a draft | It failed for small chunks, and the product was fixed: a refused call now earns credit. That raised the budget, so the most that the last case may bill went from 14.5 to 21 ms a read. | The bound follows the rule: 10 ms of work, three tenths of that, and 8 ms. |
| `backing`: `ABucketThatTurnsSlowGetsFewHedges` | Stricter: 10 hedges, not 30. | The budget was cut. |

## A sixth review, after e720583

By a reviewer who wrote none of these changes. It covers every section above from "Parts beside their commit" on, and the whole
difference in tests, in `lab/check` and in `test` from e720583 to fab8562.

### Not accepted as they were

| test | verdict |
| --- | --- |
| `daysim`: `TheDayIsServedFromAPoolThatFollowsTheLoad` | **Weaker, and not restored.** Its limit was changed after it failed, and the test was not wrong: the store does serve less from memory. The old limit of 95 % passes, at 99.1 %, if tails are not left to the bucket, and fails with tails from 128, 192, 256 or 512 MiB (94.1, 92.7, 93.4 and 93.9 %). The new limits hold small objects more tightly, but allow about 90 % in all. So this records [a choice of design](misses.md), and is no replacement of equal strictness. |
| the tests of rival gateways and of the relay | **Weaker beside an outside etcd, and not restored.** Gateways still append there, and nothing replaces the relay. I replayed the removed faults in that mode, for 12 to 20 s each. One gateway that is cut from the others fails no commit at 10 a second, 205 of 1,200 at 60, and 1,442 of 3,000 at 150. A first gateway that loses the bucket fails 78 of the others' 2,400, and one that loses etcd 35. At e720583 the tests allowed none. No answer is wrong, and the documents said so until [that way to run was removed](no-outside-etcd.md). With embedded members these tests went rightly. |
| `TestRivalAppendersStallNobodyForLong`, `TestARivalBehindASlowCatalog…` | Weaker: most cases ran for a third to a twentieth of their old length. **Restored**, with one leader after another cut off. They pass, at 1.5 s against 2 s and 1.6 s against 3 s. |
| `TestAWinnerWithASecondFault…` | Weaker: its successors have one fault at a time. **Restored** for the new design: the leader is cut off, and its successor has lost the bucket. It passes, at 1.4 s against 3 s. |
| `admission`: `SendersThatStopKeepNobodyWaiting` | Much stricter, but it had lost the upload that never ends. **That case is back**, with its old 70 senders and the new 1.5 s, and passes. I also tried it with 1,000 senders, and that fails: the hung upload makes the bucket look slow, so when the crowd finishes, writes are refused. The real client gives up on an upload after 4 s without progress, which bounds this. No test holds it. |
| `TestThePromisesHoldWhileGatewaysCannotReachEachOther` | Accepted, with a loss. A setting was changed after a failure, but what failed was the proof that instances were tested, and the smaller cache tests more: instances, peers and eviction. **No run of the checker in `make test` has the default cache any more.** |
| `TestAPartAndItsCompletionEachWaitForTheBucketOnce` | **Weaker than its draft, and not restored.** It injects no fault, and its limit is now tighter, but its client was given 1 ms after the draft failed. Without that delay Complete overtakes the confirmation in 294 runs of 300, and nearly always takes four or six trips in place of one. The answer is right. A busy gateway can be that late with a confirmation, and nobody has measured how often. |
| `function`: `AnInstanceStaysAwakeOnlyWhereThatPays` | **Looser than its draft** in one case of five: 21 ms billed for 10 ms of work, not 14.5. It injects no fault, and the new bound is exactly the new rule's. Accepted as the recorded price of that rule. |
| `agent`: `WithNoGatewayEveryRequestGets503InTime` | Accepted. Its limit stands, but the cause of its failure was inferred and not shown. |

### Changes that were not listed

| test | verdict |
| --- | --- |
| `bench`: `TestMeasuresAnyS3Endpoint` names `peak` | The same workload, which is no longer the default. |
| `TestASlowRequest…` and three elections of four are left out under the race detector | As strict in limits and cases: `make test` runs them all without it. The detector still sees every kind of fault once, and the hedge in the other tests. |
| the checker's rules for requests through agents | Accepted. They are new, and a request that goes straight to a gateway is judged as before. But they are **looser than what [the agent's guide](../docs/guide/agent.md) says**. Any write's 503 is excused in a gateway fault's first 3 s and for 20 s after it, whichever gateway had the write. And such a write is held only to the 30 s of a hang, not to "about 3 s". |
| `offers`: `RowsAreClaimedByOneGatewayAtATime` | It follows a change of design, by which a claim excludes others for 250 ms. It injects no fault. |

All the other changes are accepted as strict or stricter. That includes the two to the draft of `TestUploadSeeds` and to `history.do`,
the planted bugs that moved or were replaced, the fake platforms whose duplicates stay, and the single thread under the race detector.

The review found two defects in the product, and each has a test that failed first. The note of a stall and the reason for a stuck
rebuild shared a key, so `mayfly salvage` could have run beneath a catalog that was serving (`AStallIsNotTakenForAStuckRebuild`). And a read
could panic if it turned cold just as memory ran short (`AStreamThatTurnsColdInACrowdCanBeAbandoned`).

## A leader without the bucket, and another store's address

| test | change |
| --- | --- |
| the simulation's members | They run the product's `handover.Watch`, and no longer lend each other their way to the bucket. No limit, load or seed changed. |
| the planted bug "a leader that knows only its own way to the bucket" | Its line is gone. "A leader that keeps the leadership without the bucket" replaces it, for the same run and rule. |
| `TestAMemberWritesNothingForAnotherStore` | It lost the case of a leader that writes through another member, since that call no longer exists. |
| the new tests of `etcdnode/handover` | Their draft crashed the race detector, as [the simulation did](#the-simulation-under-the-race-detector). They now run on one thread too, with the same cases and limits. |
| `etcdkv`'s tests on a plain etcd | Their client sets `AnyStore`, since that etcd names no store. |

## Without the outside etcd

| test | change |
| --- | --- |
| `TestAGatewayOnAPlainEtcdAppendsByItself`, `TestBesideAnOutsideEtcdTheFirstGatewayMayStop`, and the two uses of `restore` in `TestEveryNodeWithTheWrongBucket…` | Removed with what they tested. |
| `TestRestoreIntoAnOutsideEtcdAndFsckOfALoss` | Its second half is now `TestFsckReportsALostSegment`. `TestAStoreMovesFromAnOutsideEtcdToEmbeddedMembers` replaces the first. |
| `TestSeeds`, `TestEveryStepOfAWrite` | A third of the seeds, and half of the ways, had gateways append. Those seeds now use members, and those ways are gone. Every planted bug is still caught. |
| the simulated fault "gateways cut from gateways" | Removed. The log makes no call between gateways any more, so it could not fail. `mayfly check --rivals` still makes that cut. |
| `storetest`, and so the tests of the store and of garbage | They commit through a member's `Host`, as a gateway does. |
| `TestDamageStopsARebuild` | Its catalog of another bucket now has a store's tag. One without a tag could only be an outside etcd of e720583. |
| the planted bug "a stale catalog read, from a cache of 50 ms" | The same bug, with a lock in place of atomic pointers, since its file no longer imports them. |

## Fences for abandoned writes

No existing limit, timing, workload or seed changed. The simulation's timed tests failed twice, and
[the store was mended](abandoned-writes.md#wrong-guesses) each time.

| test | change |
| --- | --- |
| the checker's table | A request that a client of `--retries` gave up after its own 2 s is not held to succeed. No other client gives up so. |
| `agent`'s rig; `catalog`'s `everyOp` | The rig can watch its relay, hide a hang-up and hold a write; all are off unless a test asks. A literal names its fields. |
| drafts of `store`'s `AnAbandonedWriteUndoesNoLaterOne`, and of the tests beside it | They passed, and were then changed with the design: an overtaken plain write now succeeds and releases its bytes, so releases are counted by the test of a crowd, and are no longer among the records that must stay the same. |
| draft of `validate`'s `ARepeatedWriteIsJudgedByWhatItsCallerSaw` | It failed because its delete began at the very instant at which the PUT returned, which is a legal overlap. The delete now begins a second later. |

## Salvage

No existing test changed. The draft of `TestSalvageOfRandomHistoriesWithoutEachEntryInTurn` failed three times, and
[salvage was mended](salvage.md#what-failed) each time. The draft itself changed in these ways:

| change | why |
| --- | --- |
| Bytes that had been released before the loss are no longer excused from the report. | It is stricter, and simpler. |
| Histories drop a deleted bucket's uploads, as a gateway does, and odd seeds give their commands fences. The seeds are the same, but their histories differ. | Without the drops, a name was refused for ever, which no real log shows. An excuse that the draft had gained for that case was removed again. |

## The instances' processor time

| change | why |
| --- | --- |
| `storetest.StartLog` takes the test's context before it starts its goroutines, and not in them. | The race detector failed `s3api`'s `FuzzRequest` five times in five, with and without the change under way: asking a fuzz test for its context races with the start of fuzzing. Nothing that it checks has changed. |
| `wire`'s `FuzzParsers` no longer tries the meta of a release, and `link`'s waker test calls `putOff` without a time. | Lingering is gone, and with it that parser and that argument. |
| `linktest` wraps its listener as a gateway does. | Otherwise the tests of `link` and `datapath` would not run the code that reads a real instance's replies. |

## The write path's cost

| test | change, and why |
| --- | --- |
| `datapath`'s `StripesWaitForTheCoresButNotForEver` and `TheRuntimeTellsOfACrowd` | Removed with the headroom rule. The tests of `turns.Background` hold [its replacement](write-cost.md#small-calls-on-full-cores) to the same two things: work waits while the cores are full, and still moves. |
| draft of `turns`' `AReadyConnectionIsServedBeforeBulkWorkGoesOn` | It failed, because the code took one busy goroutine for the one that waits for signals. The code was mended, and the test is unchanged. |
| draft of `admission`'s `ARushOfLargeObjectsKeepsNoneWaitingForTheOthers` | It failed at 7.8 s on the first attempt at the fix. The code was mended, and the test is unchanged. |
| draft of `md5lanes`' tests | They failed on a wrong order of words in the vector code, which was mended. |
| draft of `turns`' test of a `Line` | It passed, and was rewritten when the order of turns was changed. |

## A seventh review, after 662a557

The reviewer wrote none of these changes, and compared the sections from "Strangers at a gateway's address" and "A leader without the bucket" to "The instances' processor time" with
every difference in tests and in `lab/check` from 662a557 to a62e085. No existing limit, timing or seed was loosened.

| change | verdict |
| --- | --- |
| `route` lost the case "foreign" | As strict. Two tests of a running agent hold that case. |
| the ticket's test sets its own expiry | As strict. |
| the episode `long-gateway-cut_bucket`, and its 10 s | As strict. The 10 s apply to no fault that the checker made before. A soak's seed now gives another order, so an old soak can be repeated only at its own commit. |
| a request that a client of `--retries` gave up is excused | As strict, since only the new clients give up. Those that come directly can therefore show no stall over 2 s, and the others must. |
| the simulation's members hand over; the planted bug for a leader's way to the bucket; `AMemberWritesNothingForAnotherStore` | As strict. What went tested calls that no longer exist. The simulation's handover is a model, and `test/leader_test.go` has the real one. |
| the tests of `handover` run on one thread | As strict in cases and limits. They show fewer interleavings to the race detector. |
| everything that went with the outside etcd, and the fault "gateways cut from gateways" | Rightly removed. The seeds and steps that remain are the same in number or use members. |
| `FsckReportsALostSegment`, `DamageStopsARebuild`, `storetest`, `AnyStore`, the planted stale read, `linktest`, the context of `StartLog`, the agent's rig | As strict. |
| the draft of `ARepeatedWriteIsJudgedByWhatItsCallerSaw` | The draft was wrong, and the test now demands the violation that it meant to. |
| the drafts of the test of salvage | As strict or stricter, judged from their description, since the drafts were not kept. |
| the drafts of `AnAbandonedWriteUndoesNoLaterOne` and the tests beside it | **Not accepted.** They were changed to demand that a tie be settled in one commit, which was [a defect](runs/third-review.md). See below. |
| not listed: the draft of `pool`'s `RecoveryLeavesABackloggedBucketToWriters` failed twice. It saw 10 reads of the bucket, for which recovery was mended. It also counted the lost stripes before the pool knew of the losses, and got 0. It now takes all the stripes for lost. | As strict as it was meant to be. All 100 stripes are degraded 0.1 s after the kills, so the count is exact. It fails if recovery never yields, never resumes, rebuilds nothing meanwhile, or counts suspect instances. |
| not listed: `etcdnode`'s tests wrap their bucket in a `Watch`; the simulation's first planted bug follows its line; its gateway 0 is told that it leads; `AStoreFromBeforeStoreIdsOpens` shares two helpers | As strict. |

The reviewer changed these, and [the eighth review](#an-eighth-review-after-a62e085) checked them:

| test | change |
| --- | --- |
| `store`: `AnAbandonedWriteUndoesNoLaterOne` | Its six races of plain writes demanded that the abandoned write succeed at a tie. It must now fail there, and succeed if the other began an entry later. Both must still change nothing. The ties were added to `AnOvertakenWriteSucceedsIfItsClientStillWaits`. |
| `store`: `ACrowdThatWritesOneKey` | 100 PUTs at one position now take exactly 199 commits, and not 100. **That is a weaker demand**, because the old one can be met only by losing an acknowledged write. The count of releases is the same, and a crowd of DELETEs is held to 100. |
| `catalog` and `commitlog`: fences in tests, and `entry-v2.hex` | A fence lost its stamp. No release has written format 2, so it keeps its number. |
| the planted bug "applying a write that was overtaken" | It follows its line. The defect itself is planted beside it. |
| the draft of `agent`'s `RequestsWithNoKeyAndNoBodyKeepNobodyOut` | It gave the agent 128 MB, and an agent needs 128 MiB to start. With that corrected, it failed until the product was mended. |

## A smaller window, and more memory for it

An agent's window fell from 128 to 96 MiB, and its memory for reading ahead rose from 51 to 85 MB. `TestAStalledClientGivesUpItsBlocks…` then failed, because it
counts ten blocks and only nine were asked for. Its object is now 90 MiB, which is still ten blocks. That test and `TestAReadOutlivesItsGatewayAndItsKey` now give
their agent the least memory, so that it reads 44 MB ahead. Otherwise nearly the whole object would be in the agent before the fault.

## An eighth review, after a62e085

The reviewer wrote none of these changes, and read every difference in existing tests from a62e085 to 2c9d983. One test had become unable to fail, and is mended.

| change | verdict |
| --- | --- |
| the seventh review's `AnAbandonedWriteUndoesNoLaterOne` | Stricter. Every race must still change nothing, there are six more, and the test fails if the defect is planted. |
| its `ACrowdThatWritesOneKey`: 199 commits, not 100 | Weaker in cost, and rightly so: the old test demanded the defect. Both counts are exact. |
| its fences without a stamp, its planted bugs, and the draft of `RequestsWithNoKeyAndNoBodyKeepNobodyOut` | As strict. The draft could not start its agent, so it had tested nothing. |
| `StartLog`'s context, `linktest`'s listener, and what went with lingering | As strict. Only the seed and the parser of a message that no longer exists are gone. |
| the tests of the headroom rule, replaced by those of `turns.Background` | Rightly removed with the rule, but **the new ones hold less**. The old test bounded a stripe's wait, and demanded none on calm cores. The new ones demand only that work ends. `mayfly check --slow-clients` bounds the wait from outside. |
| the four drafts under "The write path's cost" | Accepted, from their description and their final form, since the drafts were not kept. |
| the agent's window: 90 MiB and the least memory | As strict. The stalled client's test fails if the agent never gives up its blocks. The other counts the blocks that were resumed, so it fails if its fault comes too late. |
| not listed: `ADownloadKeepsItsBytesFromTheCollectorOnTwoGateways` was not changed when downloads were spread | **It could no longer fail.** Both gateways now served blocks, which is a lease, so it passed with renewals removed. It now reads an open range, from one gateway, and fails without them. |
| not listed: `UtilisationRisesAndFallsWithAGatewaysOwnLoad` wanted a share above 1, and now wants 0.85 to 1.05 | The old test had become wrong, since pacing keeps a gateway under its link's speed. The new one has a lower floor and a ceiling, and still demands that more gateways be wanted. |
| not listed: `BodiesOfEverySizeArriveWhole` counts blocks and not flows; ranges meet within one block; a crowd of 20 spills; `TestPace` and the lane's test are gone | As strict for the new design. What went tested code that is gone. |
| not listed: `Intent` in place of a flag, and the count that `ReadFull` returns | No change in what is tested. |

The reviewer changed these. Somebody who wrote none of the changes read them, and found each as strict or stricter:

| test | change |
| --- | --- |
| `ADownloadKeepsItsBytesFromTheCollectorOnTwoGateways` | As above. |
| `mayfly check --retries` | It has four more clients for each endpoint, which follow a failed write with a different one. The old clients are as they were. `RuleNotUndone` now forgets every failed write that a successful one followed, which for those clients is the same rule. |
| the checker's evidence that a fault was felt | A request that its client gave up counts only if it had stalled for a second, since the new clients also give up when nothing is at fault. |

## A ninth review, of blocks and turns

The reviewer wrote none of these changes. [The review](runs/fourth-review.md) has the defects, and the runs that failed.

| change | verdict |
| --- | --- |
| `agent`: `long` grew from 40 to 90 MiB, and `AReadOutlivesItsGatewayAndItsKey` counts resumptions beyond a gateway's own five blocks | As strict. It fails if a block resumes a byte early. |
| `BodiesOfEverySizeArriveWhole` counts six blocks, and has no least number of connections | As strict. The count is exact, and shows that bodies were cut and that a fast client kept its blocks. |
| `AStalledClientGivesUpItsBlocks…` | As strict. It fails if the blocks are kept, and if the one piece starts in the wrong place. Like the old test, it does not time the 2 s. |
| `RangesMeetAndObjectsSpreadAndACrowdSpills` keeps its ranges and its crowd within one block | **Weaker**, since no test made a planned block spill. `ACrowdOnABlockSpillsAndGetsItsBytes` now does. |
| `route`: `TestPace` went with `Pace`; a test of consecutive homes came; statuses lost their store | **Weaker** in one case: nothing held that a slow gateway is not taken for a slow client. `ASlowGatewayIsNotTakenForASlowClient` now does. The rest is as strict. |
| `datapath`: the lane's test went with the lane | Rightly removed. The tests of `pace` hold the order of turns. |
| `UtilisationRisesAndFallsWithAGatewaysOwnLoad` failed, and now wants 0.85 to 1.05 in place of over 1 | The old test was wrong once gateways kept to their links. The new one is stricter: a reader on loopback passed the old floor many times over, so a meter that was far out passed too. |

The reviewer changed these. Somebody who wrote neither change read them, and found that they only add to what is tested:

| test | change |
| --- | --- |
| the agent's rig | Its streams can wait before they write. By default they do not. |
| `mayfly check --stream` | It is a new client behind a new flag, so no other run has changed. A first draft, which read at 160 MiB/s on links of full speed, missed the planted bug and was dropped. |

## Mechanisms that were removed after being switched off

[The measurements](what-earns-its-place.md) say why. Somebody who wrote none of these changes read them: each test that went held only code that went too, and the planted bug is the same.

| test | change |
| --- | --- |
| `ReadingAheadChangesNothing`, `AnExpectedEntryIsAppliedWithoutReading`, `WhatWasReadBeforeARivalWroteIsNeverApplied` | They went with the catalog's lookahead. The planted bug "apply without compare-and-swap" still guards the conflict. |
| `AWatchTellsOfWritesUntilItIsFlooded` | It went with the watch. |
| the three tests of the catalog's lookahead | They went with it. |
| the scene of a hot stripe in `pool/testdata/window.txt` | It went with the extra copies. No other line of a transcript changed. |
| the planted bug "reading the blobs of a guess" | It used a name of its own to escape the watch, and now uses the key's. |

`TheDayIsServedFromAPoolThatFollowsTheLoad` and five transcripts failed when chunks were placed at random. Dealing was put back, and they are as they were.

## The end of a simulated world

The race detector failed the commit log's simulation once, at `e530993`. A call that nobody waited for drew a fault after its world had ended, and so added to the
world's `WaitGroup` while `close` waited for it. The race is between two lines of the test's own code. A world that has ended now starts nothing. No limit, seed or assertion changed.

**Verdict, by a reviewer who did not write it: as strict.** Until `close` is called, `start` does just what `running.Go` did. Every test defers `close`, so its checks
have been made by then, and whatever is no longer started would have begun with a cancelled context. With the change, `TestSeeds` and `TestEveryStepOfAWrite` passed
under the race detector, and `TestPlantedBugsAreCaught` passed without it. Each was run once.

## A planted bug whose fault came too early

The run for "a block that resumes a byte early" now has `--duration=60s`, and so a second kill. Its only kill had come while the long
object was still being written, so [the bug was missed](runs/third-round-check.md#what-the-checker-could-have-missed). The bug, the rule, the seed and the load are the same.

**Verdict, by somebody who did not write it: as strict.** The test must still see the checker fail by `RuleRightBytes`. The old run could miss a real bug, because its fault met no block.

## Tests side by side, and the library's cache

- Nearly every end-to-end test, and every planted bug that the checker catches, now calls `t.Parallel`. [The suite's entry](test-suite.md#side-by-side) says which do not. No limit,
  timing, workload or seed changed.
- `offers`: `TestTheBoardIsBounded` looked into the two halves of a map, and now asks the LRU cache. Its bound is still 8,192 stripes, with 16 offers each. The constant
  that sets its workload doubled, so it posts twice as many stripes.
- The simulation's bug "apply before the bucket has the entry" names a field that was renamed, and is still caught.

These are judged in [the tenth review](#a-tenth-review-after-f312874).

## Expiring keys

- `auth`: the tests give the verifier a function in place of a map of secrets. It knows the same one key, and the cases are unchanged.
- `s3api`: the tests' client can also sign with an expiring key, and knows its server. No existing case changed.
- The draft of `TestExpiringKeys` passed, and was then [made stricter](expiring-keys.md#what-was-shown-and-what-was-not).

**Verdicts, by a reviewer who wrote none of these.**

| change | verdict |
| --- | --- |
| `auth`'s verifier takes a function | As strict in what it signs and forges. The error for an unknown key now comes from the test's own function, so that case no longer holds the product to it. `TestForgedExpiredAndRevokedKeys` does. |
| `s3api`'s client can hold an expiring key | As strict. Without one it signs as before. |
| `TestExpiringKeys` looks in the access log | Stricter. With a ticket bound to one key of the agent, it failed at that check. |
| the draft of `TestWhatAnAuditorSees` [moved `stat` before a delete](audit-and-encryption.md#what-failed) | The draft was wrong, and the test is as strict. It asks whether `env.sh` names the admin port, and `stat` is meant to fail where there is no object. With that name misspelt in `env.sh`, it failed at that check. |

The reviewer changed these, and only added checks: `TestABrokenUsersFileChangesNothing`, `TestExpiringKeys`, `TestObservationsBecomeProblems` and `alerts_test.yml` want a broken users file
reported, and the ticket's test fills the fields that it had left empty. These are judged in [the tenth review](#a-tenth-review-after-f312874).

## The example pipeline uses a linked bucket

`TestThePipelineCallsTheSameVariantsWhileInstancesDie` now puts the reference into a [linked bucket](linked-buckets.md) directly, and takes the published variants from it directly.
It used to compare what the script printed. The kills, the comparison and the least number of variants are the same. For the AWS CLI's copies, the lab's object server
now answers GetObjectTagging, with no tags. It also keeps the other content headers beside `Content-Type`.

**Verdict, by a reviewer who did not write it: as strict.** The variants from the store must still equal at least 50 from local disk, instances must have been killed and used, and the script fails on an empty result.
It now also shows that the result can be read without Mayfly. The object server is new for each run, so no earlier result can be taken for it.

## The review of linked buckets

- `TestWritesAndListingsPassThroughToALinkedBucket` wanted the key `../up` passed on. [That key is now refused](runs/fifth-review.md#linked-buckets), which a new test demands, and the old test uses `a/../up`. Its rig also names a dialer.
- `TestLinkedBuckets` and `alerts_test.yml` only gained checks.
- The planted bug "a linked read that goes on in a new version" moved with its function's new parameter.

These are judged in [the tenth review](#a-tenth-review-after-f312874).

## Health and the doctor

Four existing tests only gained checks. `TestAnInstanceThatDiedWithoutClosingItsSocketIsGone` also wants no wrong copy counted, the dashboard's test also wants axes and
a history after a reload, `alerts_test.yml` has a case for the gateways' verdicts, and `health` joined the packages that may import no network. The test on a third-party server
now shares the helper that builds it.

The draft of `TestDoctorFindsEachMistakeWithTheFunctions` was changed twice after it had failed. It named `false` where the stand-in needs `/bin/false`. And its second
gateway, whose link port is wrong, was meant to own no shard but took the only one. The doctor rightly reported `link-blocked`, and so had no instances to measure. The
two gateways' names, which decide the owner, were swapped, and the assertions are the same. Two other failures were [the product's](health.md#what-went-wrong-on-the-way).

These are judged in [the tenth review](#a-tenth-review-after-f312874).

## The checker's new clients

- `TestThePromisesHoldWithTheDefaultCache` also has `--expiring-keys` and `--linked`. That adds clients and rules, and takes none away. Its seed, limits and faults are the same.
- The checker's rules are unchanged for every request that it made before. [Linked requests and refused keys](../docs/design/promises.md#linked-buckets-and-expiring-keys) have rules of their own.
- The draft of `--linked` failed because [it was wrong about the object server's ETags](runs/fourth-round-check.md#what-the-trials-found). It now sends MD5s, and checks the same ETags.
- `RuleLinkedAsks` first gave every linked read 10 s, and failed. The guide then allowed 16 s to a read that is past its HEAD. The rule now gives that much to a GET that began before the
  outage, and 10 s to all other reads. **That is less strict.**

These are judged in [the tenth review](#a-tenth-review-after-f312874).

## Turns at the cores

- The two tests of `turns.Background` went with their mechanism. So did the one of `directory.lag`, but both [have been put back](what-earns-its-place.md#what-stays-and-why). `TestOnlyLargeTransfersWaitForATurn` and `TestALineFollowsItsWidth` are new, and `mayfly bench lookups` measures the effect.
- Tests that call `nonblock.Listener` or `utilisation.NewMeter` pass one more argument.
- A cluster of `mayfly up` [now has other settings](small-calls-first.md#the-local-cluster), in the end-to-end tests too. The checker keeps its links of 25 Gbit/s.

## A tenth review, after f312874

The reviewer wrote none of these changes, and read every commit since f312874 that took a line out of a test. Drafts were not kept, so they are judged from their description and their final form.

| change | verdict |
| --- | --- |
| `RuleLinkedAsks` allowed 16 s (ce349de) | **Not accepted, and restored.** A fault test had failed, and its limit was raised together with the promise. The checker's cuts last 11 s, so the new limit could never be broken. With 10 s restored, the rule failed twice in a run of 100 s, and [the store was mended](runs/fifth-review.md#the-core). |
| the draft of the stack's test that expected tags in the template | The draft was wrong, but its check was dropped and not replaced, so **no test held the stack's tag. Restored:** a test reads it from beside the template. |
| the draft of the stack's test that waited for a lone member's first line of log (08246ee) | The draft was wrong. The wait for process ids shows less at that point, since a member that had crashed would pass it. The test as a whole is as strict, because that member must later signal that it serves. |
| the two tests of `turns.Background`, and the one of `directory.lag` | It was right to remove them with their code. But **the suite now demands less:** one of them showed that a ready connection is served before bulk work. The new tests show that large transfers take turns and small ones do not. None would fail if a gateway lost its spare threads, or were not given its line. Only `mayfly bench lookups` would show that. |
| the local cluster's links of 200 Gbit/s, and its share of the cores (cbedeb9) | No assertion changed, but **end-to-end tests now wait less often for a turn at the link**, so they try that code less. The checker keeps 25 Gbit/s, and so do the tests that run it. |
| `t.Parallel` in end-to-end tests and planted bugs | As strict. A neighbour's load can only make a limit harder to keep. A planted bug must be caught by its own rule, and those that are caught by a stall still run alone. Two are caught by a failed request, which a very heavy neighbour could cause too. |
| `TestTheBoardIsBounded` | As strict. The bound is the same, and the workload is larger. |
| the two planted bugs that moved, and the extra arguments to `nonblock.Listener`, `NewMeter` and the rigs | As strict. Only names and parameters changed. |
| the planted bugs of linked reads run for 50 s and not 20 (7121738), which was not listed | As strict. They had been caught in 20 s, and must be caught by the same rules. |
| the checks that were added for a broken users file, for tickets, for health, and to `TestLinkedBuckets` | Stricter. No check was removed. `promtool` 2.42 passes `alerts_test.yml`. |
| `../up` became `a/../up` | As strict. The key still has dots that must reach the bucket unchanged, and another test demands that the old key be refused. |
| the drafts of `TestDoctorFindsEachMistakeWithTheFunctions` | Both were wrong in how they set the scene. The test still wants exactly the named problems, and exactly one gateway that cannot read. It also tolerates `link-blocked` in its last step, where that is true of the second gateway. |
| `TestThePromisesHoldWithTheDefaultCache` has more clients | Stricter in its rules. Its least number of operations stayed at 500, which the new clients now help to reach. |
| the draft of `--linked` and its ETags | The draft was wrong about the object server, and the same ETags are checked. |

The reviewer's own changes only add checks, to `TestLinkedBuckets` and `TestSalvageOfShortHistories`, or restore the two above. The checker's unit case "may have been past its HEAD" now wants a violation.

## The newcomer's trial

`TestALoneMemberSaysWhomItWaitsFor` is new, and the stack's test of linked buckets asserts two more rights. The stack's test of the nodes' rights is unchanged, but it compares them with
the policy in deploy.md, which now has the two rights that `fsck` needs.

## A backlog beside a linked bucket

The checker's rule of 70 % now takes what the linked bucket sent off the slow bucket's bandwidth, where it took off only the reads that bypassed Mayfly. A run that failed by the old arithmetic passes by the new.
[The check's entry](runs/fourth-round-check.md#a-backlog-beside-a-linked-bucket) has the reason, both figures, and what is no longer judged.

`TestAChangeThatWasGivenUpIsNotDeliveredLaterByTheKernel` hung once a stalled change had the bucket asked with a HEAD, because its bucket reported on the body of every request and the test took one report.
The bucket still holds up every request, but reports only on the PUT. What is asserted is unchanged.

*The change to the arithmetic for a slow bucket (072709d), which the next section rejects, has since been taken back.*

## An eleventh review, after 8722ead

The reviewer wrote none of these changes, and read the tenth review's own, and every difference in tests and in `lab` from 8722ead to 1e2ebb4. **One change is not accepted.**

| change | verdict |
| --- | --- |
| the 70 % leaves out what the linked bucket sent (072709d) | **The old test had a flaw, but the new one is not as strict. Not accepted.** See below. |
| `TestAChangeThatWasGivenUpIsNotDeliveredLaterByTheKernel` reports only on the PUT | As strict. The old test had become wrong, since it took every request for the PUT. The bucket is as silent as before. With the socket's `SetLinger(0)` taken out, the test fails at its last check. |
| `RuleLinkedAsks` has 10 s again, and its unit case wants a violation | Stricter. The rule's file is again just what it was before ce349de. |
| `TestLinkedBuckets` reads a remembered key by every way in while the bucket is cut off | Stricter. Each read must get 503, which one that runs into the test's 10 s does not. The old checks remain. |
| two more of `TestSalvageOfShortHistories`, and the test of the stack's tag | They only add checks. |
| the stack's test of linked buckets asserts two more rights | Stricter. It still forbids any right to change a bucket that has only readers. |
| `TestALoneMemberSaysWhomItWaitsFor` | It is new, and reads only what was logged after the restart. Without the line of log it was still waiting after 90 s. |
| not listed: `pool/testdata/idle.txt` | It is new, and fails without 8867a9f. **All of `pool`'s tests pass without 7fb1a8c**, so only `mayfly check --idle` might notice the loss of that half of the fix. |
| not listed: `TestAChangeWaitsForASlowBucketButNotForASilentOne` | It is new, and takes nothing away. |

**The 70 %.** The flaw is real: the lab puts two buckets under one cap, and a deployment would not. But the change keeps that cap and shrinks the divisor, so it can hardly ever fail a run that the old rule passed.
For the recorded run, 70 % by the new arithmetic is about 62 % by the old. The linked bucket's acknowledged writes still count for the store, while its reads no longer count against it. And the bound on what is taken off
includes reads that memory served, so the rule would excuse a store that kept no linked object in memory at all. Reads of the store's own bucket that took a like share [were counted as misses](runs/second-round-check.md#the-failures).

A replacement as strict would cap the store's own bucket alone, and count only the writes to it. Until there is one, **seed 10048 counts as failed**, and [the final pass](runs/fourth-round-check.md#the-final-pass)
judges each backlog beside a linked bucket by the old arithmetic too. Runs without `--linked` are judged as before. The rule was put back after the final pass.

## A part that is sent again beside a Complete

`TestCompleteLosesToAPartSentAgainOrAnAbort` sent the same bytes again and wanted `InvalidPart`, which is [the bug](bugs/complete-beside-a-repeated-part.md).
It now sends other bytes, with the same checks, and a new test wants success for the same bytes.

## A rebuild's scans

`TestAClientInsideTheServerCanScan` held the scan without a stream, which was [the cause of a stuck rebuild](bugs/slow-scan-stops-the-log.md) and is gone.
`TestARebuildCanStreamItsScans` replaces it.

## A linked download that is overwritten

`TestLinkedBuckets/a download never mixes versions` began its downloads at once after the write. So young an object is now
[read with one request](bugs/linked-versions-of-one-second.md), and the downloads finished whole, where the test expects them to break. It now waits
three seconds first, so that it still tries the reading in ranges. What it demands is unchanged.

## Entries have copies

With [its copy](bugs/last-entry-lost-without-a-mark.md) left, an entry is not lost. So every test that loses or damages an entry now does the same to the copy, and asserts what it did before:
`without` and `TestDamageStopsARebuild` in `commitlog`, `TestACheckpointOvertakesARebuild` in the simulation, `TestALostEntryStopsARebuildUntilTheOperatorAcceptsIt`, and the checker's episodes `lost-entry`, `lost-tail` and `lost-entry-repaired`.
The simulation draws the faults of a request for a copy by its key, as it does for an entry.

`TestEveryGatewayLearnsThatCommitsAreStuckAndThatTheyAreNot` allowed only listings while all is well. The leader's check now [reads too](bugs/damaged-entry-goes-unnoticed.md), so the test also allows GETs of the applied entries and their copies. A watchdog asks for the entry after those, which still fails it. The watch ends with the test's minute, before the gateway stops and leaves its note.

## Salvage leaves out what it cannot know

`TestSalvageOfRandomHistoriesWithoutEachEntryInTurn` demanded that a copy or a conditional delete be applied whenever no lost entry had in fact changed its keys. Salvage cannot know that, so the demand pinned
[the wrong behaviour](bugs/salvage-carries-out-what-never-happened.md). Now such a request may be left out unless it names a stamp from before the loss, or follows a PUT of that key after the last loss. It must still be reported.
Two demands are new, and the old code fails both: no key holds what it never held, and what any key had in the end is still there unless its own entry is lost. The objects that the report names as kept are set aside before the comparison.

**A tester judged that change not as strict.** The old demand cannot hold beside the first new one, because those histories collect nothing. It stands as an expected failure, `TestSalvageCarriesOutAMoveThatNoLostEntryTouched`, and as [a known issue](bugs/salvage-leaves-out-a-right-copy.md).

In `TestALostEntryStopsARebuildUntilTheOperatorAcceptsIt` the lost write now has segments, and salvage must name them.

The tests of parts in `store` give the log's fault to the entries' copies too, and not the segments' fault. Their `rest` also waits for requests that are asleep in the slow bucket:
`TestAPartIsRefusedUnlessTheBucketTakesBothItsSegmentsAndItsRecord` ended in the fake clock's panic about such requests, after all its checks had passed.

## Ranged GETs are no longer all sent after 2 s

`TestRangesWaitForTheirTurnButNotForEver` required that the requests in line be sent to a bucket that hangs, after 2 s. That is what
[swamped a slow bucket](bugs/reads-fail-at-the-rate-limit.md). Its replacement of the same name has twenty windowfuls in line in place of five requests. It requires the same
width for a first and a second crowd, that a cancelled request is never sent, and that all have failed within 16 s. Review found it less strict than the old one about a request that is cancelled in line.
So the reviewer's `TestARangeThatIsCancelledInLineIsNeverSentAndKeepsNoPlace` now stands beside it. It counts every request once the line has drained, for two crowds.

`TestEveryGatewayLearnsThatCommitsAreStuckAndThatTheyAreNot` also plants its unreadable object under the copy's key. With that key free, the next commit takes it and is applied, so commits were stuck only if the appender happened to look first, and the test failed once.

## The audit's sizes, and the stack's rights to keys

- `storetest.Tier` now stores a blob's columns with their checksums, as the real tier does, because `fsck` compares sizes. So `TestAudit` expects a segment's true size
  where it expected the object's. It is as exact as before.
- "linked buckets and a KMS key add only their own rights" expected no right to any other key, which was [the bug](bugs/stack-forgets-the-earlier-key.md). It still compares the whole list,
  and a new test pins the added right and its conditions.

## The upgrade to format 3

Review had a case that upgraded gateways from 662a557 one at a time beneath a running agent, and wanted no read to fail. Old and new gateways [no longer serve together](bugs/mixed-versions.md), and the guide now stops all nodes.
`TestAnUpgradeUnderLoadLosesNothing` takes its place. It keeps the old agent running and writing through that upgrade, and through one that is rolled by mistake, and then reads every acknowledged key through it.
`TestTheStoredFormatIsUnchanged` now counts its ops against the kinds of format 2. `TestOriginsAndTheirKindsHaveFormatThree` requires stored bytes for every later kind, and has taken in the two for linked buckets.

## Linked changes begin with a HEAD

A change of a linked key now [looks at the key first](bugs/linked-late-write.md), and three tests in `internal/s3api` took every request for the change itself.
`AWrongBodyNeverReachesALinkedBucketWhole` now counts whole PUTs, and `ABatchOfDeletesStopsOnceItIsNoLongerWanted` counts DELETEs, and revokes the key at the first of those. Their limits are the same.
`AChangeThatWasGivenUpIsNotDeliveredLaterByTheKernel` lets that HEAD through, or the PUT would never be sent.

## The checker allows what the lock of a linked key costs

A change of a linked key may get SlowDown for 60 s after one of unknown fate, and any may after a rebuild. The checker now excuses that (`lockedKeys` in `lab/check/validate`),
which `TestThePromisesHoldWithTheDefaultCache` meets when it kills a gateway. In return `--retries --linked` now holds linked keys to `RuleNotUndone`, which never judged them.

## A failed part that was announced is now condemned

`TestWritesThatFailedBeforeTheirCommitDoNotStopTheSweep` required that such a part is not abandoned, which is [what stopped the sweep](bugs/failed-commits-stop-the-sweep.md).
That one condition is gone, and the rest is unchanged. What it guarded, that the bytes of a committed part stay, is now asserted directly by `TestAFailedWriteThatWasCommittedKeepsItsBytes`.

## A planted rebuild, and gateways that remember

The planted "rebuild that takes a lost entry for the end of the log" would now be stopped by [the gateways](bugs/bucket-put-back.md), and give 503 where the checker must find a wrong answer. So the planted rebuild also claims to have reached every entry. Its flags and its rule are the same.

Since [a cold download has a spare GET](bugs/linked-overwrite-breaks-download.md), the same test demands that both downloads finish, whole and with no byte of the new version. Before, it demanded that they break off with none.

`AVersionedLinkedBucketLetsAReadFinishAfterAnOverwrite` had a bucket whose every HEAD showed the old version, also after a GET had shown the new one. Only its first HEAD does so now, as on a real bucket. It demands the same.

## Two counts in the pool's transcript of recovery

[Recovery waits less after a failure](bugs/pool-does-not-converge.md), so the pool makes its random draws in another order. In `fleet/pool/testdata/recovery.txt`, two lines now have 52 and 92 probes for 55 and 84.
The second also has 3 reads of the bucket for 1. The numbers of fills and restores, the faults and the outcomes are the same.
The planted bug "committing a write that its client has given up" now also leaves out the request's attempt and date, which would each refuse that write. The checker's flags and its rule are unchanged.

## The window of a backlog

`RuleGoodput` counted nothing of a write that spanned either end of its window, though its bytes used the bandwidth, so it failed by chance. The window now opens and closes while no write is under way,
and the wait for the last of them is inside it. The cap is on the store's own bucket alone, and writes to a linked one no longer count for or against it. The 70 %, the 40 MB/s, the flood and its 30 s are the same.

## Checks that only gained

- The planted "acknowledging before the bucket has the data" puts off segments alone, since a gateway that puts off its proof of the bucket does not start. Its flags and its rule are the same.
- The planted "dropping a write for one that was given up before it" was missed by the checker, though the store's own test catches it. It now plays `stuttering-log` after its two episodes.
- The planted "announced part that is taken for durable" was missed, because no fault failed a segment and spared the log. It now runs in `denied-segments`, which fails unless an upload with such a part was listed. Its rule is the same. An object with a part that failed is left to the audit.
- `TestAStalledClientGivesUpItsBlocksAndStillGetsEverything` passed without the agent's giving up anything whenever the sockets took in all ten blocks, and two planted bugs were then missed. It now also waits for the request for the rest.
- `TestTheDayIsServedFromAPoolThatFollowsTheLoad` has its 95 % again, as [an expected failure](bugs/full-pool-serves-less-from-memory.md).
- `TestAPartAndItsCompletionEachWaitForTheBucketOnce` has a twin without the delay, as [an expected failure](bugs/complete-overtakes-a-confirmation.md).

## The allowances for a linked key's lock were too wide

A reviewer found that both excused more than is promised. These changes only take excuses away.

- The checker's `metLock` excused SlowDown on every linked key for 80 s after any loss of the catalog's majority. Now it is 60 s, and not if members were only killed, paused or cut off.
  `TestAllLinkedKeysMayBeRefusedOnlyForAMinuteAfterARebuild` holds that.
- In the recorder's `judge.py`, a SlowDown is no longer a write of unknown fate, except beside a fault of the bucket, and a wrong clock excuses nothing. A rebuild needs a member that was wiped or rolled back.
  A batch is excused only if each refused key is in doubt, also when it is answered 200. A change that succeeds slowly is not excused.

## PutObjectAcl on a linked bucket

`linked_test.go` demanded 403 for it, which [made s3cmd fail](bugs/linked-s3cmd-mv.md). It now demands 501, and is otherwise the same.

## Two refusals that the checker took for failures

Seed 603867662 failed at 187a9c1 with 15 failed writes, and no wrong answer. The checker demanded two successes that are now bugs: of a write [whose key expires before its commit](bugs/rights-outlast-their-removal.md),
and of a copy onto itself in parts that [would undo another change](bugs/copy-in-parts-revives-a-delete.md). It now excuses a 503 only if the key's end falls within that call, and a 412 or 404 only for a Complete
of an upload that copied its own key while another change of that key was under way. Unit cases hold both edges. A tester wrote the change, and somebody else read and accepted it.

## A killed majority is a rebuild

The narrowing of the allowances for a linked key's lock, above, went too far. A member that is killed empties its directory when it starts, so [a killed majority rebuilds the catalog](../docs/guide/catalog.md). A reviewer saw fresh linked keys refused for 45 and 48 s after that,
which is promised, and which both judges would have failed. As the reviewer asked, a kill counts again in the checker's `keepsData` and in `rebuilds` of the recorder's `judge.py`. The 60 s are the same, and a pause or a cut still excuses nothing.
`TestAllLinkedKeysMayBeRefusedOnlyForAMinuteAfterARebuild` has new cases for both edges after a kill, and for a cut. The change to `judge.py` has no test, and neither edit has yet been checked by somebody else.

## A planted bug that the checker seldom meets

"A linked read that goes on in a new version of the same size" was missed in the checker's latest run, so `make planted` may fail there. It is still demanded, with the same flags and rule. Meeting it reliably would take a change of the checker's linked workload, which was not made.
`TestAVersionedLinkedBucketLetsAReadFinishAfterAnOverwrite` in `internal/s3api` catches that bug. The checker has since gained a client that aims at it, and [caught it 63 times](strict-checks.md#the-runs) in one run.

## The crowd at the admin port

`TestStrangersHoldFewConnections`, new in this round, opens 1,400 connections where it opened 600, because [the port's limit](bugs/commands-crowd-out-probes.md) rose from 256 to 1,280. A reviewer noted that it so demands less.

The two edits by which a killed majority counts as a rebuild again were read by somebody else, and accepted: the contract allows SlowDown for 60 s after a rebuild, and such a kill causes one.

## The recorder's judge forgot a copy's old source

For a copy of unknown fate, it allowed only what the source had been seen to hold within 30 s. A key that is written once holds its value for good, so seed 770241769 was wrongly called not linearizable.
Such a key's value now always counts. The tester who ran it wrote the change, and somebody else read and accepted it.

## Two reproductions from the list of bugs that no longer fit

- The one for [`fsck` after a salvage](bugs/fsck-hides-the-lost-writes.md) deletes one object of an entry, and expects that salvage is needed. The entry's copy now makes that loss harmless. With the copy deleted too, it holds.
  So do three older cases of salvage, which fail in the same way.
- The one for a rolling upgrade from 662a557 mixes two formats, which now refuse each other. `TestAnUpgradeUnderLoadLosesNothing` follows the upgrade that is documented. It needs the earlier programs, so `make test` skips it.

## Forged bytes are now forged in the instances

`TestAReaderIsNotGivenForgedBytes` was an expected failure. It let a gateway write other bytes to memory than the bucket held, so with [tags](bugs/hostile-instance-deceives-readers.md) its
forger would have had the key. It now changes the instances' chunks without the key, so that CRCs and parity still fit, and demands the same: the reader gets the true bytes.

The tests of pins in `internal/fleet/directory` wait for records of an exact size, which rose from 41 to 43 bytes with the key id.

## Tails, and listings that share a scan

- The end of `pool/testdata/position.txt` pinned that a full pool leaves a tail to the bucket, which was [the bug](bugs/hot-tail-stays-in-the-bucket.md). It now demands all of the object from memory.
- `TestOnlyAFewListingsAreMadeAtOnce` and `TestAListingDoesNotWaitBehindACrowdThatListsAnotherPrefix` sent like listings, which now share scans, so they would have passed with no bound at all. Their listings now differ. Their limits are the same.
- `TestAListingDoesNotWaitBehindACrowdThatListsTheSamePrefix` drove the line alone, and so could not see a shared scan. It now sends the same crowd, with scans of the same length, to the server.

## A holder of a linked key that gets nowhere

`TestAChangeBehindOneThatGetsNowhereIsAnsweredInThreeSeconds` was an expected failure, in which any hold that was renewed stood for a cut gateway. A slow, sound write looks the same, and its rivals must wait.
[Now the holder says which it is](bugs/faulty-node-holds-linked-keys.md). `TestAChangeBehindOneThatGetsNowhereIsRefusedAsBehindADeadOne` demands the refusal that comes after 1.5 s, and `TestAChangeShowsLifeWhileItsBucketAnswersAndNoLonger` that the holder stops within 1 s of a cut.
`TestAPausedAgentHoldsUpNoOtherClientOfALinkedKey` demands that the rival succeeds before the agent's change is given up, and that this then succeeds too. Its limit on the real clock became 1.1 s on a fake one, in `TestAChangeLeavesTheLineWhileItsClientIsSlowAndGetsThroughAllTheSame`.

## A note with every mark

`TestASecondSyncOfAStoppedStoreIsNotServedUntilItHasTheLog` is now the first case of `TestASecondSyncOfTheBucketThatHasNotEndedIsNotServed`, which demands the same refusal although no gateway was stopped.
The tests in `commitlog` that take away the marks now take their notes too, so that they still leave a rebuild without that evidence.

## Salvage with forecasts

`TestSalvageOfRandomHistoriesWithoutEachEntryInTurn` has the demands of ced245f again, on logs whose commands have forecasts, and keeps the two that were added since. One more is new: with races too, no key holds a copy that was never made.
The same seeds still run without forecasts and with the excuse for copies, as `TestSalvageOfRandomHistoriesOfOlderFormats`. `TestSalvageOfShortHistories` runs both ways.

`TestSalvageCarriesOutAMoveWhoseBytesOutlivedTheLoss` demanded a copy in a log without forecasts once something had been collected. That pinned [the rule that gave a key wrong bytes](bugs/salvage-copies-a-replaced-version.md).
It now demands the copy in a log with forecasts, and in the other that the key is reported, its bytes are kept, and no key has bytes that are gone. The three expected failures are plain tests, with forecasts; that of the replaced version runs without them too.

## The leader finds every segment

[The fix](bugs/gateway-led-to-a-copy.md) removed the bookkeeping of connections. `TestAConnectionIsInDoubtUntilASegmentThatOnlyItCarriedIsSeen` demanded that a write pass without the leader's answer, and that a proved connection be asked about no more.
Both were the bug. `TestNoSegmentCountsUntilTheLeaderHasAnswered` replaces it. `TestARunningGatewayIsNotLedToACopyOfItsBucket` judged a bare PUT, which no node can judge alone. It now judges the PUT with its confirmation, as a write does, and without its wait of 2 s.
`TestNoSegmentCountsOverANewConnectionToACopy` expects `ErrUnseen` itself, which was wrapped in `ErrNotOurs` before.

## A linked bucket that denies everything

`TestALinkedBucketDecidesOnEncryptionAndKeepsItsCredentialsToItself` had its bucket deny every request, and wanted 403. [That is now a 503](bugs/linked-gateway-shut-out.md). Its bucket denies one key, and it demands the same as before.

## A fast clock of the bucket

`TestAFastClockOfTheBucketDatesNothingInTheFuture` gave the clock two witnesses, which cannot tell a fast bucket from a slow gateway. It now gives it [the third](bugs/fast-clock-of-the-bucket.md), and has seven more cases. It allows 30 s of the 120 for a stalled test, where it allowed 1 s.

## The checker's narrow excuses are its only ones

`--strict` is gone, and [its rules](strict-checks.md) hold in every run. No limit was raised. Four unit tests of `lab/check/validate` changed with that:

- `TestEachRowOfTheTable` let a victim fail with 500. That case now has 503, and 500 is a violation.
- `TestAStrictCheckNarrowsAGatewaysExcuses` is now `TestAGatewaysFaultExcusesLittleAndOnlyUntilItServes`, with the same cases and four more.
- `TestTheTableAsSeenThroughAnAgent` names the gateway in each 503. It and `TestTheTableForALinkedBucket` had histories in which any failed request showed that a fault bit. The first now leaves that rule to `TestOnlyItsVictimShowsThatAFaultBit`, and the second has a failed write.

Three things are excused that no run could meet before: a 403 while a gateway's clock is over 15 minutes wrong, the bucket's 409 for a linked write with a condition of its client's, and a slow client's own stall beside a node's fault.
`--clocks`, `--chores` and `--linked` each gained a kind of client, and lost none.

## No download goes without a ticket

`TestADownloadKeepsItsTicketWhateverOthersHold` was an expected failure that filled the tickets' budget by hand, which no bounded agent could pass. It now gives every connection that an agent allows a real ticket of 10,000 parts.
`TestADownloadKeepsNoTicketForWhichThereIsNoRoom` still demands that a ticket beyond the budget is not kept, and now expects SlowDown in place of an unprotected download.

## A ticket can be prolonged

`TestASlowDownloadCanBeResumedAfterItsTicketsTime` was an expected failure that wanted an ended ticket served, which `TestRenewingATicketDoesNotProlongIt` forbids. It now prolongs the ticket as an agent does, resumes after
nearly 7 days, and is refused after them. The other test is unchanged. The planted bug "a slow gateway that is taken for a slow client" takes the download's start from a new field.

## Leases outlast a restart through the bucket

`TestALeaseOutlastsARestartWhileItsAgentIsPaused` was an expected failure in `internal/store`, with two stores that shared nothing. It is now in `internal/metadata/gc`, where they share a bucket, and demands that the segments stay through two restarts.

## The impostor on loopback is another user's

`TestAnImpostorOnLoopbackGetsNoTokenFromANewAgent` was an expected failure whose impostor ran as the agent's own user, who can read the token's file. The agent is now told that it is another user, and the demand is the same.

## The first release needs the operator's word

`TestAStoreFromBeforeStoreIdsOpens` demanded that members open a store of e720583 without `--old-catalog-stopped`, which pinned [the bug](bugs/first-release-runs-on-beside-its-successor.md). It now demands that a member
without the flag exits and says why, and that with it the store opens with the same contents as before. `TestAnUpgradeUnderLoadLosesNothing` passes the flag after that release only.

## A burst and a small quota

`TestABurstOfRulesDoesNotPassASmallQuota` was an expected failure on a catalog in memory, which has no quota that refuses anything. It stood for the outage by demanding that the quota is never passed, and
[the fix](bugs/burst-fills-a-small-catalog.md) makes passing it harmless instead. `TestABurstOfRulesDoesNotStopASmallCatalog` replaces it: on real members, it demands that deletes go on after a burst of twice the quota.

## Two linked versions of one second

`TestIfUnmodifiedSinceTellsTwoLinkedVersionsOfOneSecondApart` was an expected failure. Its bucket gave a second version the date of a second that had ended 25 years before, which no store could notice.
Its bucket now writes again while the second lasts by its own `Date`. It demands, for GET and HEAD, that the date which the client was told leads to the version that it was told, and fails without [the fix](bugs/linked-unmodified-since.md).

`TestAFileThatIsDatedByASlowClockIsNotTakenForSettled` was an expected failure too, and asked whether the file was called young. It has moved to `internal/linked` and a fake clock, its server names itself versitygw, and it asks which bytes memory gets.
`TestANameStaysReservedWhileEveryGatewayThatLinksItIsDown` now has a gateway reserve the name, where it wrote the record itself, and also demands that the name is freed in the end.
`TestALargeBodyReplacesADeleteMarkerThatConditionsTakeForAnObject` sets the old limit of 64 MiB on what is kept of a body, so that its body is still too large to keep.

## An entry on a new connection

`TestAnEntryOnANewConnectionIsCommittedToASlowBucket` is no longer expected to fail. Its gateway now has a way of its own, which lists the bucket as a real one does, and it makes three commits of a client, at 2.6 s a request and at 3.8.

## `--clocks` needed one fast gateway to date a write in the future

`TestThePromisesHoldWhileClocksAreWrong` failed after [the fix](bugs/fast-clock-of-the-bucket.md), with no promise broken. Its evidence demands a read of a version that is dated over a minute ahead, and got that from one fast gateway, which was the bug.
The demand, the seed and every episode stay as they were. One episode is added at the end, in which a gateway and all members are ten minutes fast for 14 s, so that such dates still arise. It was accepted in [the review after 11bfd11](#a-review-after-11bfd11).

Since [the leader's clock outvotes a fast one](bugs/fast-clock-of-the-bucket.md), `--clocks` saw a date in the future only by luck, and once failed for lack of one. Its demand is the same.
It now has a client whose clock is as fast as the first gateway's, which is the case in which such dates remain.

## The recorder's judge was reviewed, and demands more

A tester who had written none of it read every allowance. The two that only their author had seen are sound in kind: SlowDown after a write of unknown fate or a rebuild, and a 503 in the body of a long copy.
These were too wide, or missing. Each change only takes an excuse away or adds a demand.

- Any 404, 409 or 412 passed, so an UploadPart that got NoSuchUpload, or a listing that got NoSuchBucket, was no breach. Each now needs a request that can get it.
- A batch's errors for single keys, a failure of the AWS CLI, and metadata that is missing were not looked at.
- An agent's 503 was excused for the whole of a gateway's fault, and its writes had no time limit. Both now have the promised 10 s.
- A stall beside another client's agent had no limit, nor had a request that began just before the bucket went, nor a linked read without it.
- A member's fault within 20 s of another's counted as the loss of the majority, even if that one had caught up or was the same.
- A lock on all linked keys now needs a rebuild in the members' logs, and a rebuild needs the loss of a majority. A failed part, or a connection that was never made, no longer puts its key in doubt.
- A copy in parts onto its own key could be refused with no other change near.

**One change followed a failure.** In seed 82543629, the first with `--wide` and a drain, a gateway served again only 31 s after the undoing. It had been finishing a slow download for the 30 s that P110 gives it,
and the recorder had counted a fault as undone whose process still ran. With `--wide` it now waits for that end, as the lab's own `drain` does. The 20 s are the same, and a drain of over 35 s is a new breach.

**A second reader, who wrote none of it, found both right** (223038d, 7778172 and d95df83).

- Line by line, the judge is as strict or stricter on any record that the earlier recorder could make. Its one new excuse, for two or three gateways at once, is for a new episode, for which the lab's table has no row.
  All ten kinds of `--plant` were caught in [run 40](runs/promise-checks.md#at-322a426-and-while-the-last-fixes-were-landing). In runs 39 and 42 both judges reported nothing, and excused the same number of changes.
- The drain's change corrects the test. A process that still runs cannot have been restarted, and its 30 s are promised. Seeds, workload and limits are the same, and the wait has a bound that is judged.
- Some gaps are older than these changes, and remain. An agent's 503 is given 10 s where P23 says about 4, and a linked write 10 s where P55 says 8. A draining gateway may fail any request. A download may break if any grave fault was near, which is true of most that last 40 s.
  A repeated Complete may get NoSuchUpload even if its key was not replaced. Eight of the new records were searched for these cases, and none showed a breach; one such Complete was not followed up.

## `TestUploadSeeds` took a part that was never sent for one of unknown fate

Under the race detector it failed in 15 of 24 runs of 558ece3, with no violation: its 75 seeds gave about 575 acknowledged parts and 585 of unknown fate, and it demands no fewer of the first.
The store had hardly changed. Over 500 seeds the ratio was 1.05 at 11bfd11, and 1.03 now. No fix of the store was made: the one in sight, a write that waits for a rebuild, would be a feature.

The test was wrong about a sixth of those parts. They had failed at the first look at the catalog, before the store had taken a byte, and it let each take effect at any later time.
Such a part now must change nothing, like one that was sent to a dead gateway. So **the model is stricter, and the demand for evidence is easier to meet**, since these parts no longer count as unknown.
The seeds, the faults, the clients and the inequality are the same, and every planted bug is still caught. In 24 runs under the detector the acknowledged parts led by 80 to 141, and over all 2,500 seeds by 19,868 to 15,068.
In [the review after 11bfd11](#a-review-after-11bfd11) the model was accepted, and the old demand was restored for the run of all seeds.

## A review after 11bfd11

The reviewer wrote none of these changes, and read every difference in tests, testdata, planted bugs and `lab/check` from 11bfd11 to 322a426, except in `test/recorder`.
Five tests are gone by name, and each has the successor that is named above. No seed was changed.

### Weaker than before

| change | verdict |
| --- | --- |
| `TestAFileThatIsDatedByASlowClockIsNotTakenForSettled` has its server name itself versitygw | **Not accepted.** The move to a fake clock was right, but the name hides a part of [the bug](bugs/linked-slow-file-clock.md). With `Server: nginx`, as behind a proxy, the test failed at 322a426. The store was mended in 24459ef, and the test now runs with that name and with none. |
| `TestAFastClockOfTheBucketDatesNothingInTheFuture` allowed 30 s | The third witness was needed, and the 30 s were not: a stall can only make the date seem earlier. **The 1 s is restored**, and passes. |
| the refusal behind a holder that gets nowhere had lost its 3 s | The old holder was wrong, but the new test passed with a wait of 5 s. **Restored** on a fake clock, as `TestAChangeBehindASilentOneIsRefusedInTwoSeconds`, beside the holder's 1 s. |
| `TestUploadSeeds` | The model is right, and stricter. But a store that failed most parts unread would have passed. **The old inequality is restored for all 2,500 seeds**, where it holds by 19,802 to 18,175. The 75 seeds under the detector are among those, and keep the easier one. |
| `TestALeaseOutlastsARestartWhileItsAgentIsPaused` | The old stores shared nothing, so no fix could pass. But the new gateway stops in good order, and nothing tested the saving that outlasts a kill. **Added:** `TestALeaseIsSavedSoonAfterItIsGiven`. A kill within that second still [loses the lease](bugs/lease-lost-in-a-pause.md). |
| `TestANameStaysReservedWhileEveryGatewayThatLinksItIsDown` | It had stopped asking CreateBucket. **Restored.** The old record without a note is what 11bfd11 wrote, and at 322a426 such a name was still freed too soon. 8e3a819 mended that, with a test. |
| `TestSalvageGivesNoBucketToAStrangerWhateverElseIsLost` | Forecasts are needed. But the demand that an older log's report names the owner was dropped, which was not listed. **Restored**, as `TestSalvageOfAnOlderLogNamesAnOwnerWhoMayBeAStranger`. |
| `TestSalvageCarriesOutAMoveWhoseBytesOutlivedTheLoss` | It is right to give up the copy in an older log, since that rule gave wrong bytes. The case in which nothing was collected was dropped, which was not listed. **Restored**, for both kinds of log. |
| the linked bucket that denies one key | Right. But nothing checked any more that a denial of everything tells no secret. **Restored**, in `TestAGatewayThatItsLinkedBucketDeniesEverythingAnswers503`. |

### Accepted

| change | verdict |
| --- | --- |
| forged bytes; the size of a pin; tails; a note with every mark; the leader finds every segment; the first release | The old tests pinned a bug or a layout. The new ones demand as much or more. |
| listings that share a scan | The line alone could not show the fix. A count of scans stands for the 3 s. Unlike listings of one prefix still wait in order, which the old crowd could also have stood for. |
| a paused agent and a linked key | As strict: the rival must now succeed, and the time is held on a fake clock. |
| random histories of salvage | Stricter with forecasts, and the same without. |
| tickets, and their prolonging; the impostor on loopback | No bounded agent could pass the first, the second contradicted another test, and the third's impostor could read the token anyway. |
| a burst and a small quota | The promise is that deletes go on. Without the fix the new test fails for that reason. |
| two linked versions of one second; 64 MiB of a body kept | As strict. The old bucket contradicted its own clock. |
| an entry on a new connection | It fails without the added listing. That is fair, since a gateway probes every second, and it also passes with a real probe and its limit of 1.5 s. |
| the checker's narrow excuses | Stricter. Each new excuse needs a fault or a client that is new. |
| the added episode and client of `--clocks` | Both followed a failure, but of the demand for evidence, which had relied on a bug. They take nothing away. The client shows that one fast gateway and one fast client still date writes in the future. |

### Not listed before

| change | verdict |
| --- | --- |
| `TestWithNoGatewayEveryRequestGets503InTime` no longer runs beside others (1ce878c) | Accepted. Its faults and its 10 s are the same. It loses the accidental crowding by tests that share its process under the race detector, which is no load on an agent. |
| the two tests of a crowd on a block stop the clock by which a crowd is judged (1ce878c) | Accepted. Their demands are the same. `s3api/demand_test.go` tests the passing of time. |
| `TestALargeLinkedPutThatLosesARaceSucceeds` is a plain test | Stricter. The expected failure goes on, with the old 64 MiB. |
| salvage's histories count a copy as held even if its own entry replaces it | Right, and only the new check needs it: the histories of older formats pass without. |
| the checker leaves a refused write out of a settled key's calls, and a retrier stops at a refusal | Only quitters send writes that can be refused. |
| the checker's evidence that a fault bit; `TestCatalogFaultTimes`; `make test` lists its skips | Stricter. |
| three more planted bugs; four follow their code; two run alone | As strict. The flags and rules of the old ones are the same. |

### Later changes, up to 4e18a51

| change | verdict |
| --- | --- |
| the planted early acknowledgement now puts off the leader's look too, and a run that broke off is no catch (52a4029) | Stricter. The store now refuses the old bug's writes. The flags and the rule are the same, and the reviewer saw it caught by keys that could not be read. |
| a slip passes over an object that has gone since its listing (52a4029) | Right: a truncation may take it. The store is judged as before. |
| two rigs connect through `backingtest.Listen` (fc42d98) | As strict. No limit, case or buffer size changed. |

All other changes up to there only add cases or checks.

### Do the fixes' tests fail without them?

Every test that a bug's entry names exists. For some twenty of the worst bugs the reviewer took the fix's key line out, and the named test failed. But in three fixes, a line had no test that noticed:

- A write's call of the leader, and the gateway's use of a witness, in [the fix for a copy of the bucket](bugs/gateway-led-to-a-copy.md). The rig did both itself. `TestAGatewayThatIsLedAstrayAcknowledgesNoWrite` now runs real programs.
- The look before a checkpoint that is due, in [the fix for a restore](bugs/restore-under-running-members.md). `TestNoCheckpointThatIsDueGoesToABucketThatWasPutBack` is new.
- The holding back of [a linked write's last bytes](bugs/linked-last-byte-outlives-a-pause.md). Its test's reset overtook them anyway, and now comes 10 ms later.

## A test demanded that `If-None-Match: *` succeeds over a delete marker

`TestExactlyOneOfThoseWhoWantADeletedLinkedKeyAbsentGetsIt` came with [a fix that was partly undone](bugs/linked-conditions-over-a-marker.md), because the only request that can succeed there may overwrite a direct write.
`TestAPutThatWantsADeletedLinkedKeyAbsentIsNotToldThatItExists` takes its place. It demands no winner, but also no false 412, and that no such request is sent.

## Salvage of older logs is held to one more demand

`TestSalvageOfRandomHistoriesOfOlderFormats` now also demands that no copy is made that never was, as its twin did already. One seed failed that until [salvage was mended](bugs/salvage-guesses-in-an-older-log.md).
And the object server of `internal/metadata/identity`'s tests lists sizes, as any real one does. No demand changed there.

## An old kernel's backoff is an expected failure

`TestASenderWhoseBytesAreDroppedTriesAgainWithinASecond` was skipped before Linux 6.15. It now runs there, and is [expected to fail](bugs/old-kernel-stalls-a-reader.md). On later kernels it demands what it did.

## A test demanded a format for a command that is gone

`TestADelayHasFormatFour` checked the format of a `NoteDelay` entry and of a delayed version's record. That command was never released and [has been removed](bugs/delayed-write-is-not-modified.md), so only the check of the record stays.

## The suite's short runs of the checker

[The runs](strict-checks.md#the-runs) are new, but three things changed after a failure or a false pass.

- A draft had a long pause, an agent and `--idle` in one run, and failed for garbage that the killed agent's leases kept. Those last 15 real minutes or more, and `--time-scale` does not shorten them.
  The pause and the agent stay as they were, and `--idle` has a run of its own with the same demands. So nothing checks that an idle store empties after an agent was killed.
- `--slips` broke off if an entry that it meant to lose had just been truncated. It now goes on without that one, which a checkpoint covers.
- The planted early acknowledgement is now in `store/tier.go`, and a run that broke off before its audit is no longer a catch. Its flags and its rule are the same.

## The agent's count of connections ran beside the other tests

`TestBodiesOfEverySizeArriveWhole` failed once in the suite, with six connections where it allows five. It had taken 5.8 s beside the package's other tests. On starved cores it failed in most runs,
and then nearly always with more blocks asked for than planned: the agent hedges a slow block and renews a slow download's ticket, as it should. The test now runs before the others, and alone. Its reads and its limits are the same.

## Two rules for writes through agents

Both failed [one run with all kinds of client](strict-checks.md#the-runs).

**`RuleAgentGivesUp` counted the time before the fault.** The guide gives an agent about 4 s when a gateway is paused or cut off. The rule counted them from the write's call, also
if the gateway was sound then. No store can meet that: a sound write may take longer than 4 s, and the fault may come at its end. In the run, every 503 in question came within 3.75 s of the moment at which its fault was asked for.

The 4 s now count from that moment, for a write that is older. For any other write the rule is as it was. An older one may have waited 3 s more in all, which is the stall that a successful write is allowed.
So the rule accepts histories that it refused, but only of that kind. `TestAnAgentsTimeToRefuseAnOlderWriteCountsFromTheFault` has the edges.

**A linked key's lock was excused only after a direct write.** Gateway 2 was cut off while it had a PUT from an agent. The bucket's answer had reached it, so it acknowledged the PUT, but it could not
release the lock. Two PUTs of that key got SlowDown on gateway 1. Both were sent while the first was still unanswered. To every other node that write's fate is unknown: they would see the same had the cut
come before the bucket's answer, and then [they must refuse](bugs/linked-late-write.md). The contract allows that SlowDown after a write of unknown fate. We read that as unknown to those who refuse, as the checker already did for a direct write.

The checker now takes from the access logs which gateway had an agent's acknowledged write, and judges it as it does a direct one. A write that another gateway had, that is in no log, or that ended before the fault excuses nothing
(`TestALinkedKeyMayBeRefusedAfterAnAgentsWriteOnlyIfTheVictimHadIt`).

## A test withheld only half of a mark

`TestARebuildKnowsWhichWritesWereLate` made an entry unmarked by refusing the mark's note under `-applied/`. A rebuild [now reads the mark itself](bugs/old-objects-count-as-late.md), so the test refuses every write of either. It demands what it did.

## A review after 4e18a51

The reviewer wrote none of these changes, and read every difference in tests, testdata, planted bugs and `lab/check` from 4e18a51 to 85af182, and the older ones that nobody had checked.
No seed or limit was changed. Two tests are gone by name, and each has a successor. Every test that a bug's entry names exists.

| change | verdict |
| --- | --- |
| `If-None-Match: *` over a delete marker | The old test was wrong: only a request that may overwrite a direct write could pass it. But the new one had one client where there were eight. **The eight rivals are restored**, and none may be acknowledged or stored. |
| the draft with `--idle` and a killed agent | The draft was wrong. It waited 40 s for leases that must last as long as their tickets, from 15 minutes to 6 hours; the promised 90 minutes are for instances. No run of the suite can be as strict. `TestALeaseRunsOutOnlyWhileItsAgentIsHeard` holds that a dead agent's leases end, and `TestALeaseOutlastsARestartWhileItsAgentIsPaused` that the bytes then go. **No run has shown both together.** |
| a slip that meets a truncation; the planted early acknowledgement | Right, and stricter, as the last review found. Only an object that is already gone is passed over. |
| `TestBodiesOfEverySizeArriveWhole` runs alone | Accepted. It injects no fault, its counts are the same, and a hedge after 2 s is right. It still relies on no block taking so long. |
| `TestADelayHasFormatFour` | Right. No release had the command, and the record's check is the same. |
| an old kernel's backoff | As strict. A kernel with the option is held to the same 1 s, and only that check is excused without it. |
| salvage of older logs; sizes in a rig's listings | Stricter, and no change of demand. |
| the allowances for a linked key's lock (1afb64d) | Stricter, in both judges. |
| PutObjectAcl on a linked bucket | Right. It follows the fix, and the request is still refused. |

These were not listed:

| change | verdict |
| --- | --- |
| `TestAGapBehindTheLastEntryFoundStopsWrites` has `AtOnce` added to its name | The same expected failure. |
| `TestAGatewayThatHasFoundNoEntryYetFindsAGapOfAnyAge` puts back one entry, not the bucket | Stricter: a write must now be refused too. |
| the store's rig notes late writes only if a test sets `NotesDelays` | As strict for the test that now sets it. The other tests on that rig run without such notes, and none demanded one. |
| `readAcrossARace` lets a read with `If-Match` get 503 | Only the new case may, and the fix's entry has that cost. It must now be SlowDown. |
| the lab's object server names itself AmazonS3 | As strict. It keeps the way by which the checker's linked reads went before other names were doubted. So no run of the checker takes the wary way; the tests on versitygw do. |
| a linked test waits with `sleep.For`; a constant's new name | The same times and counts. |

**Failures by chance.** The tests that are new since a13b260 were read for them. Those of `s3api` and `gateway`, and those of gaps in the log, were repeated while their process was stopped again and again for over a second. None failed.
One could have: `backingtest.ClockAhead` took its time from a single answer, and a delay of a second there would have hidden the drift of 5 s that a new test needs. It now asks again after a slow answer.

## The limit after an upload has run out of time

`TestUploadsThatRanOutOfTimeKeepTheLimitNarrow` demanded a limit of 20 MiB. That was [too wide](bugs/swamped-bucket-never-catches-up.md), and it now demands 4 MiB. It also demands that the limit widens again.

## The same reviewer, up to d972da5

| change | verdict |
| --- | --- |
| `RuleAgentGivesUp` counts from the fault | Accepted, though it allows an older write up to 3 s more. The guide's 4 s are for a gateway that is paused or cut off, and an agent cannot give up on one that is still sound. Any other write is judged as before. |
| a linked key's lock after an agent's acknowledged write | Accepted. It is a wider excuse, but the one that a direct write had, and needs the victim's own access log. It rests on reading "unknown fate" as unknown to the other gateways. |
| `TestARebuildKnowsWhichWritesWereLate` withholds the whole mark, however it is written | As strict: the case was meant to have no mark, and the demands are the same. |
| `TestUploadsThatRanOutOfTimeKeepTheLimitNarrow` | Stricter: a narrower limit, and two more demands. |

## The checker demanded writes beyond a gap in the log

`TestThePromisesHoldThroughAnOperatorsSlips` failed in the review above. After `lost-entry-repaired` had deleted an entry and its copy, 65 writes got 503 in the 10 s before the repair. No answer was wrong.
Since [a write is no longer acknowledged beyond a gap](bugs/acknowledged-beyond-a-gap.md), that happens whenever a gateway finds the gap before the leader has repaired it, which is a matter of chance.

The checker let that loss excuse nothing while there was a catalog. That was wrong: no rebuild would reach such a write, so it is not durable, and the contract's row for a lost object of the log allows writes "right or 503".
The store could instead hold the write and repair at once. That was not tried, since a gap may also be a restore under way, which a checkpoint would spoil.

So **the checker has one more excuse**: 503 `ServiceUnavailable` for a write to an own bucket, from the loss of an entry with its copy until the end of that episode's fault, and for 20 s at most. Reads, other errors, stalls, and the loss of one object
are judged as before (`TestOnlyAnEntryThatIsLostWithItsCopyExcusesARefusedWrite`). The seed, the load and the episode are the same.

A second reader met the same failure in a run of the suite at 040e791 (50 writes, for 8 s), and accepts the change. It is a wider excuse, but the old demand could be met only by acknowledging a write that is not durable.

## The checker's own client signed three days ahead

`TestChoresAndYoungObjectsOutliveAClockThatIsDaysFast` failed once in the suite. A PUT that began half a millisecond after the gateways' clocks had been put right got 403 `RequestTimeTooSkewed`.
The Go SDK sets its signing clock by the last answer, and that was a refusal dated three days ahead. So by all signs the request was misdated, and its refusal right; the record did not hold the date. A later run, which did, had five such refusals just after the undoing.

It now says whether a request was signed over 15 minutes off. Only such a request may get that error after a wrong clock has been put right, and only until every gateway has served again (`TestAfterAWrongClockOnlyAMisdatedRequestMayGet403`).
The seed, the load and the times are the same.

A second reader agreed that the old rule was wrong, and accepted the change on two conditions, which it now meets: the first draft had excused any 403, and after any fault.
Clients with expiring keys keep clocks of their own, so a run that has those beside `skew-by-days` could still fail so.

## The checker's rules for locks, long copies, wrong clocks, listings and leases

No seed, load or episode was changed, and no time of the table. [The runs](runs/promise-checks.md#the-checkers-own-mistakes) are recorded.

| rule | why it was wrong | what it is now | test |
| --- | --- | --- | --- |
| A linked change that ended with SlowDown locked its key only beside a slow bucket | The contract lets a key be refused for 60 s after a write of unknown fate. A change that the bucket leaves unanswered for 20 s ends with SlowDown, as the guide says, and is such a write | A SlowDown locks its key if it took 20 s, and met a fault of the bucket or of its gateway. **Wider** for those. **Narrower** beside a slow bucket, where any SlowDown used to prolong the excuse | `TestASlowDownLocksALinkedKeyOnlyIfTheBucketMayHaveLeftItsChangeUnanswered` |
| A faulty gateway could keep a key's lock after a 412 or 404 only if its client was direct | It has the same lock to release through an agent. Found by reading; no run failed so | The same for both, if the victim's access log has the request. **Wider** | `TestALinkedKeyMayBeRefusedAfterAnAgentsWriteOnlyIfTheVictimHadIt` |
| Only an UploadPartCopy could give its 503 in the body of a 200, and it could at any time | The guide and S3 say the same of a copy. A linked Complete is kept alive too. The checker's own reading lets a body that has begun break off where a 503 is allowed | All three may, and may break off, but only after 10 s, and only where a 503 is allowed. **Wider** by those. **Narrower** in that a sooner one is a violation, also beside a slow bucket or a lock, and that the access log must say 503. The 10 s of an outage are as before | `TestOnlyALongCopyMayBeRefusedInTheBodyOfA200` |
| No valid key could be denied in `skew-by-days` | A key expires by its gateway's clock (P16). And a HEAD's 403 has no code, so a refusal of its date passed for one of its key | Only while that gateway's clock is wrong: a HEAD's 403, or an expiry that is true by that clock. **Wider** by those | `TestAValidKeyMayBeDeniedOnlyByAClockThatIsWrong` |
| A misdated request was excused only on a victim, until all served | Agents pass the same refusal on, and no probe puts right the SDK of a client with an expiring key. Found by reading | Also through an agent, and for such a client's one next request. It must still have been misdated. **Wider** by those | `TestAClientWithAnExpiringKeyMayBeMisledForOneMoreRequest` |
| Half of all reads had to be striped, listings of uploads, parts and later pages included | Those clients are not paced, so the share measured the machine. More listings take nothing from what the other reads prove | The run without those listings must meet both this demand and `--min-ops`. **Wider** for the share, **narrower** for the count, and the same for a run that has none | `TestListingsOfUploadsAndPagesNeitherBluntARunNorPadIt` |
| The 10 s for a refusal included the 4 s for which the proxy of `--late` holds a first attempt | The store has had no request then. In seed 290130105 it refused such a DELETE 6.1 s after it was sent | They count from the attempt that the store was sent. The same for every other client | `TestTheTimeToRefuseAWriteLeavesOutWhatItsOwnProxyHeld` |
| `--idle` wanted all garbage gone within 90 platform minutes, also with agents | The guide keeps a silent agent's leases until its tickets end, in real minutes | With agents it waits for that end too, and then wants the same empty bucket. Without them it is as before | `TestGarbageMayOutlastOnlyTheTicketsOfAgents` |

With `--up=--tls` the checker could not ask the members anything. So it took member 0 for the leader, and gave every member the whole 20 s to rejoin. It now uses the cluster's certificates, which is stricter in both.

## The agent's count of connections no longer depends on time

`TestBodiesOfEverySizeArriveWhole` counted connections and blocks on the real clock. A download that takes 0.5 s renews its lease, a probe comes every 0.5 s, and a block that waits 1.4 s is asked for again.
Each rightly costs a connection or a request. Stopped for 1.5 s after every 0.3 s, the old test failed on both transports.

It now runs with a clock that stands still, and beside the other tests again. Its reads and its count of blocks are the same, and it allows three connections where it allowed five. Its object is no longer written through the agent,
since a write needs the clock; `putLong` does that in the other tests. It passed 100 times in a row, and under those stops. It fails if a block's connection is not kept, and if a fast client loses its blocks.

## Format 5

`TestTheHeadKeepsProgramsOfDifferentFormatsApart` and `TestAnUpgradeUnderLoadLosesNothing` name format 5 where they named 4. The first now also demands that a head of format 4 is refused.
`TestAfterAnUpgradeNoNumberIsFreeForAnOlderAppender` shares its check with a new test, and demands what it did.

## A link whose name a bucket has taken

`TestAGatewayServesNoLinkWhoseNameABucketHasTaken` was expected to fail. It is a plain test now, and stricter: it demands 503, also for listings, changes and copies, where it took any answer but the linked object.

## A linked change that waits and then hangs

`TestAChangeThatWaitsInLineAndThenHangsIsAnsweredIn30Seconds` was expected to fail. It is a plain test now, with the same wait and the same limit. It also plays a batch of deletes, and a slow HEAD before the change.

## A range of a large linked key that gets its old bytes back

`TestARangeOfALargeLinkedKeyThatGetsItsOldBytesBackAtOnceHasItsOwnETag` was allowed to fail. It is a plain test now, with the same race and the same demand.

## The Complete of an aborted linked upload

`TestTheCompleteOfAnAbortedUploadFailsThoughItsKeyHasTheSameParts` was expected to fail. It is a plain test now, and demands NoSuchUpload where it took any 404.

## Salvage asks who created a bucket, and a small store's log is read

| test | change |
| --- | --- |
| the salvage tests that use `history` | Their operator already named an heir for ownerless buckets. It now also vouches for the creations that really succeeded, as `--created-by` does. What they demand of the result is unchanged. Without that word, an older log's later buckets are ownerless, which is [the fix's cost](bugs/salvage-guesses-in-an-older-log.md). |
| `TestSalvageOfAnOlderLogGivesNoBucketToAStranger` | It is no longer expected to fail. |
| `TestASmallStoreWithoutLabelsShowsThatItHasASecondServer` | It had segments and no log, which is just what a lone server may hold, so nothing could pass it. It has moved to `cmd/mayfly`, and has the same 20 objects on two servers, with their log. It demands the same refusal, and also that a server which is really alone passes. |

## A long linked Complete that outlasts its lock

`TestALongCompleteThatOutlastsItsLockCannotReviveAKey` listed 100 parts and had uploaded one, so its Complete could never have made an object. It now uploads all of them. Its demands are the same.
`TestAnOlderStoreShowsOverHowManyServersItIsSpread` now also reads the refusal's advice, whose last words a tester found garbled.

## Stalled requests and many rules

`TestStalledRequestsHoldNoneOfTheirBucketsManyRules` replaced the tier while its last GET could still be reading ahead, and the race detector once failed it for that. The stalling tier is now put in first, and switched on at the same point. The load and the limit are the same.

## A second reading of all changes since 20a6b0f

A reviewer who wrote none of them read every change to an existing test, checker rule or trial, recorded above or not. No seed, load or time of the table was changed. Two had become looser than they need be, and are mended.

| change | verdict |
| --- | --- |
| The salvage tests' operator vouches for creations | **Too loose, and mended.** No test of a `history` then ran salvage as an operator does by default, without `--created-by`. Now all do again. Only `TestSalvageOfRandomHistoriesOfOlderFormats` must differ from 20a6b0f: it lets the heir have a bucket that the report calls ownerless, and then salvages again with the operator's word, and excuses nothing. The promise allows that, since the report names the bucket |
| `--idle` waits for the tickets of killed agents | The old rule was wrong: the contract's 90 minutes are about instances and the bill, and the guide promises those leases. **But it allowed 5 minutes for rounding**, which is 10 s since restarts no longer prolong a lease. It now allows one. No run with `--idle` was made after that |
| The checker's other seven rules, and its use of TLS | Accepted. Each excuse is one that the contract or a guide of 20a6b0f gives, and has a test of its edges. The guide left out that a linked copy or Complete is kept alive, which 20a6b0f did too |
| `TestALinkedKeyMayBeRefusedAfterAnAgentsWriteOnlyIfTheVictimHadIt` begins with another PUT | Accepted. The new case's 412 needs a key that exists. The old cases demand the same |
| `TestBodiesOfEverySizeArriveWhole`, and the rig's `eventually` | Accepted, and stricter. No promise bounds the connections of a slow read |
| Format 5, in the head's test and the upgrade's | Accepted, and stricter |
| Eight tests that lost `knownissue`: the four above, `TestSalvageOfAnOlderLogGivesNoBucketToAStranger`, `TestASmallStoreWithoutLabelsShowsThatItHasASecondServer`, `TestAnIdleGatewayKeepsABucketThatStoresSegmentsSlowly` and `TestACheckpointAtASlowBucketFailsNoWrite` | Accepted. Each keeps its demands. The small store's old test was wrong, since a store has a log; the new one calls the check itself, and so does not show that a member does |
| `TestALongCompleteThatOutlastsItsLockCannotReviveAKey` | Accepted |
| `pinnedCluster` counts pins where it counted their bytes; `idleCompletes` has more cases; the rigs have new options | Accepted. None demands less |
| `TestStalledRequestsHoldNoneOfTheirBucketsManyRules` puts its tier in first; the advice on a wrong count is read; a planted bug follows its code; three tests share their set-up with new ones | Accepted. The race was the test's own, and each demands what it did, or more |
| The trial `careless` lets a member write `epochs/`, `servers/` and `whole/` | Accepted. P45 and the guide forbid commits, and any write to the log or of a segment still fails the trial |
| The trial `twins` waits up to 10 s for a line of the log | Accepted. P108 sets no time, and the line must still come |
| The trial `log` stays within S3's limits | Accepted. A request beyond them is refused before the log, and so tried nothing. It still demands that each large kind of change but a copy succeeded, and it then found a bug |

One promise was narrowed, as a fix's cost: a linked read now needs a catalog majority. The contract allows 503 there.

## A locked linked key across an election

`TestAChangeOfALockedKeyIsRefusedInTwoSecondsAcrossAnElection` and `TestAChangeBehindADeadOneIsRefusedWithin3SecondsDespiteAnElection` are no longer expected to fail. Their demands are the same. A second reader agreed.

## A removal of a note that is held on its way to the log

`TestARemovalThatIsHeldOnItsWayToTheLogLeavesALaterOnesNote` is no longer expected to fail. It holds the same removal, which is now a `ReplaceNote`. It demands that the log refuses that, where it wanted no error, and that the later upload answers NoSuchUpload, where it wanted anything but 200.

A second reader, who wrote none of it, accepts the change as stricter. The old test's "no error" described the bug, since the removal that succeeds is the one that takes the later note. With the log's condition on a removal taken out, the new test fails in both demands.

## A second reading of the other changes since 34127fb

The same reader read every change to an existing test up to 2078e26. No seed, load or limit was changed.

| change | verdict |
| --- | --- |
| `TestTheFirstWriteAfterASnapshotEntersARebuiltCatalogOnlyWithItsBytes` shares its set-up with a new test, and its rebuild comes 1 ms later on the simulated clock | Accepted. It demands the same, and still fails if a write does not look for its bytes again |
| `TestOriginsAndTheirKindsHaveFormatThree` names `firstKindOfFifthFormat` | Accepted. The constant was renamed, and is still 55 |
| The two rigs of linked buckets supply `ReplaceNote` | Accepted. No demand changed |

## The reproductions of many parts deleted their own segments

`many-parts-exhaust-a-gateway` and `many-parts-exhaust-an-agent` show [that bug](bugs/many-parts-exhaust-memory.md) on real processes, and are kept outside the repository. To spare the disk, their set-up deleted the segments of all but the first 200 parts from the bucket, and then sent the Complete.
A Complete [now looks for its segments](bugs/restore-under-running-members.md) and gets 503 if one is gone, so both ended before they measured anything. **The replacement empties those segments instead.** Nothing else differs.

A second reader, who did not write it, accepts it.

- **The old set-up was wrong.** It needed a 200 for an object whose bytes the bucket had lost, which the first promise forbids. With 210 parts, at 2078e26, it got that 503 and the new one got its object.
- **The new one is as strict.** It has the same 10,000 and 5,000 parts, 1,000 readers, 10 s and limits of memory. The parts that the readers reach are whole, as before. At ced245f, which has the bug, both new cases fail: the gateway had 2,668 MB where 2,000 are allowed, and the agent 423 where 256 are.
- Both cases held at 1a57ab7, in their author's run. They were not repeated at 2078e26.

The new set-up still completes an object that cannot be read to its end. It passes only because the look goes by the segments' names, and not by their sizes. If that changes, these cases must keep their bytes.

## A slow clock has a connection of its own

`TestAnAgentKeepsWhatGatewaysLearnOfAClientsClock` sent one machine's writes on time, and another's late ones, over one connection, and demanded that the second late one succeed. That is [how a proxy undid a delete](bugs/late-writes-share-a-connection.md).
The writes on time now close their connection. Its demands and its rounds are the same.
A second reader accepted it: it fails if the agent does not store the lag, with the old rule and the new. Like the old test, it passes if the agent sends no such header at all.

## Batches that hold their locks are counted as such

`TestFewBatchesOfLinkedDeletesHoldTheirLocksAtOnce` counted the requests for each batch's first key. With [the bound](bugs/linked-batches-swamp-the-catalog.md) it still failed: six batches, in two rounds of three, had each sent a stalled HEAD twice.
It now counts the locks that are held, at every request. It has the same 20 batches, limit of 10 and 15 s, and fails without the bound.

A second reader, who did not write it, accepts it. A repeated request is no further lock, so the old count was wrong. The new one also sees a batch that holds its locks and has sent nothing yet. It fails with a bound of 11,000 keys, which is one batch too many.

## A catalog that answers for every note knows one more

The catalog of `TestAKeyIsNotRememberedWhileAnEarlierCompleteMayBeAtWork` gives a declaration for any name but a join's. It now has nothing under [a snapshot's name](bugs/linked-large-version-outlasts-its-lock.md), or no key would ever be remembered, and the test would pass whatever happened. Its demands are the same.

A second reader accepts it. One case still fails if the join's note is not read, and the other if the handover is not waited for.

## The recorder missed a call's last attempt

With boto3's default retries, the fifth attempt was not recorded if its connection broke: the SDK's own handler raises that error before the recorder's runs. So [run 68](runs/promise-checks.md#at-32b5cf1-and-while-the-last-fixes-were-landing) blamed a copy's effect on an attempt that had failed 4 s earlier.
Against a server that closes each connection, five attempts were sent and four recorded. Now all five are, and the counts for 503s and for the standard retries are as before. The judge, the workload and the faults are unchanged.

A second reader accepts it, from the code alone. Each attempt is recorded by just one of the two handlers, and neither decides on a retry. The added attempt was really sent, so the judge excuses only what a client could have caused.
The judge now also sees a last attempt that the client itself breaks off. One run at 5013b9e **failed** so, for one of 6,992 requests (seed 8801, 130 s, `--clients 14 --only '^(relay|member-stop|majority|agent-pause|gateway-partly)' -- --tls --https`).
One part of a managed upload had used up its retries on SlowDown, which P101 allows, and so boto3 raised that error from the other part's body. That attempt ended after 7 ms with `HTTPClientError`, and the gateway logged `IncompleteBody`. The judge was not changed, nor the run repeated.

## Linked listings name no account

`TestWritesAndListingsPassThroughToALinkedBucket` demanded that a listing be the bucket's own, byte for byte, which was [the bug](bugs/linked-listing-tells-an-access-key.md). It still demands every byte, but with stars for the owner's name.
The three stand-ins for a `Hold` have gained the method `Delayed`, which changes none of their answers.

A second reader accepts both, from the code alone. The listing is held to as many bytes, and the method only takes a note, or does nothing.

## When an agent asks a second gateway

Two cases of `TestSearch` in `agent/route` pinned that a ready gateway has a read to itself at 1.9 s, and not at 2 s. That was [the bug](bugs/agent-hedges-too-late-for-a-linked-read.md).
They now pin 1.4 and 1.5 s, so the edge is as narrow. The cases for an election and a late refusal are the same, as are the checker's 3 s.

A second reader found the edge as narrow: the test fails with 1.39 s and with 1.51 s. **But it had become looser, and is mended.** The old case at 2 s was also the only one to reach the rule that now asks a gateway which is not ready.
With that rule taken out, every test of the package passed, where the old one failed. A further case now demands that such a gateway is asked at 2 s, and fails without the rule. Another reader accepts that case: it also fails with 2.01 s.

## A second reading of the other changes since 32b5cf1

The same reader read every change to an existing test, planted bug, recorder or trial up to b8ef001. No seed, load or limit was changed, and no test that passed is now expected to fail.

| change | verdict |
| --- | --- |
| The planted "linked write that was given up, and is sent all the same" names `r.withBareStars()` | Accepted. It follows its line, and plants the same bug, for the same run and rule. The reader did not run it |
| `TestAWriteIsNotUndoneByTheRolloutOfAnotherEndpoint` and `TestFewBatchesOfLinkedDeletesHoldTheirLocksAtOnce` lost `knownissue` | Accepted, and stricter. The first has the same demand, and the second is above |
| `lookAtSlowListings` shares its set-up with new tests; `turnRig` can deny, and `memoryLocks` counts its holds | Accepted. No demand changed |
| The trials' `http` gives status 0 for an answer that is cut short, where the trial crashed | Accepted. Every demand on its status names those that it allows, and 0 is none of them. Only the helpers that poll, or that look for a text, now go on after such an answer, as they did after a reset |
| `mayfly up` sets the link's `many_addresses` when it opens a folder again | Accepted. Its object server may then have another port, and the link behaves as at 32b5cf1. So a restarted lab does not try [the new check of addresses](bugs/linked-endpoints-differ-in-a-rollout.md); `linked_address_test.go` does |

## Another tenant's credentials move a link

`TestAWriteIsNotUndoneByTheRolloutOfAnotherTenantsCredentials` was expected to fail. [Its bug](bugs/linked-move-behind-one-address.md) is fixed, and it is a plain test with the same steps. A second reader accepts it as stricter.

## Format 6

`TestTheHeadKeepsProgramsOfDifferentFormatsApart` names format 6 where it named 5, and now also demands that a head of format 5 is refused. `TestTheFirstReleaseWritesNoEpochRecordIntoThisStore` is no longer expected to fail.
`TestAnUpgradeUnderLoadLosesNothing` names format 6 too. Of e720583 it demands the error that [the guard](bugs/first-release-lifts-the-fence.md) causes, since that release now stops before it reads anything with a format. Of every release it now demands that `epochs/` stays as it was.
The trial `twins` counts the keys under `epochs/` that begin with a digit, where it counted all but the challenges: it takes them for the epochs' records.

A second reader accepts these, from the code alone. The tests are stricter. The trial now overlooks only `epochs/!guard` besides, which opens no epoch.

## A salvaged bucket's incarnation

`TestSalvageLetsNoRefusedCreationReplaceABucketWhoseRecordIsLost` looked an upload up under the bucket's old incarnation after the salvage had been accepted. Such a bucket [now gets a new one](bugs/salvage-admits-a-former-owner.md) at that step.
So the test looks under the old one just before that step, and under the new one after the rebuild.

A second reader accepts it. It makes two demands where it made one, and still fails if salvage drops the upload as a leftover. The helper `salvage` was only cut in two, and the growing queue in `lag_test.go` is one more case.

## A move that left a sample

`TestAMovedObjectClaimsNothingWhileTheBucketIsDown` and `TestACopyOfAMovedObjectClaimsNothingOnceTheBucketEncryptsAgain` are no longer expected to fail. Their requests and demands are the same, but their gateway is now told what [the bucket's sample](bugs/move-keeps-a-claim-of-encryption.md) shows.
`TestAnObjectThatWasMovedWithoutASampleClaimsNothing` runs both as they were, and is expected to fail.

A second reader accepts them as stricter. The first fails if the sample is ignored. The second then passes, since [each content is now asked about](bugs/restore-keeps-a-claim-of-encryption.md).
So only the outage keeps the third failing. The copy without a sample, which that failure would hide, is demanded by `TestARestoredObjectIsNotJudgedByAnOlderOneThatStayed`.

## Many writes before a lost entry

`TestALostEntryIsSoonToldFromABucketThatWasPutBackAfterManyWrites` is no longer expected to fail. It has the same 15,000 objects, 50 ms and 10 s. Its set-up has moved into a function that two new tests share.

A second reader accepts it as stricter, from the code alone. The set-up is the same, line by line.

## A model of versitygw deletes what it is told to

In `versionKeeper`, the server of `TestNoChangeIsAcknowledgedWhileALargeVersionIsSavedForAnEarlierOne`, a key still showed an object after its delete had landed. A gateway [now takes that for a direct writer's PUT](bugs/linked-large-version-outlasts-its-lock.md), and the test failed.
The key is now absent after a delete. The sizes, times and limits are the same, and all five cases fail without the note of a snapshot.

A second reader accepts it. A server shows no object after a delete, no demand has changed, and the reader too saw all five cases fail without the note.

## A gateway does not ask about what it has just stored

`TestFewReadsAskTheBucketAboutEncryptionAndNoneNeedsIt` demanded exactly one question for five objects that its gateway had written. That one served to [trust the others by their dates](bugs/restore-keeps-a-claim-of-encryption.md), which was wrong.
It now demands none. Its requests and its outage are the same.

A second reader accepts it. The count is as exact, and the test fails if a gateway forgets what it has stored. That an answer is remembered, which the old count also showed, is now pinned by the two questions of `TestARestoredObjectIsNotJudgedByAnOlderOneThatStayed`.

## A crowd of fast readers on a busy machine

`TestACrowdOfReadersTakesTurnsAtWholeStripes` failed once under the race detector on overloaded cores, with 54 fetches of 40 stripes. Its readers take nothing until all have come, and then one at a time.
If that takes 250 ms, they are a slow crowd, which is meant to get less than stripes. With a pause of 400 ms there, 18 were slow, and it failed with 52 and 61 fetches. With that pause and a `slowAfter` of an hour, it passed.

It now runs on a fake clock, with the same readers, sizes, memory and exact count, and also demands that some wait in line. That clock allows no sockets, so the bytes come from the bucket and not from instances.
The old test and the new both fail if every crowd counts as slow (62 fetches each), and if a fast stream's read-ahead is not raised to a stripe (78 to 105).

A second reader accepts it. What it guards is how memory is handed out, which does not depend on where the bytes come from, and the count is as exact.

## Format 7

`TestTheHeadKeepsProgramsOfDifferentFormatsApart` and the upgrade tests expect 7 where they expected 6, and the first also refuses a head of format 6.
`TestAnUpgradeStopsTheWritesOfAFirstReleaseThatIsLeftRunning` skipped every release but the first. It now runs with all of them, pausing the later ones through the upgrade, since they would
answer the challenge. It keeps its demand, and adds one: the old gateways, whose sweeps are sped up, delete nothing of the new store. Second reading: [done](#the-second-reading-of-format-7s-changes).

## A broken users file

`TestABrokenUsersFileChangesNothing` pinned that a key which a broken file no longer has goes on working. `TestAUsersFileThatIsBeingWrittenChangesNothing` keeps its assertions for a file
that is seen broken once, at every length of a half-written file. `TestABrokenUsersFileGrantsNothingAndStillRevokes` has all its thirteen texts and more, and also asserts that each is reported.
The recorder's trial of P78 wrote `[{`, which has no key left. It now writes the whole list with a last comma, and waits until that has taken effect. Second reading: [done](#the-second-reading-of-format-7s-changes).

## A bucket's replication can be read

`TestWhatIsUnsupportedChangesNothing` expected 501 for `GET ?replication`, which now gets S3's 404 for "none". It sends `PUT ?replication` in its place, and
`TestAFeatureThatIsAbsentSaysSoAsOnS3` pins the new answer and who may have it. Second reading: [done](#the-second-reading-of-format-7s-changes).

## The members' note

`TestAStoreThatHasLostItsEpochsRefusesWritesUntilItIsRestarted` is now `…UntilItIsRestored`. Restarted members used to give a bucket without an id a new one, which is the bug that the note ends.
The test now runs `mayfly restore` before they restart, and demands all that it did. `TestMembersOpenNoNewStoreInABucketThatWasEmptied` pins the refusal.
`TestARunningGatewayLeavesACatalogThatHasChangedItsBucket` wipes the members where it killed them, since with their notes they no longer open the other store. What it demands of the gateway is the same. Second reading: [done](#the-second-reading-of-format-7s-changes).

## Only S3 is linked for writing

[Other servers](links-only-on-s3.md) are now read-only, under immutable prefixes. Three tests say so: `TestALinkThatAsksForMoreThanItsServerAllowsIsRefusedWithTheWayOut`, `TestAnotherServerIsOnlyReadAndOnlyUnderItsImmutablePrefixes`,
which demands that no refused request reaches the server, and `TestAThirdPartyServerIsLinkedOnlyForReadingWhatNeverChanges` on versitygw. They replace every test of a write, an overwrite or a move there, and are stricter, since none of those can begin:

- in `internal/linked`: `join_test.go`, `queue_test.go`, `snapshot_test.go`, `TestALostCompleteLocksItsKeyForAMinuteAtMostOnAServerThatMayJoinInSilence`, and the versitygw case of `TestACompleteThatMayBeAtWorkKeepsItsLockWithoutItsClient`;
- in `internal/s3api`: `linked_{address,witness,label,marker,note,plain,files}_test.go` but for the tests moved below, the three tests of moves in `linked_name_test.go`, and `AShortListOfPartsIsSentWithoutItsPadding`, `ACompleteCanBeRepeatedWhereETagsAreChecksums`,
  `ALinkedCompleteIsRefusedAChecksumThatItsBucketWouldIgnore`, `ALinkedObjectIsNotCopiedToAnotherSpellingOfItsOwnFile`, `TheDeleteOfAFolderThatHasNoHeadIsSent`, `APutOverAFolderGetsTheBucketsOwnRefusal`, and the two that end in `CannotReviveAKey…`;
- in `test`: `linkedjoin_test.go`, `TestARotatedKeyJoinsALinkAndAnotherTenantsMovesIt`, and the file that is rewritten in place.

| old | new | why it is as strict |
| --- | --- | --- |
| `ABucketThatKnowsNoConditionsIsStillWrittenTo`, `AProxyWhoseClockIsBehindStopsNoWrite` | `ALinkedChangeFailsRatherThanDropItsCondition`, `…ItsExpiry` | They pinned the bug. The same mocks must now see every kind of change fail, and leave no trace. |
| `LinkedBucketsOnAThirdPartyServer` | `LinkedWritesThroughAFaultyNetwork` | The same relays, faults and limits, before the lab's server. The relay takes TLS off. |
| `AKeyIsNotRememberedWhileAnEarlierCompleteMayBeAtWork`, `AKeyIsRememberedLongAfterItsCompleteHasLostItsAnswer` | the first | Its note is now left by a real Complete that takes an hour. It demands no stale read meanwhile, and that the key is remembered afterwards. |
| `ASlowClientAndASlowCompleteAreWaitedFor` | the same | Its minute-long Complete sends spaces, as S3's does. Silence is `ACompleteThatS3NeverBeginsToAnswerIsGivenUpLikeAnyChange`. |
| `AFileThatIsDatedByASlowClockIsNotTakenForSettled`, `ACopyOfAYoungObjectGetsTheTagsThatFollowItsBytes` | the same | They are under an immutable prefix of another server, where the old code skipped the wait. No `Server` header counts. |
| `ConditionsOnAFileWithoutAnETagAreJudgedAsInAnOwnBucket` | `AStarInQuotesOrInAListIsJudgedAsInAnOwnBucket` | The same conditions, on an ordinary object. |
| `EveryBodyReachesALinkedBucketWithAChecksum` | the same | A framed body must have the label `aws-chunked`, as S3 documents, and no other may. |
| the recorder's `moves` and `spellings` | the same | Without the move and the writes. `spellings` now also tries to leave the prefix. `record.py --versitygw` links no bucket. |

Four tests only changed their file. The rigs set `is_s3`, and mocks that gave an object no ETag give one, since a change of such an object is now refused.

The outside reproductions that link versitygw or a relay for writing (`linked.py`, `linked-read-stays-stale`, `failed-linked-complete-is-logged-as-a-success`, `expired-link-credentials-on-a-head`) now meet the refusal at the start. With `is_s3` added to their links, and nothing else changed, all 28 hold.

## Tests meet a write's real checks

A nil `commitlog.Config.Witness` skipped the reading back of an entry and the look for earlier bytes, and the tests' tier skipped the leader's look. Nothing can skip them now, so every test on `storetest`, and the whole simulation, waits for them.

- `TestAPartAndItsCompletionEachWaitForTheBucketOnce` is now two rows of `TestEachWriteWaitsForSoManyTripsToTheBucket`, which pins the exact count of every kind of write. Its twin is `TestACompletionRightBehindItsPartWaitsOnlyForItsOwnCommit`.
- `TestACommitWaitsForOneTripToTheBucket` is `TestACommitWaitsForItsTripsToTheBucketAlone`. It and `TestASlowRequestDelaysTheCommitsBehindItLittle` keep their load, and their limits gain the reading back, which they never timed.
- `TestUploadSeeds` keeps its seeds, faults and judge. A write now makes more calls and so meets more faults: 500 seeds acknowledged 3,157 parts, where they had 3,967. So it runs a third more seeds, and its guard against wild runs wants a third of the parts acknowledged, not half.
- `TestTheLogTakesFewRequestsOfABucketAtItsRateLimit` throttles every fifth create, as it did when creates were nearly all of its calls. The two tests of ten thousand parts store their segments.

## No time of effect is kept

The store no longer notes when a late write took effect. [It refuses, or sends the object, for any time after a replacement's date](last-modified.md#a-time-of-the-clients-own).

| old | new | why it is as strict |
| --- | --- | --- |
| `catalog/delays_test.go` (six tests), `backing`'s `TestAMemberGoesByTheClockThatAllGatewaysAgreeWith`, and in `store/delays_test.go` the nine tests of marks, clocks, upgrades, leaders and proofs | `TestNoConditionTakesALateWriteForTheVersionThatWasDownloadedMeanwhile`, `TestAVersionThatReplacedNothingIsJudgedByItsDateAlone` | They pinned how well the time was guessed. No clock or mark has a part now. The new ones demand, live and after a rebuild, that no time in between passes and that no false 412 is given |
| `TestAWriteThatTakesEffectLongAfterItsDateIsModifiedSinceADownloadInBetween` | the first of those | The same writes and more. A time in between is in doubt, where it counted as modified |
| `TestACopyTakesNoLateWriteForTheVersionThatWasDownloaded`, `TestACopyByDateIsNotRefusedBecauseItsSourceIsTaggedMeanwhile` | the same names, in `store/dates_test.go` | The same races. The first now demands the refusal for both conditions, and the second has a source that replaced nothing |
| `TestACopyJudgesAVersionThatSharesItsSecondByALaterTime` | `TestATimeAfterAnObjectsDateIsBelievedOnlyIfItReplacedNothing` | That copy is now refused. The table pins every answer for reads and both kinds of copy |
| `TestAWriteInTheSecondOfADownloadIsModifiedSince` (expected to fail) | none | It is [a limit](../docs/limits.md#a-date-has-whole-seconds). The table pins the 304 for a version's own date |
| `TestADelayHasFormatFour` | `TestAVersionOfFormatFourIsReadWithoutTheTimeAtItsEnd` | Such records are only read now, and every field is compared |
| `TestARepeatedCommandNeverRevivesAKey` | the same | A delete now always writes its slot, which its undated version had spared. Exactly that one record more may be left |
| `TestAReaderSeesAllThatTheWriterWasTold` | the same | It leaves out the new field `First`, which no writer is told |
| `TestADateIdentifiesNoLinkedVersionOfItsOwnSecond` | the same | A date one second later got 304. It must now get the object, and 501 in `If-Unmodified-Since` |

Second reading: [done](#the-second-reading-of-format-7s-changes).

## Salvage never guesses

Salvage used to carry out the commands after a loss, and its tests demanded the first outcome or a line in the report. It now puts their keys in doubt. One check, `expectNoGuess`, replaces the old ones: a key is right, or
refuses reads and has the right version among its candidates. That is stricter, since a wrong version with a line in the report used to pass. A key that no later entry names must not be in doubt, and no key or candidate may lack a segment.
The random histories have the same seeds, lengths and losses. All these tests are in `internal/metadata/commitlog`.

| old | now |
| --- | --- |
| the three expected failures: `TestSalvageOfAnOlderLogMakesNoCopyThatWasRefused`, `…CompletesNoTinyUploadThatHadEndedWithoutAForecast`, `…AppliesNoEntryOfAnotherHistory` | The first two are cases of `TestSalvageOfShortHistories`, and the third is a plain test. |
| `TestSalvageKeepsTheBytesOfAMoveWhoseCopyIsLost`, `…CarriesOutNothingThatMayNeverHaveHappened`, `…CarriesOutAMoveWhoseBytesOutlivedTheLoss`, `…CarriesOutAMoveThatNoLostEntryTouched`, `…CopiesNoVersionThatALostEntryBackedUpAndReplaced`, `…JudgesConditionsOnLostVersionsAsTheyWereJudged`, `…KeepsNoVersionThatWasCollectedInPart`, `…CarriesOutNoCompleteOfATinyUploadThatHadEnded`, `…LeavesNoUploadOpenWhoseObjectHasBeenCollected`, `…CarriesOutNoCompleteOfAnUploadThatHadExpired` | Their histories are cases of `TestSalvageOfShortHistories`, each with and without forecasts. |
| `TestSalvageKeepsTheMarkedEntriesBeforeOneOfAnotherHistory`, the two `…SetsAside…`, `…KeepsTheVersionThatAMarkedEntryOfAnotherHistoryReplaces`, `…KeepsWhatIsReplacedBeforeAGapIfTwoHistoriesShowBehindIt` | Cases of `TestSalvageAppliesNoEntryOfAnotherHistory`. |
| `TestSalvageOfAnOlderLogNamesAnOwnerWhoMayBeAStranger`, `…OfAnOlderLogGivesNoBucketToAStranger` | `TestSalvageGivesNoBucketToAStrangerWhateverElseIsLost` has that history, now without forecasts. |
| `TestSalvageLetsNoRefusedCreationReplaceABucketWhoseRecordIsLost` | The bucket must be ownerless in every case. Its demand that an open upload survives is gone, since uploads end. |
| `TestAStoresMovesOutliveTheLossOfAnUnrelatedEntry`, which showed that a store sends forecasts | `TestAKeyInDoubtIsRefusedUntilItsOwnerPicks` in `test` goes through real nodes. |
| `TestSalvageLosesOnlyTheLostEntry`, `…OfACheckpoint`, `…TrustsTheRightCheckpointWithoutItsManifests`, `TestAFailedSalvageCanBeRepeated`, `TestASalvagedCheckpointCanItselfBeSalvaged` | Their exact counts now include the candidates. |
| `TestNoReplayAppliesAWriteThatWasOvertaken` | The same of a rebuild. After a salvage the overtaken write is only a candidate, and its key is not served. |
| `TestAGapBehindTheLastEntryFoundStopsWritesAtOnce`, an expected failure of what is a limit | `TestAWriteThatIsAcknowledgedBeyondAGapIsNeverLostInSilence`, with the same gap: the rebuild refuses, and salvage keeps the write. |

Second reading: [done](#the-second-reading-of-format-7s-changes).

## The lab's functions have states, and their starts are billed

`TestAFunctionUnusedForTwoWeeksTakesMinutesToComeBack` expects 409 in place of 502 while the function is pending, at the same moments. `TestAWSProfileDelaysCallsAndDoesNotBillTheDelay`
bounds the bill of its five cold starts by itself, from below as well, and holds its 200 warm calls to the old upper bound. Second reading: [done](#the-second-reading-of-format-7s-changes).

## Only a write claims an encryption

| old | new | why it is as strict |
| --- | --- | --- |
| The six tests of `s3api/encryption_moved_test.go`, `TestASampleShowsThatACopyHasLostAnEncryption`, and `TestAfterAMoveOnlyAnEncryptionThatWasKeptIsClaimedInAnOutage` | `TestNoAnswerRepeatsAnEncryptionThatWasConfirmedEarlier` | They demanded no claim after certain moves and restores. It demands none from any read, plain copy or Complete. Reads ask the bucket nothing about claims |
| `TestOnlyAnObjectThatIsThereLacksAnEncryption` | `TestAnObjectThatLacksARequiredEncryptionCountsAsMissing` | `HasEncryption` is gone. The rule of `GetRange` that it rested on stays pinned |
| `TestOnlyTheBucketsOwnEncryptionIsAccepted`, `TestACopyClaimsOnlyWhatItsBytesHave`, `TestWhatAnAuditorSees`, the recorder's trial of P86 | the same | The exact claim is demanded of the write's answer, and none of the read's. A copy that asks for an encryption must now write its bytes |

Second reading: [done](#the-second-reading-of-format-7s-changes).

## Agents of 662a557

`TestAReadThatIsTurnedAwaySaysSoAsOlderAgentsExpect` is now `TestACrowdOfReadsIsTurnedAwayWith421`. It demands the same 421, and no longer the header that only those agents read.
The outside case `older-agent-passes-on-421` has lost its meaning with that header. Second reading: [done](#the-second-reading-of-format-7s-changes).

## The mock bucket of package identity heeds `start-after`

It ignored that parameter, which the check that a bucket lists in order now refuses. No test's demand has changed. Second reading: [done](#the-second-reading-of-format-7s-changes).

## The outside cases of salvage

`salvage-destroys-a-moved-object`, `salvage-frees-a-part-that-it-keeps` and `salvage-needs-a-confirmation` delete an entry but not its copy, so they have not reached a salvage since format 3.
With the copy deleted too they demand that the key is served, and it is now in doubt. They have lost their meaning. `TestSalvageOfRandomHistoriesWithoutEachEntryInTurn` loses each entry of such moves, repeated parts and
confirmations, and demands the right bytes among the candidates. `salvage-carries-out-what-never-happened` holds as written. With the copy deleted too it gets 403 for both keys, and its history is a case of `TestSalvageOfShortHistories`.
Second reading: [done](#the-second-reading-of-format-7s-changes).

## The second reading of format 7's changes

By a reader who made none of them, over every commit from 45033b0 to f0d10d1 that altered or removed a line of a test.

| entry | verdict |
| --- | --- |
| Format 7 | Stricter. The test of a release that is left running used to skip all but the first. |
| A broken users file | Right: the old test pinned the bug. Its texts are all kept, and a half-written file still changes nothing. |
| A bucket's replication can be read | As strict. |
| The members' note | Right. The first test pinned the bug, and the second needs wiped members to reach what it tests. |
| Only S3 is linked for writing | Right for what served other servers. **Weaker for the note of a Complete**, which stayed while its four tests of races went. `TestNoOtherCompleteTakesAwayTheNoteOfOneThatMayBeAtWork` has a lost lock and a late removal again. One of its new cases failed with [a stale read](links-only-on-s3.md#the-note-of-a-complete), which is fixed. |
| Tests meet a write's real checks | Stricter, but for two limits. **`TestASlowRequestDelaysTheCommitsBehindItLittle` was weaker**: 430 ms for 180, also with no slow request, where it measures 173. It is held to 180 ms and one trip again, with no slow request and with slow creates, and 430 only if reads are slow too. `TestUploadSeeds` is accepted: its judge is the same, and by the author's counts it judges more acknowledged parts than before. |
| No time of effect is kept | Right. The deleted tests pinned a mechanism that is gone, and the new ones forbid every answer that it had to avoid. The expected failure that went is HTTP's own second. |
| Salvage never guesses | Right. Each old history has a case, and `expectNoGuess` no longer lets a wrong version pass for a line in the report. It excuses a missing candidate for a copy between buckets of which one is ownerless; the source keeps those bytes. |
| The lab's functions have states | As strict. |
| Only a write claims an encryption | Stricter: no read may claim any. |
| The outside cases of salvage | Right: they demand that a key behind a loss is served. The recorder's `doubts` plays moves and parts on real nodes. |
| Agents of 662a557; the mock bucket of package identity | Right. The changelog has the upgrade step for the first, and the second changes no demand. |
| Real clients, a broken users file and a presigned listing | Right: both pinned the bugs, and the listing is still fetched with Version 4. |
| Linked downloads across an overwrite | Stricter: an expected failure is a plain test. |
| A 409 to a linked Complete | Accepted. The checker excuses one more answer, under one fault, and the Complete must have had no effect. The old demand held only because the lab's server kept an upload that S3 says must be begun again. |
| without an entry: the stack's tests, `lambda_test.go`, the peak's `report_test.go`, the clients' environment, the checker's slow nodes and zones, the planted linked PUT without a condition, and links to moved pages | Nothing was taken away. A slow node excuses no failure. |

## Real clients, a broken users file and a presigned listing

`TestExpiringKeys` replaced the users file by a fragment without any key, and demanded that keys go on working. Such a file now revokes them. The test cuts off only the last bracket, and keeps all its demands.
`TestClients/boto3` fetched a listing that was presigned with Version 2, which is now refused. It demands 400 for that, and the listing for Version 4. Second reading: [done](#the-second-reading-of-format-7s-changes).

## Linked downloads across an overwrite

`TestAColdDownloadOutlivesAnOverwrite`, the expected failure `TestAWarmDownloadOutlivesAnOverwriteAndTheLossOfItsMemory` and `TestADownloadWhoseEndsAloneAreWarmGetsASpare` are now `TestADownloadOutlivesAnOverwriteAndTheLossOfItsMemory`.
The gateway no longer asks what memory holds, so warm and cold are one case. It loses the stream at the same byte, and demands a whole version for a short download, a long one, and one without a disk.
`TestALinkedBucketIsOnlyForThoseWhomItsLinkNames` no longer expects 501 for `GET ?policy`. `TestReadsOfALinkedBucketsSettingsPassThrough` demands the bucket's own answer, and 403 for a stranger. Second reading: [done](#the-second-reading-of-format-7s-changes).

## A 409 to a linked Complete

`mayfly check` failed under `linked-conflicts` once the gateway no longer sent a Complete again after a 409. It allowed that answer only to a write with a condition of its client's. But AWS documents that the upload must be begun again,
which only the client can do, and the lab's server hid that by keeping the upload. The server now ends it, and the checker allows the 409 to any linked Complete, during that fault alone. The Complete must still have had no effect, and every other write must still succeed.
Answering 503 was weighed: the SDK would repeat the Complete, and end with a misleading NoSuchUpload. Second reading: [done](#the-second-reading-of-format-7s-changes).

## The code of a copy that the store refuses

Tests in `selfcopy_test.go`, `copyranges_test.go`, `linked_attack_test.go` and `linked_faults_test.go`, and the checker's excuse for an overtaken Complete, named `412 PreconditionFailed` for a request without a condition.
[That misled the CLI](bugs/cli-takes-a-refused-copy-for-a-success.md). They name `412 ConditionalRequestConflict`, and nothing else differs. Second reading: [done](#the-second-reading-after-d86f312).

## The bucket's clock is the store's

[The vote among clocks is gone](last-modified.md#whose-clock), and with it the promise that a fast bucket is outvoted.

| old | new | why it is as strict |
| --- | --- | --- |
| `TestAFastClockOfTheBucketDatesNothingInTheFuture` | `TestEveryGatewayTellsTheBucketsTime` | The same margins, for gateways that are fast or slow by minutes or a month. Only its case of a fast bucket has the opposite outcome |
| `TestNeitherAWriteNorAnAnswerIsDatedByAFastBucket`, the two tests of the Go SDK's vote beside it, and `TestAGatewaysFirstWriteIsNotDatedByAFastBucket` | `TestWritesAndAnswersAreDatedByTheBucketWhateverTheGatewaysClockSays` | They pinned the vote. It pins both headers, for a gateway that is wrong either way, and no leader or client has a say |
| The reproductions `delete-by-date-takes-a-later-version` and `resume-by-date-mixes-versions` | `TestAConditionByDateTakesNoLaterVersionAndLetsItsHolderGoOn`, `TestADownloadThatIsResumedByDateDoesNotMixVersions` | Both still hold, but a fast gateway no longer gives two versions one date. These tests get that by writing within one second |
| The last episode of `mayfly check --clocks` | the same | It puts the bucket ahead too, since nothing else dates a write in the future, and the run still fails unless it reads such a version. The client that signed by a fast clock for that purpose, off the record, is gone. Rules, limits and seeds are the same |

Second reading: accepted. This withdraws a promise, that a fast bucket is outvoted, and the changelog says so. The old tests pinned only that, and the new ones hold every gateway to the bucket's time.

## Two ways to write, and one look for bytes

- Every test of `internal/store` that uses `run`, and every test of a gap in `commitlog/unbroken_test.go` but that of a leader's return from a copy, now runs in both ways with the same demands. Every test of a node that is led to a copy runs witnessed, and also with only the gateway or only the leader direct.
- The simulation's seeds and cases take the ways in turn, with the same faults. `TestACommitWaitsForItsTripsToTheBucketAlone` is `TestACommitWaitsForOneTripToTheBucketOrForTwoIfItIsWitnessed`, and no longer logs an appender without a pipeline, which it never judged.
  It and `TestASlowRequestDelaysTheCommitsBehindItLittle` hold the direct way to their limits of 45033b0, and the witnessed way to one trip more. That replaces the 250 ms that slow reads were allowed, and the case of slow creates alone, which had the same limit with fewer slow requests.
- `TestAPartIsReplacedUnderAListing` stalls the listing's HEADs, with their hedges, where it stalled its GET. `TestUploadSeeds` gives HEADs of segments the odds of their GETs.
- End to end, `mayfly up` is direct. These stay witnessed: the checker's runs with rivals and with the default cache, the cuts by relays, `TestAMemberWithoutTheBucketDoesNotLead`, `TestABucketThatSlowsDownSuddenlyIsNotTakenForDead`, and all that start their own nodes, as `TestAGatewayThatIsLedAstrayAcknowledgesNoWrite` does.
- `TestACrowdOfCopiesSendsTheBucketFewListings` is `…FewRequests`. It keeps its crowd and its bounds for listings, with objects large enough to be listed. It allows eight HEADs in place of a listing, which cost less.
- `TestAListingThatHangsFailsNoCopy` is `TestAHeadThatHangsFailsNoLookForBytes` in `identity`, whose rig has the real client that hedges HEADs. It has the same second. Listings that hang are in `TestABlobIsLackingIfAnySegmentIsMissingOrCutShort`.
- `TestALookForSegmentsAtSlowListingsEndsInTime` demanded SlowDown for a look that now succeeds. Its successor slows that look with a second one, demands the same answer within the same 20 s, and also that a later try succeeds.
- Four expected failures are plain tests: `TestALargeUploadIsFoundAtVerySlowListings`, `TestTheLookForAHugeUploadEndsWithinThirtySeconds`, `TestALostEntryIsSoonToldFromABucketThatWasPutBackInALargeStore` and `TestACompletionRightBehindItsPartWaitsOnlyForItsOwnCommit`.
- A segment's size now counts in every look, so the segments that tests of salvage, of a restore and of a part's encryption make up have their real sizes.

Second reading: [done](#the-second-reading-after-d86f312).

## The records move from etcd to Pebble

`catalog/etcdkv`'s tests are now `catalog/remotekv`'s, and run on a real member where they ran on a plain etcd.

| old | new | why it is as strict |
| --- | --- | --- |
| `TestEtcdAndTheFakeBehaveAlike` | `TestAMemberAndTheFakeBehaveAlike` | The same steps and two more, with the head as their condition, since no other key can be one. It gains a scan under another catalog's head, and loses the count of goroutines that etcd's streams left. |
| `TestAnEntryIsAppliedThoughItsScanIsSlow`, `TestADeleteBucketWhoseScanWouldBeSlowStaysOutOfTheLog` | the same | The scan of 20 s is the KV's own. The second goes through `remotekv`, whose limit it pins. |
| `TestAWriteWhoseFirstTryTookEffectIsNoConflict` | none | A leader no longer repeats a try that ran out of time. |
| `TestARebuildCanStreamItsScans` | none | A rebuild scans Pebble, and not etcd. |
| `TestANearlyFullEtcdRefusesWritesUntilDeletesMakeRoom` | `TestANearlyFullDiskRefusesWritesUntilDeletesMakeRoom` | The same 16 MiB are `--disk-limit`, and etcd's quota is half of that. Nobody compacts by hand any more, so room must come back by itself. It has 64 writers, where it had 16. |
| `TestHistoryCannotFillTheQuotaForGood` | the same | It failed once, since history was dropped in time and no write was ever refused. So it raises etcd's alarm with keys that it then deletes, and demands twice the quota of writes afterwards, where it wanted one. |
| `TestNoCallGoesToAnotherStore`, `TestBulkScansGoToAnotherMemberThatKeepsUp` | the same | The two scans are of records. |
| `TestOneFaultCostsNoRebuild`, `TestRandomFaultsNeverWedge` | the same | They also write records, read them on each member, and fail on a stale or missing one. |
| the recorder's `full`, `receipts` and `collector` | the same | The first two have their 16 MiB as `--disk-limit`. The third deletes the same records with `mayfly-lab lose-records`, since `etcdctl` cannot reach them. |
| the planted stale reads | the same | One is in `remotekv`, and the other reads `replica`'s head from the member's own copy. |

Two outside reproductions import `etcdkv`, and no longer compile: `TestBugDeletingAnEmptiedBucketStopsAllWrites` and `TestBugARefusedDeleteBucketStopsEveryRebuild`. With only their way to the KV changed, and the head as the first one's condition, both pass. Second reading: [done](#the-second-reading-after-d86f312).

## The agent's table

- `TestRangesMeetAndObjectsSpreadAndACrowdSpills` made its crowd with whole GETs of one block, which now get a plan, so the 421 comes at the block's request (`TestACrowdOnABlockSpillsAndGetsItsBytes`).
  It now makes the crowd with open ranges, which still meet the 421 at the GET, and asserts the same.
- `TestAStalledClientGivesUpItsBlocksAndStillGetsEverything` has the default memory in place of the least, since a block is now asked for only when the table has room for it. Its assertions are unchanged.
- The rig gives the table a third of the agent's memory where a test sets that, as the read-ahead had. Two planted bugs moved with their lines.
- `RuleAgentMemory` took an agent's whole peak resident size, and failed with the table: seed 356252180 of `mayfly check --stream --retries --up=--agents=4`, with 266 to 324 MB, and no other violation.
  Blocks now have a budget of their own, so the sample leaves out the table's mapping, up to that budget. The bound of 256 MB is unchanged, and it no longer has the read-ahead's 85 MB to hold.
- The stack's test of open ports has one more, 9601 between clients.

Second reading: [done](#the-second-reading-after-d86f312).

## `TestADeadGatewayHoldsNothingUp`

Its dead gateway was a freed port of 127.0.0.1, and it failed once, apparently because another process had taken that port. The port is now on an address that nobody else listens on. Nothing else changed. Second reading: as strict.

## A linked change's record

`TestAChangeIsAdmittedWhileItWaitsInLine` is now `TestAChangeIsRecordedWhileItWaitsInLine`. The commit that it times has moved from `Admit` to `Record`, and its times and its limit are the same. Second reading: [done](#the-second-reading-after-d86f312).

## The second reading after d86f312

By a reader who made none of these changes, over every commit since then that altered or removed a line of a test.

| entry | verdict |
| --- | --- |
| The code of a copy that the store refuses | As strict. A request with a condition must still get `PreconditionFailed`. |
| Two ways to write | **Weaker in two places, and both are restored.** When the simulation's cases began to take the ways in turn, each case lost one way. With the turns swapped, one test failed: a starved leader that stops after 3 s [stalls a direct commit for 3.04 s](bugs/starved-election-stalls-too-long.md). That test now has all its timings in both ways, and this one is an expected failure. The other tests of stalls and rivals, and `TestEveryStepOfAWrite`, passed with the turns swapped, and keep them. Second, `gapBehind` had gained a fourth entry in both ways, though only the direct way needs it. The witnessed way has three again. The rest is as strict, and slow requests have a lower limit than before. |
| The records move from etcd to Pebble | Right. Members send a batch once. A gateway repeats its only write, the note of a stall, and ignores the outcome. So the test of a repeated try has nothing to pin. `TestAnEntryIsAppliedThoughItsScanIsSlow` now pins only that a rebuild sets a scan no limit; a member's KV has none either. The full disk's test gained a least number of objects. |
| The agent's table | **`RuleAgentMemory` was weaker, and is mended.** Leaving out the table is right, since it has a budget of its own, which its mapping cannot pass. But the sample took the largest table ever from the largest size ever, so a table that had been full hid any later burst of up to 512 MiB between two samples. The peak now starts afresh with each sample (`TestATableThatWasFullHidesNoLaterBurstOfOtherMemory`). Only growth of the table within the same second can hide one. The other changes are as strict. |
| A linked change's record | As strict. |
| without an entry: how the checker's `--days` reads tombstones, the dead gateway's port, and planted bugs that moved with their lines | Nothing was taken away. |

## The recorder's judge and a 409 to a linked Complete

Seed 594972407 failed for one such answer, under `bucket-conflicts`. The judge had not followed [the checker](#a-409-to-a-linked-complete), and now allows the same: only in the linked bucket, only during that fault, and only without effect.
Seed 862992319 failed for writes during a cut of the bucket that had no victim, since the bucket was dead when it was asked for, and came back uncut. A fault without a victim now demands nothing.
The trial `large` gives the table the 85 MB that the read-ahead had, and keeps its bound of 256 MB for the whole agent.
Second reading: accepted. S3 documents that 409, the excuse is as narrow as the checker's, and a fault that hit nobody can demand nothing. The trial `large` has not been run with its new flag.

## Three failures of the whole suite at acfb339

- `TestAWSProfileDelaysCallsAndDoesNotBillTheDelay` got 0.19999999999999996 where it wants 0.2 or more, from subtracting two bills. It now rounds to the millisecond, which is the unit of billing.
- `TestADownloadOutlivesAnOverwriteAndTheLossOfItsMemory` and `TestAResumedDownloadOutlivesAnOverwrite` each got 503 for a GET with no fault, and took 25 and 12 s where they take 6 and 0.5 alone. A linked bucket is given 3 s to answer, and here
  that bucket is in the test's own process. The likely cause, not proven, is the race detector stopping the process over the 40 MB bodies, as it has in the agent's tests. The two tests with such bodies no longer run beside others. Their sizes and assertions are unchanged.

Second reading: accepted. The bill is as strict, since a millisecond too little still fails. The downloads keep their faults, sizes and demands, and their neighbours were never part of them.
A process that stands still for 3 s does get that 503 (`readStall`), and the three tests passed five times of five under the race detector on one core. That fits the guess, and does not prove it. `TestAResumedDownloadOutlivesAnOverwrite` still runs beside others, so another cause would show there.

## `TestDoctorFindsEachMistakeWithTheBucketAndTheCatalog`

It filled the catalog until etcd's file was 85 % full, and etcd no longer holds the records. So at acfb339 it wrote 540,000 objects, until the machine's own disk was nearly full and a PUT got 507.
Its members now have a `--disk-limit` of the same 16 MiB, and it fills to the same 85 % of that. Its assertions are unchanged. Second reading: as strict, and the old test had lost its meaning.
A flush could shrink the 85 %, but by reading none can come: 11 MB stay under the 16 MiB at which Pebble flushes, and no member joins after the filling. The reader did not run it.

## Probation's share of the pool

`internal/fleet/pool/testdata/window.txt`, "A new hot set does displace the old one": the second reading finds 4 stripes in memory, not 8, because probation's share fell from 10 to 5 % ([shares-of-memory.md](shares-of-memory.md)). The third reading, which is what the case is about, still finds all 60. Second reading: as strict. The count is still exact, and the last line is unchanged.
## `TestZonesAreCountedCutAndKilled`

It checked the lab's count on a store that ignored zones: a third or more of what instances sent had to cross, and less than all. The store now keeps bytes in their zone. So the test demands
that under 2 MB cross while every zone has a gateway, and checks the count with a zone's gateway dead: a read of 10 MB must count 10 to 12. The rest is unchanged. Second reading: it lost the only check that instances' bytes are counted. With `TestOnlyBytesThatLeaveTheInstancesZoneAreCounted` it is as strict.
## The checker and a linked download across an overwrite

The checker excused any linked download that broke off while its key was written, and `TestTheTableForALinkedBucket` pinned that. P52 no longer allows it. That row now expects a violation.
What is left is the documented limit: a download through an agent, across both an overwrite and a gateway's fault. `TestALinkedDownloadMayBreakOnlyIfBothItsVersionAndItsGatewayAreLost` has the three cases.
Every history that failed before still fails. The recorder's judge had no such excuse, and now also drops its excuse for an agent's 503 in an own bucket.
The checker has since dropped that excuse too. Its tests of an agent's 503 now use a body of over 64 MB, and two new rows demand a violation for a smaller one.
## A balanced relay tree

- `ACrowdFormsAShallowTreeWithoutCycles` pinned two children for each source, which let one agent send 24 blocks for its 12. It now plays twelve blocks, allows 20, keeps the depth of 7, and looks for a cycle after every agent has asked again, not one.
- `AnAgentThatStallsItsOwnReadHoldsUpNoOther` expected the hashes to end within the time allowed. It now expects all of them, and right, in that time. Its second half is `HashesThatCannotBeMadeEndAndTheNextReaderBeginsAnew`.
- The impostors in `agent/relay_test.go` read and send the offset that now follows the token.

Second reading: as strict. Twenty blocks of twelve is a tighter bound than two children, and the stalled read must now give right hashes in the same time.

## The stack's and the chart's tests

The stack now has three zones by default. `no object byte passes a NAT gateway, …` demanded that all subnets be in the first zone. It now demands one in each zone, in the order of `--zones`, and the
old demand is made of `oneZone` by a new test. The group's bounds and the idle shortfall are those of three zones. Both boot tests now run with zones, and also check each zone's DNS name,
a function's subnet, and each agent's zone. Second reading: as strict. Each old demand is made of every zone, or of the stack of one zone. That stack is now only synthesised, and no longer booted.
## The young generation

- `loaded`, which the fault tests of `test/` share, and `TestMainJob` now wait until no gateway has young bytes. A write no longer waits for instances, so without that the fault, or the read, would miss them. Every assertion is unchanged.
- `datapath`'s rig counts a stripe as placed only if a chunk was stored, and a peek no longer uses up its one refill. `share_test.go` is `home_test.go`: the same four tests, with the home in place of an offer.
- `TestNobodyWaitsForASlowPlatformUnlessTheBucketFails` makes its gateway the home, and lets each write's chunks land before the next.
- `pool/testdata/window.txt`, first case: the five survivors lie on 38 old instances, not 34, because placement draws differently. They still all move, and the old instances still go.

Second reading: as strict. The waits only put back the state that the tests began in, and the rig is harder to satisfy. `offers_test.go` went with its package.

## Outcomes in the log

| old | new | why it is as strict |
| --- | --- | --- |
| `TestAStarvedAppenderStallsTheOthersUnderThreeSecondsWheneverItStops`, an expected failure | a case of `TestAStarvedAppenderThatStopsStallsTheOthersUnderThreeSeconds` | The same timing must now pass. |
| The catalog's tests of the bytes of formats 1 to 7, and of each entry's first byte | `TestEveryKindOfCommandIsReadAsItsWriterMeantIt` in `oldcatalog`; `TestTheStoredFormatIsUnchanged` and `TestTheCommandsOnTheWireAreUnchanged` | Nothing writes those formats. The same files are read, and compared with what the last build that wrote them read. |
| `TestAnOldLogReplaysToTheStateThatItsWriterSaw`, `TestCommandsOfFormatTwoKeepTheirRules`, `TestAVersionOfFormatFourIsReadWithoutTheTimeAtItsEnd` | the same in `oldcatalog`; the last is `TestAVersionOfFormatFourLosesTheTimeAtItsEnd` | The sum now leaves out the receipts' values, which the migration drops. It was computed by fdd05c3, which also gave the old sum. |
| `TestOnlyAnUnconfirmedPartHasARecordThatTheFirstReleaseRefuses`, `TestOnlyACommandOfFormatFourNotesAChangedACL` | `TestAChangedACLIsRememberedAfterItsKeyIsDeleted` | No earlier release reads a record now, and every command notes. The fixtures of formats 3 and 4 have and lack those notes as their writers did. |
| `TestAfterAnUpgradeNoNumberIsFreeForAnOlderAppender` | `TestAfterAMigrationNoNumberIsFreeForAnOlderAppender` | It now uses the real stores of all releases, and an empty one. |
| `TestAfterASalvageNoNumberIsFreeForAnOlderAppender`, `TestSalvageOfRandomHistoriesOfOlderFormats`, the "foreseeing" cases, `TestAMarkOfAnEarlierFormatMayEndInATime` | `TestADamagedOldStoreIsLeftToItsOwnRelease` | This release no longer salvages an old store, and must change nothing in it. |
| `TestASmallStoreWithoutLabelsShowsThatItHasASecondServer` | the same in `migration` | Its store now really has an old format. |
| `TestNoEarlierDateOfAKeyPassesForItsCurrentOne` | the same; a date may be one second beyond the fastest clock | Its commands have no fence, and so got the rule of format 2. Clients' commands have had this bound since format 3. |
| `TestNoReplayAppliesAWriteThatWasOvertaken`, `TestSalvageLetsNoRefusedCreationReplaceABucketWhoseRecordIsLost` | the same | A write that was overtaken is now not even a candidate, and a refused creator is not named. |
| `TestSalvageGivesNoCandidateToAnotherOwner` | the same | The stranger had no candidate. It must now have exactly the version that it did copy. |
| `TestALogWithHugeUploadIDsReplays`, `FuzzEntry`, and the tests that count or bound a replay's reads | `TestCommandsWithHugeUploadIDsStopNothing`, `FuzzEntriesAndCommands`; the same bounds on the judge's reads | Applying reads nothing, which `TestApplyingReadsNothing` pins. Reads that run at once count as one round, and their bytes are added. |

The Go cases of the outside list that build a `catalog.Entry` from commands no longer compile. They need `NewJudge(head).Decide` before `Apply`.

Second reading: as strict, by the changed assertions. The dates' test allows one second more, which is the rule that `dates.go` states for every client's command. The stranger's candidate is a version that it had the right to copy.

## Read-ahead across ranges has moved to the agent, and guesses are gone

- `datapath`'s `ALaterRangeFindsWhatWasReadAhead` and `AnotherGatewayNeitherRepeatsNorMissesIt` became `agent`'s `LaterRangesAreFetchedEarlyAndOnceAndOnlyUnderTheClientsOwnKey`, which counts bytes exactly, over two gateways.
- `WhatWasReadAheadOfAnOldVersionIsNeitherServedNorKept` became `agent`'s `WhatWasReadAheadOfAnOldVersionIsNotServed` and `blocks`' `BytesThatAreExpectedInVainTakeHalfOfTheTableAndOnlyForTheirLife`.
- `AGuessStartsFetchesAndDecidesNothing` and `AReadSharesAPrefetchOfItsOwnBlobsOnly` went with their subject: nothing is fetched before a lookup any more. `AGatewayTakesWhatAnotherIsReading` holds its pieces with an open stream.
- The planted "blobs of a guess" and "two columns swapped" became their likes in the agent: a table that takes one version for another, and reading ahead from the wrong place.

Second reading: as strict. What is left of the subject is tested where it now lives.

## Spare parity

`TestOnlyTheNewestFirstStripesHaveSpareParity` is deleted with the mechanism whose memory it bounded. No stripe has more columns than `--stripe` says, which the transcripts check.

Second reading: the test had no subject left.

## Staged and repeated writes

Announced parts are gone, and an agent now repeats a write ([why](staged-writes.md), [and why](repeated-writes.md)).

| old | new | why it is as strict |
| --- | --- | --- |
| `TestEachWriteWaitsForSoManyTripsToTheBucket` | the same, with two more cases | It now demands one trip and two of every write. |
| `TestAnAnnouncedPartNeverArrives` | `TestAStagedPartNeverArrives` | The same requests. The gateway now dies, since one that lives withdraws its intent. |
| `TestAPartIsReplacedUnderAListing`, `TestAPartThatOnlyACopyOfTheBucketHoldsIsNotDurable` | none | A listing no longer looks in the bucket. It shows only parts that the leader has found. |
| `TestABlobIsDurableOnlyWithEveryOneOfItsSegments`, `TestABlobWithASegmentThatWasCutShortIsNotDurable` | `TestABlobIsLackingIfAnySegmentIsMissingOrCutShort`, which was there | `Tier.Durable` is gone. It only called `backing.Lacking`. |
| `TestAPartThatLacksItsUploadsEncryptionIsNotListed` | `TestARebuildCancelsAPartThatLacksItsEncryption` | The same two cases, where the look now is. |
| `TestAnUploadCompletesWithPartsThatNobodyConfirmedAndPartsOfTheFirstRelease`, `TestUnconfirmedPartsAreNotSweptAndNotReportedAsDamage` | `TestAnAnnouncedPartIsKeptIfTheBucketHasItsBytes` | Such parts now exist only in a store that is being migrated. |
| `TestAFailedWriteThatWasCommittedKeepsItsBytes` | the same | It loses the answer to the resolution, and not to the segment. Its assertions are unchanged. |
| the races "put, delete" and "put, put" | the same with tiny bodies, and five more with staged ones | A staged PUT that is overtaken asks its client again before it gives way. So one that was given up now fails, where it succeeded. It must still change nothing. |
| `TestAWriteThatGivesWayToALaterOneReleasesOnlyItsOwnBytes`, `TestACrowdThatWritesOneKey` | the same | For that reason the first demands two questions, and the second allows 200 commits for 100 PUTs, beside 199. |
| the simulation's eleven planted bugs of announced parts | eight of staged parts, eight of intents, and one of repeats | The lines are gone. Two of the checker's planted bugs were replaced likewise. |
| `TestAWriteThatAPausedGatewayHasIsNotRepeated` | `TestAWriteThatAPausedGatewayHasGoesToAnother`, `TestARepeatDoesNotReviveAKeyThatWasDeletedAfterTheFirstTry` and four more | They demand success, and one effect. |
| `TestAnUploadWhoseGatewayDiesGets503` | `TestAnUploadThatIsTooLongToKeepGets503IfItsGatewayDies` | The same, and it takes over the check that the 503 names the gateway. |
| `TestAWriteThatTheAgentGaveUpCannotReviveADeletedKey` | the same | The agent now sends the second copy, and not the client. |
| `TestAWriteThatNoGatewayAnsweredCountsAsOnTime` | the same | Its only gateway hangs up, since a second one would now answer the write. |

`TestAnObjectThatLacksARequiredEncryptionCountsAsMissing` sends a HEAD, as the product does. `TestAKeyInDoubtIsRefusedUntilItsOwnerPicks` loses both entries of its copy, which had one. Tests that read the queue of releases, or damage the catalog, just after a write now first let its intent be settled. The salvage's random histories put parts without announcing them.
`TestAKeyInDoubtIsRefusedUntilItsOwnerPicks` loses both entries of its copy, which had one. Tests that read the queue of releases, or damage the catalog, just after a write now first let its intent be settled. The salvage's random histories put parts without announcing them.

Second reading: as strict about what takes effect, by the changed assertions. Two counts of commits are looser, and both concern only time: the crowd's, and a race's whose intent was cancelled.

## Checkpoints of tables

| old | new | why it is as strict |
| --- | --- | --- |
| `TestSalvageTrustsTheRightCheckpointWithoutItsManifests` | the same | The last object of a folder was a third part, and is now the draft. A newer draft without its tables is a further case. |
| the helper `checkpointWithoutBuckets` | the same | Every table now has a part `000000`, so it loses the first key in place of all keys of that name. That is still just the bucket's record. |

Second reading: as strict. Only the choice of the lost objects has changed.

## `TestALoadedStripeGoesToInstancesOnceItIsRead`

It called `Tier.Load`, which is now a call between gateways. The case `cache` of `TestAnotherZoneLoadsANewStripeAndSendsItToInstances` makes the same three demands of a second zone.

Second reading: as strict.

## `TestABlockGoesToItsHomeThenToItsZoneThenToItsHomeInAnother`

An agent now uses another zone only once a gateway there has answered. So each step lets one tick pass, and then demands the same gateways as before. For the same reason an agent's page of
readiness gives no health for other zones, and `TestNodesLearnTheirZoneFromEC2AndASpotNoticeFailsNoRequest` counts two ready gateways and one elsewhere.

Second reading: as strict. The same gateways are demanded, one tick later.

## A rebuild behind batch deletes

`TestARebuildRightBehindManyDeletesDoesNotLoadTheirRecords` was an expected failure, and is now a plain test with the same bound. It counts the records that the rebuild writes, no longer those that the catalog then has, since a
checkpoint's records are not loaded any more. It also waits 3 s for the checkpoint that is due: its 20 batches take no simulated time, where the bug's 500 take 40 s. The trial `cleanup` is unchanged, and waits for nothing.

Second reading: by itself it is weaker, because of the wait. The unchanged trial `cleanup`, which is the bug's own case, held at 827eefa.

## The data path's rig plays recovery

Its directory has no recovery, so a stripe that missed the instances while it was young stayed out of them. `newRig` now restores such stripes, and tests again begin with everything in instances. No assertion changed.

Second reading: as strict. It changes only the state in which the tests begin.

## `TestThePromisesHoldForDays` has a third slow reader

It failed for want of teeth: instances sent 1.7 of 17.4 GB, and a tenth is demanded. No promise was broken. 13.8 GB were read by the two slow readers, who start as their write ends and at this time scale dawdle for only 0.4 s.
Since the young generation, their gateway serves all of that, so the test no longer had a read from instances across an overwrite. Where dawdling takes under 2 s, the checker now adds a third reader, who waits 2 s before it starts.
That gave 3.3 of 21.6 GB, since the window here is 1.25 s and much of its object expires meanwhile. So the test also has `--working-set=16`, which stays in use.
The other clients, the seed and every limit are unchanged, the tenth included.

Second reading: as strict. What failed was the demand for evidence, and clients were only added. Every request that was judged before still is.

## Orphans that were plugs

`TestASweepSparesLiveDataWhileMembersStop` failed with "no sweep finished". Its orphans were empty objects. Since staged writes, an empty object under a segment's key is a plug, and deleting one could let a replaced
catalog acknowledge a cancelled write. No writer stores an empty segment. Each orphan now has one byte; the ids, faults, times and assertions are unchanged. `TestAPlugIsNotSweptAndNotReportedAsALeak` pins the empty case.

Second reading: as strict. An orphan that a writer leaves is never empty.

## The recorder, after staged writes

- `liar` speaks the relays' new protocol, `disk` damages etcd's log since its database is in memory, and `doubled` holds back HEADs in place of listings. Its key after the gap must now give 403, and have its bytes as a candidate. Second reading: as strict.
- `putback` restores the bucket just after a write. The entry that settles that write can now go to the restored bucket, and salvage then puts the key in doubt. So that one key may give its old answer or 403, and nothing else. A wait before the restore was tried first. The second reader asked for this instead, since it keeps the case.
- The judge reported a failed linked copy as undoing a later write (seed 372213318). The copy had begun after every acknowledged write of its key. A 412 needed it to have landed with any value, the search tried only one of its possible values, and a listing then showed another. A key that fails is now searched again with all of them, under the same rules. The planted `late` and `stale` are still caught. The judge also reported the [409 to a linked Complete](#the-recorders-judge-and-a-409-to-a-linked-complete) in a second place, which now has the same excuse. Second reading: as strict. The search only widens among values that the copy could have written.

Of the outside cases, `fsck-hides-the-lost-writes` has lost its meaning: it deletes a PUT's one entry, and the settling entry now gives that write back as a candidate. `killed-leader-leaves-half-an-entry` waits for an entry of 150 kB, which its deletes no longer make; it holds with 40 kB.
Six Go cases about salvage and late writes no longer compile, because salvage has its own package and the store's writes take a `Write`. The three about salvage held just before that move.

## A body that is finished beside its segments

The store's tests have a helper `during`, which promises to act after a body's bytes are stored. A staged write finishes its body before that, so `TestACondemnedWriteCannotCommit` once found no segment to condemn.
The helper now waits for them, on the fake clock. No assertion has changed.

Second reading: as strict. The helper again does what its tests rest on.

## A script for a planted bug

`TestPlantedUploadBugsAreCaught` now runs `TestARebuildMeetsAPartWithoutItsBytes` beside `TestUploadSeeds`, which had stopped catching "settle a part that is not in the bucket". The bugs, the seeds and the demand that each is caught are unchanged.

Second reading: as strict. The script has the same judge, and passed 20 times of 20 without a bug.

## `TestASlowWriterIsSpared` waits for its segment

It failed once, because a staged write finishes its body beside the upload. It now waits for the segment before it sweeps. Its assertions are unchanged.

Second reading: as strict. The commit still waits for `Finish`, so the sweep meets a stored segment that no record names, and a segment that never comes still fails the test.

## `TestUtilisationRisesAndFallsWithAGatewaysOwnLoad` draws an object that is at home

It failed once, because the gateway that should be idle was not. A gateway now gets a stripe from its home, which is the other one in half of the runs, and both then truly have the load.
The test writes its object again until three reads take nothing from the other gateway. With one read, one run of 20 still failed, since that read had given up on the home. The load and every assertion are unchanged.

Second reading: as strict. Only the premise is restored, that one gateway has all the load, and by a counter that the assertions do not use. A home's utilisation is not tested, and was not before.

## `TestARefusalOfARepeatWhoseFirstTryTookEffectBecomes503` has its repeat refused for its signature

It aborted the upload of a part that had taken effect, and demanded 503. That repeat now succeeds, as `TestARepeatedPartSucceedsThoughItsUploadIsGone` demands.
The rule that no refusal of such a repeat reaches the client stands, and the test now shows it with a 403. Its helper `loseAnswer` became `loseAnswers`, which can lose several.

Second reading: as strict. The old story must now succeed with the right ETag, and the new one also demands that the first try took effect.

## The outside cases that no longer run as written

Six Go cases no longer compile. With only their calls changed, all six held at 72d2660. These tests of the project's own hold the same faults:

| case | test | why it is as strict |
| --- | --- | --- |
| `TestBugALateCopyTakesALaterSource` | `TestACopyThatWasGivenUpDoesNotTakeALaterSource` | It is the same test. |
| `TestBugALateDeleteBucketTakesAnOpenUpload` | `TestADeleteBucketThatWasGivenUpDoesNotTakeABucketThatWasEmptiedSince` | The same demand, with one write fewer to overtake the DeleteBucket. |
| `TestBugAWriteThatGivesWayIsToldItsSuccessorsDate` | `TestAWriteThatGivesWayIsToldADateOfItsOwn` | The same, and also behind a delete. |
| `TestBugAFailedSalvageSpoilsPuttingTheEntryBack` | `TestAfterAFailedSalvagePuttingTheEntryBackIsEnough` | It fails each kind of write in turn. |
| `TestBugAPausedSalvageUndoesLaterWrites`, `TestBugASalvageThatGaveUpStopsTheNextRebuild` | `TestAPausedSalvageUndoesNoLaterWrite` | The store goes on before each kind of write. Salvage must give up, and the next rebuild must have every object. |
| `fsck-hides-the-lost-writes` | `TestSalvageNamesAllThatTheSweepWillDelete` | It has 1,500 lost writes of any age. It now also demands, as the case does, that each is printed. |

Second reading: as strict, once the test of DeleteBucket also played the case with that further write, which it now does.

## Two tests that failed now and then

`TestSegmentsLeaveRoomForTheLogAtTheRateLimit` failed 2 runs of 90. Its bucket took exactly 50 ms, in which the limit frees exactly five requests, so the writers fell into step with it.
The log was then refused either hardly ever or many times in a row: 5 % of its tries, but up to ten on end. That bucket now takes 30 to 70 ms.
The log is refused more often, for 28 % of its tries, but independently: six in a row at most in 107 runs, where about 14 fail the test. The rate, the writers and the assertions are unchanged.

`TestACommitThatMeetsARebuiltCatalogNeedsItsBytesStill` had a data race of its own: it replaced its catalog while a copy's look for its bytes read that field. The field is now atomic.

Second reading: as strict. The mean latency is the same, and without the turns at the bucket the first test failed 5 runs of 5. The second only gained an atomic.

## Tests name a user in the one way that is left

`TestNewContentNamesItsWriterAsItsTenant` gives its two users in the context, since `Body.User` is gone. The tests of `datapath/admission` pass `NewWriter` a `fair.User` with the name that they passed before. No assertion changed.

Second reading: as strict. Only the way in which the names arrive has changed.

## `TestRivalCheckpointsKeepEachOthersTables` compacts just before its base is saved

Its planted bug "publish a checkpoint whose base has been replaced" escaped in 35 runs of 100. The test compacted the tables one commit too early, so the rival's flush was the second, and began a compaction that could replace the shared table first.
It now compacts after that commit. The scenarios and assertions are unchanged.
`TestACommitThatMeetsARebuiltCatalogNeedsItsBytesStill` also calls `synctest.Wait` after its sleep, since the race detector once missed the order that the sleep gives.

Second reading: stricter. The table that the rivals share is now always there to be lost.

## A replay from a bucket that queues, and the count of lost records

`TestALongLogIsReplayedFromABucketThatQueuesItsRequests` was an expected failure, and is now a plain test with the same workload and limit.
Three tests that called `Snapshot.LostRecords` take the same number from `BlobsIn`. The migration's tests leave the new accounts out of their comparison with the old release's records, and check them against the objects instead.
Tests that called `Repair`, `Health` or `CheckNotPutBack` on the log call them on its `upkeep.Keeper`, and planted bugs have moved with their lines.

Second reading: as strict. The old release has no accounts to compare with, and the check that takes their place is new.

## One way to fill a zone, fills in batches, and the simulated day's young generation

- `TestAnotherZoneLoadsANewStripeAndSendsItToInstances` lost its case for `--zone-fill cache`, which is gone. It keeps every assertion of the other, and now also counts the requests, and fails the first.
- The pool's transcript `recovery.txt` was written again, because fills draw their instances differently. Four lines of counts moved. Every stripe still ends with 14 chunks.
- `TestNarrowPartsTakeFewerCallsHoweverTheyAreRead` names `--wide-parts=1`, which was the simulation's default. Its limit is unchanged.
- `TestAFunctionTakesTenCallsASecond` no longer met the limit, since batches and young reads took its calls away. It has more traffic, later reads and slower readers. Its assertions are unchanged.

Second reading: as strict. The lost case had no subject left. The test of the rate limit still demands refusals, and the same most of calls under more traffic.

## A large download's block leaves its home once

- `TestACrowdFormsAShallowTreeWithoutCycles` wants all but one reader of each block referred, where it was all but two. Its limits on depth and load are unchanged.
- The helper `begin` in `internal/relay` marks its two readers as small downloads, which still both get the bytes from the home. Its assertion is unchanged.
- `TestWhoIsNoSource` tells the home that both have had their last byte, as a gateway now does. It keeps every case, and has one more.

Second reading: as strict, and the first is stricter.

## The two tests in `datapath/shed_test.go` give their tier an entrance

They build a `Tier` by hand, and `WatchLoad` now reads that field too. Nothing else changed.

Second reading: as strict. The same change had overwritten `TestOnlyLargeTransfersWaitForATurn` and `TestTheStartOfEachAnswerTakesNoTurn` by mistake. They are back as they were, and pass.

## Backups and usage

No test was renamed or lost an assertion. `TestBackupsAndExportsUnderLoadAndFaultsFitTheRecordedHistory` now restores onto three members with instances, where it had one member and none.
The test of the guides also checks `Content-Encoding`, and `TestAHoldSparesOnlyWhatIsReleasedAfterIt` that the hold is shown. The tests of package `audit` make their `Report` with `NewReport`.

Second reading: as strict. The restored store's instances start empty, so every byte still comes from the backup.

## A backup keeps the version that an open intent replaces

`TestASecondBackupSendsWhatIsNewAndDeletesWhatIsGone` wanted that version deleted at once, which was [a bug](bugs/paused-backup-deletes-a-kept-version.md). It now wants it kept, and deleted by a third backup, with the same counts at the end.
`TestIntentsCanBeSettledWithoutWritingToTheBucket` calls `FindFates` before `SettleIntents`, and asserts the same.

Second reading: as strict. The old demand was the bug. The version must still go, one backup later.

## `TestAPassingFaultDoesNotTurnEveryLookAtALabelIntoAListing` lets the fault's looks end

It failed 2 runs of 100. A look that is late gets others beside it, and one of those could still be listing when the test began to forbid listings. It now waits a minute of its fake clock first.
It then passed 600 runs, and failed 20 of 20 with the fix that it guards taken out. Its assertion is unchanged.

Second reading: as strict. Only looks that began during the fault are let end, and every later one is judged as before.

## A planted bug that escaped, and the cases of many parts

"A rebuild that cancels acknowledged intents" was not caught at ac64c60. It shows only if the members die between a write's answer and the next entry, and `blackout` kills the gateways first, so the leader may settle all intents in time.
It now wipes all members again and again for 45 s, under more writers. The bug and the rule that must catch it are unchanged. It was caught on three keys; two lighter plans caught it on two and on one, so the margin is thin.

`many-parts-exhaust-a-gateway` and `-an-agent` emptied segments to spare the disk, and a Complete now compares their sizes. With holes of the right size instead, and nothing else changed, both hold.

Second reading: as strict. The bug and its rule are the same, and only the plan that provokes it has changed.

## The planted "segment that is sent without a checksum" edits the line that segments reach

Since segments are put with a condition, the line that it edited serves only other keys, so it planted nothing. It now takes the checksum from the conditional PUT. Its flags and its rule are unchanged.
The two tests in `backing/encryption_test.go` pass the required encryption as an argument, and assert the same.

Second reading: stricter, since the old edit planted nothing. The checker catches the new one.

## The recorder's Python, written out

The scripts in `test/recorder` were rewritten by a program that works on their syntax trees, and then formatted by `ruff`. `a(), b()` became two statements, and so did an assignment of
unrelated values. A list, an `and` or an `x if c else y` that stood for a loop or an `if` became one. `import *` became lists of names. By hand, a few annotations were added, and defaults
of `{}` became `None`. No demand, limit, pause, workload or order of random draws changed.

Second reading: as strict. A comparison of the two syntax trees finds the same demands, and the same constants, names and operators but for those edits.

## The note of leftovers has no number

`TestOnlyTheFirstSweepOfARestoredBackupTakesAnyNumberOfOrphans` stood for a salvage by a note with another number. Salvage now deletes the note, so the test calls that function, and expects the brake as before.
`TestOnlyASalvageEndsTheNoteOfLeftovers` shows that a real salvage calls it. The test also restarts the store between the note and the sweep, which is stricter.

Second reading: stricter. The brake is still demanded without the note, and after its one use.

## Three expected failures are plain tests

`TestAWriteWhoseAnswerIsHeldBackEndsWithin30Seconds` has the same limit. `TestALongCopyOutlastsItsGateway` now also pauses the gateway, parses the answer, and reads the copy.
`TestTheBucketIsLostIfOnlySmallSegmentsCanBeStored` demands the same after one refused segment, where it had ten, and also the return.

Second reading: all three are stricter. The first leaves only one second of slack on the real clock.

## Three expected failures were limits

- `TestAClientWhoseClockIsBehindSucceedsOnNewConnections` wished for what would lose data. `TestLateAttemptsOnNewConnectionsDoNotPassForASlowClock` sends the same, and demands the refusals that it expected.
- `TestARebuildGetsPastAKeyThatIsTakenButAbsent` is deleted. `TestAKeyThatIsTakenButAbsentIsNamed` already demands the failure that it expected, of the same rebuild.
- `TestASenderWhoseBytesAreDroppedTriesAgainWithinASecond` is skipped before Linux 6.15, where it was allowed to fail.

Second reading: as strict. The first two now demand what was only expected. The third could not fail on an older kernel before either.

## `TestAReadOutlivesItsGatewayAndItsKey` strikes the gateway that sends

It failed once on starved cores. The key's home had been silent for 1.5 s, so the agent had probably sent the GET to the other gateway, and the fault then struck one with nothing to resume.
For a download in one piece, the victim is now the gateway through which the body passes. The assertions are unchanged.

Second reading: as strict. The fault now always strikes the sender, and the same resumption is demanded.

## Tests follow code that has moved

No assertion, limit or workload changed. `weights_test.go` went to `s3api/users`, `lag_test.go` to `s3api/clientconn`, `bucketwatch_test.go` to `gateway/bucketwatch` and `defend_test.go` to `identity`.
Calls of `rebuild.Recover` pass the discarding logger that it used to make. Those of `Hub.Probe` became `Drop` without ids, which was its body. `dates_test.go` uses `copying` and `completing`, of which it had exact copies.
The planted "revoked key that goes on working" and "client's TCP that is not waited for" follow their lines.

Second reading: as strict. A comparison word by word shows only names and calls.

## Two planted bugs get longer runs, and three tests are mended

- "A bucket's tags that are acknowledged and not set" and "collecting a segment that a copy shares" escaped on crowded cores. The first run had 15 s for a kind of write that three clients make once in 20 calls.
  In the second, `fsck` missed three segments just after the last reads had succeeded. They now run for 40 and 50 s. The bugs and their rules are unchanged.
- `TestManyOrphansArePlausibleInALargeBucket` made its 2,000 objects at once, and on starved cores one commit ran out of time. It now makes 200 at a time. The sweep and its assertion are unchanged.
- The draft of the trial `lengthy` refused the SlowDown that its own slow bucket allows. A copy may now fail under one gateway's fault only if the access log has that code for it.
- The trial `backup` took a paused run for the earlier one, even if it was paused before it claimed the target. If that run succeeds, a moment after its resumption is now accepted too. None before the other run's start is.

Second reading: as strict. The further moments that `backup` accepts are those of a run that reported success, as P170 allows. `lengthy` is new, and the others keep their assertions.

## Tests of two orderings that were deleted

`TestOnlyAnUploadToAnotherMachineIsPacedToTheLink` and `TestASmallDownloadsBlockPassesLargeOnesAtItsSource` went with the agent's paced sending, and `TestAnEarlierDownloadGoesFirstUnlessItIsMuchLarger` with its rule. They pinned only the order of bytes on a link, which [gained nothing](the-tail-at-the-peak.md#bursts-again-and-again), and no promise names them.

Second reading: rightly deleted with their code. Each asserted only a time or an order.

## Four tests had fallen behind the product

[The fifth round's check](runs/fifth-round-check.md) has the runs that failed.

- The checker gave a write through an agent 10 s for a 503 from a gateway that had lost only the bucket, but 3 s for a success elsewhere. A success may now also take until 10 s after that fault began, which is P24.
  That is looser than the old rule, for those 10 s. A history does not name a write's first gateway, so it covers all agents' writes in them. Reads, later writes and other faults keep their 3 s, which `TestTheTableAsSeenThroughAnAgent` shows.
- The soak's cluster `direct` has caches of 24 MiB, in place of 256, so that it reads from instances. The demand for that evidence is unchanged.
- The recorder keeps 1,000 characters of the CLI's message, in place of 200, so that the judge sees the error's code. The judge is unchanged.
- The trial `export` let a key with `..` be left out of a bucket that is not on S3, if it was reported. It now does so for `.` and empty names too, as the guide says.

Second reading: accepted. The first rule is looser than before, but the old one demanded more than the promise, which has given those writes 10 s since 45033b0. The other three ask no less of the product than the guides do.

## Loosened before 505ead59

A review of 505ead59 listed these changes, each of which came after a failure. An engineer who wrote none of them then judged each.
The earlier demand is back, unless the earlier test was wrong and its replacement is as strict. [The runs](runs/checks-that-can-fail.md) have their own entry.

| change | verdict | now |
| --- | --- | --- |
| The checker's 3 s became 10 s for agents' writes under `cut_bucket` | Not as strict: it excused every agent's write, whichever gateway had it | **Restored.** It failed, and [the product is fixed](bugs/write-waits-at-a-gateway-without-the-bucket.md) |
| The caches of the soak's `direct` went from 256 to 24 MiB | Not as strict: no cluster was left with a cache of the lab's usual size | **Restored.** It then lacks the evidence that instances serve reads, so it also has clients that read more than the caches hold. No other load or demand changed |
| The checker and the recorder's judge accept 409 for any linked Complete | The old demand was right. S3 gives that answer only to a request with a condition, and this client sent none | **Restored** in both. Runs with `linked-conflicts` or `bucket-conflicts` can fail for [that open bug](bugs/linked-complete-conflicts.md), which has an expected failure. CI has no such run |
| The trial `lengthy` accepts SlowDown under one gateway's fault | Put back, the old demand failed for one copy of six in each round, once before the gateway's fault. It was wrong: the trial overloads the bucket, and P31 promises SlowDown then. But the new one let any such line in a log excuse any failure, of every copy | The copy's last try must have got SlowDown, a third of the copies at most may, and each of those is repeated and held to the old demand |
| The trial `putback` accepts 403 for one key | The old test was wrong: it wanted an old version served, though the log names a later write. The new one was not as strict, since the old bytes could be gone | The restored bytes must be among that key's candidates |
| The trial `backup` accepts a moment after a paused run's resumption | The old test was wrong: a run that was paused before its claim is the later one. Every further moment is later than the old ones, so it lacks no write that they had | Confirmed, and stricter: if the paused run succeeds, the target may no longer be as it was |
| The trial `export` lets `c//d` and `./e` be left out of a server that is not S3 | The old test was wrong: a server that keeps files puts those over `c/d` and `e` in silence. The new one demands the report, exit code 1, and those two keys' own bytes. But nothing was left to show that S3 is not refused them | Confirmed, with `TestS3ItselfIsAskedForEveryKeyAsItIs` |
| `TestUploadSeeds` wants one acknowledged part for two that fail, not for one | The old ratio was that of a rig which skipped half of a write's calls, and so of its faults. But it left 8 % of slack, and the new one 38 % | Three for four, which leaves 7 %: all seeds give 23,797 for 29,405. The judge, seeds and faults are the same |
| `TestARebuildRightBehindManyDeletesDoesNotLoadTheirRecords` waits 3 s | Not as strict | **Restored**, as [an expected failure](bugs/rebuild-right-behind-batch-deletes.md). The case with the wait stays, under another name |
| Five expected failures went: `TestAClientWhoseClockIsBehindSucceedsOnNewConnections`, `TestARebuildGetsPastAKeyThatIsTakenButAbsent`, `TestASenderWhoseBytesAreDroppedTriesAgainWithinASecond` on old kernels, `TestAGapBehindTheLastEntryFoundStopsWritesAtOnce`, `TestAWriteInTheSecondOfADownloadIsModifiedSince` | None was fixed. A test that demands the failure is no replacement for one that wants it gone | **All restored** as expected failures. The tests that replaced them stay |

The review did not name the five. They are what is left of all expected failures that went between 45033b0 and 505ead59, without those that became plain tests or cases of one, and those whose feature was removed: writes to linked servers other than S3, times of effect, and claims of encryption in reads.

## The fixes after 505ead59

Each check was by reading, by somebody who did not write the change.

### Judges of runs with faults

| test | change, and why | check |
| --- | --- | --- |
| the checker, `validate/chores.go` (aa1138fe) | It excused a self-copy's 412 only for a change since its first part. It now counts from the upload's beginning, as the guide does, and also fails one that succeeds after such a write. No run had failed. | a tester of the S3 interface: accepted, though it should also count other uploads' Completes |
| the checker's direct client (c7fde727) | It took a 200 with an error in it for an object, which gave 18 violations with seed 840723047. Mayfly's answers are not filtered. That seed still fails, for one linked PUT that got 503 after such a 200: the checker does not count `rough` as a fault. | an engineer who did not write it: only the client of the bucket itself is affected |
| the checker's client (a7d4245a) | It takes `PreconditionFailed` [in a slow answer's body](bugs/checker-misreads-a-slow-refusal.md) for a refusal, if the request had a condition. The history must then justify it. | an engineer who did not write it: right, since a refusal is judged and a failure is not |
| the recorder's `judge.py` | It accepts 501 for a linked read with `If-Unmodified-Since`, if the key held an upload in parts. The recorder was not run. | a tester of links: accepted, though it also allows 501 where an earlier date deserves 412 |
| the profile `rough` (6c098707) | Harsher: 0.3 % of 200s are failures, and 10 % of pages are short. The storm on full cores was not run with it. | a tester of rebuilds: not weaker |
| planted bugs, of the simulation and of `make planted` | Moved with their lines. The revoked key and the ignored expiry were not run. | testers of the log and of links: equivalent |

### Tests whose demands changed

| test | change, and why | check |
| --- | --- | --- |
| `catalog/apply_test.go`, `remotekv/limits_test.go` | They required equal hashes from two judges, which was [the bug](bugs/late-entry-cancels-an-acknowledged-write.md). Only the judge's name is now left out. | a tester of the log: as strict |
| `world.stop` in `datapath/admission` | It allowed no overdraft, though the gate promises one and another test demands it. It now checks [both parts of the bound](bugs/model-forbids-the-gates-overdraft.md). | an engineer: right |
| `TestABrokenUsersFileGrantsNothingAndStillRevokes`, the test of narrowed rights, `TestABrokenLinksFileGrantsNothingAndStillRevokes` | In 14 texts the slip is inside an entry, which is now refused. They asserted [the guess that was the bug](bugs/slip-keeps-a-right.md). 12 texts were added. | a tester of links: stricter on revoking, weaker on keeping such an entry; justified |
| the test of narrowed rights, again (3679c80e) | An entry that has lost its `buckets` gets InvalidAccessKeyId, where it got AccessDenied. | a tester of the last fixes: stricter |
| `TestAWrittenVersionIsToldItsOwnDateOnlyIfNoLaterOneHasIt` | It lost two rows about time spent, one of which asserted a made-up date. A silent bucket must give 503 within 8 s, and all others end within 1.2 s, where they had 2.3. | a tester of links: accepted for dates, but the bound on the whole request is gone |
| `TestACopyOntoItselfInPartsTakesNoVersionThatIsNewerThanItsUpload`, `TestACopyOntoItselfInPartsUndoesNoWriteOrDelete` | They asserted the bug, a 200 when a part names the newer ETag. They now demand 412. | a tester of the S3 interface: as strict, or stricter |
| `TestALinkedUploadKeepsTrackOfManyPartsAtOnce` | The 412 for two versions comes at Complete, as in own buckets. | a tester of the S3 interface: as strict, or stricter |
| `TestTheSecondVersionInASecondHasADateOfItsOwnAtOnce` | It asserted a date in the future. `TestTheSecondVersionInASecondGetsADateOfItsOwnOnceThatHasBegun` replaces it. | a tester of the S3 interface: not as strict, since a sleep of 100 ms hid [repeated 412s](bugs/new-date-comes-after-the-refusal.md). The product was fixed, and the sleep is gone (9817f20e) |
| `TestATimeAfterAnObjectsDateIsBelievedOnlyIfItReplacedNothing` | It failed on that fix, and now leaves a second between its versions. Two other tests of dates no longer allow one second ahead. | a tester of the S3 interface: as strict, or stricter |
| `TestEncryptingAnObjectInPlaceUndoesNoWrite` | It wants 200 with the new bytes, where it wanted 409. | a tester of the S3 interface: as strict, or stricter |
| `TestACopySourceInAPresignedURLDoesNotEscapeThePolicy` | It wants 403, where it wanted 501. | a tester of the S3 interface: as strict, or stricter |
| `TestAuditNamesTheKeyOfASegmentThatTheServerCannotRead` | The key is under `Unread`. `Damaged` was [the bug](bugs/fsck-takes-failed-reads-for-damage.md). `TestAuditFindsASegmentOnTheWrongServer` also runs without reads. | a tester of the operator's tools: the old was wrong, and the new is as strict |
| `TestNoReadFailsHoweverSlowTheBucketIs` | Its case of 50 kB/s passes, and is now `TestNoReadFailsWhileTheBucketCanSendEachACellInTime`. The expected failure has 10 kB/s. | a tester of agents and memory: stricter |
| `TestAGuestsTicketDoesNotEndAndReviveWithALaterObjectOfTheSameContent` | It asserted [the bug](bugs/guest-ticket-outlives-a-return.md). It now demands 403 once the object is back as a private one, and 200 if it is shared again. | a tester of agents and memory: the old 200 was wrong, but the replacement renewed midway, which hid a broken download. That is fixed, and the test also uses the first ticket (67cafb20). Another tester: that only adds |
| salvage's random histories | Seeds 9 and 10 failed, since an heir rightly no longer gets an earlier owner's objects. Ownerless buckets were then given to their true owner. | a tester of the operator's tools: less strict. The heir is back, with all earlier checks and one more (53438d82). Another tester: as strict as at first |

### Tests whose setup changed

| test | change, and why | check |
| --- | --- | --- |
| the simulation's gates, `migration_test.go`, `rolling_test.go` | They follow the judges' names and level 1. A checkout without history may skip the upgrade from the real 505ead59. | a tester of the log: equivalent |
| `fleet/directory` | A lapsed lease stays lapsed, and the test of eviction asks a silent instance again. [Pauses failed them](bugs/pauses-fail-tests.md). | an engineer: right |
| the helpers of `linked`, its names, order and weights; `keylock` | Mocks that cannot list skip the look for a store. Some tests gained assertions. | a tester of links: mechanical, or stricter |
| mock servers in `backing`, `linked`, `s3api`, `gateway`, `identity`, `cmd/mayfly` and `test` | They answer as S3 does, with an ETag, 204 and `IsTruncated`. | a tester of the operator's tools: the old was wrong, and the new is as strict |
| backup's `atEachStep` | It waits until the run has paused or ended. With its 100 ms the package hung, since a backup now waits for the log. | a tester of the operator's tools: the old was wrong, and the new is as strict |
| `TestAViewDoesNotTakeACollectedWriteForAFailedOne` | The log stands still until the view looks for bytes. | a tester of the operator's tools: no loss |
| `TestOnlyALaterRestoreVoidsANote`, backup's `acceptLoss` | The first moved to package `lineage`, with the same three cases. The second no longer records the restore itself. | a tester of the operator's tools: no loss in the first. Another reader: the second is stricter |
| `awaitNotes` in `test/restore_test.go` | It lists the log again at each try, and still demands equality. It had once waited in vain, probably behind an idle entry. | a tester of the operator's tools: the old was wrong, and the new is as strict |
| `recordLoad` in `etcdnode` (1442122f) | [On busy cores its large batches lost every race with its counter](bugs/large-batch-starves-in-a-test.md), and it gave up after 460 s. They now take turns. | a tester of the last fixes: accepted; only the race of its two writers is lost |
| `TestLifecycleConfiguration` | Three bad rules got a filter, so that they still fail for their own reason. | a tester of the S3 interface: as strict, or stricter |
| `TestWhatAnAuditorSees` | Its case of a tiny object failed in CI, since a store that has used KMS now gives each one a segment. It runs unchanged on a fresh store with AES256. | a tester of the last fixes: the same assertions, but for the check for crashes, which is now back |
| `TestABackupOrAnotherStoreCannotBeChangedThroughALink` | Its records have a record's fields, since [a name is no longer proof](bugs/look-for-a-backup-errs.md). | a tester of the last fixes: as strict for records, but it cannot show that either field alone is recognised |
| `gc/absent_test.go`, `test/damaged_test.go` | One more argument, and a setup in parts. | a tester of the last fixes: no weaker |
| `format_test.go`, `buffer`'s two tests, `readshares_test.go`, `etcdnode`'s bucket | One more field that is not sent, `Fit` for `Shed`, a pool for nil, and an optional delay. | testers of the S3 interface, memory and rebuilds: none is weaker |
| `usage_test.go`, `residency_test.go`, `export_test.go`, `disk_test.go`, `webidentity_test.go`, the agent's `key_test.go` | They follow a new field or signature, or share their setup with a new test. | testers of the operator's tools, rebuilds and agents: no loss |
| `make unit` | [The agent's package runs alone](bugs/relay-tests-starve-in-ci.md), with half as many tests at once. | a reader who did not write it: as strict in coverage and in failing. A modest slowdown of relays is not ruled out |
| six tests in `agent/relay_test.go` | They run one at a time, for the same reason. | a reader who did not write it: as strict, though a slowdown of relays under load is not ruled out |
| `TestALinkedCopyOntoItselfIsNotStarvedByOtherWrites` | It failed once in CI, since its own writes could end out of order, or after the copy. They now take turns, and stop with the answer. | a reader who did not write it: the old was wrong; this is that reader's version |

## The fixes from fc438469 to cdb933e3

An engineer who wrote none of these changes read them. Expected failures that only became plain tests are not listed.

| test | change, and why | check |
| --- | --- | --- |
| `TestEachWriteWaitsForSoManyTripsToTheBucket` | A PUT with segments takes two trips in the direct way too, which is a fix's cost | As strict: the count is still exact |
| two tests in `commitlog/direct_test.go` | They ask whether the gateway read its own entry back, where they counted all reads | Stricter where a read is demanded. Where none is, other reads now pass; the count of trips shows that no write waits for them |
| the simulation's ways | Half of the direct seeds log no claim, as gateways of 505ead59 | Accepted: those run what all direct seeds ran before. Seeds, faults and judge are the same. The new direct way has 2,000 seeds |
| `TestTheClockFollowsTheBucketsBothWays` | A leap of an hour is no longer followed | The old case asserted the bug. Leaps of ten minutes have the old demand |
| `TestReadsGoOnWhileTheMembersDisksTakeNoByte` | Full file systems replace a limit on files, which also hit a file in memory | The old fault was wrong. The limits are the same, and it demands more. It is skipped without root |
| `TestABackupMendsAnOverwrittenSegmentAndReadsNoOther` | It trusts its target, since the default now reads all | As strict for that setting |
| `TestAnObjectThatHasKeptOnlyItsMetadataIsNotThereAlready` | Its mock serves bytes | Stricter |
| `TestAMemberThatJoinsCopiesTheRecordsBeforeItVotes` | It waits until a copy is needed | As strict: only the setup changed |
| `TestAReadOutlivesItsGatewayAndItsKey` | The other gateway may have sent the rest in one piece | As strict: every byte is still compared, and a resumption there demanded |
| `TestNothingIsReadAheadBesideACrowd` | The crowd gets a byte a second, so that it stays | As strict |
| `TestAnAgentSendsBlocksOnlyEncryptedAndOnlyForTheirKey`, `TestASlowGatewayIsLeftToFinishALinkedWrite` | They run alone | The same assertions. But the second had shown that a late probe fails a linked write, which is [an open bug](bugs/full-cores-fail-requests.md) |
| `TestHtslibMustConnectAgainAfterARefusedPartOrComplete` | It pins the new sign of a failure | As strict, and the real programs now test its effect |
| `TestAChangedACLIsRememberedAfterItsKeyIsDeleted`, `TestNoBytesOutlastAnEarlierDefaultKey` | A new signature, and more refusals | As strict, and stricter |
| `TestAPartIsNotAcknowledgedWhileItsFailedTryMayChangeItsETag` | Its successor demands a whole upload, where it demanded SlowDown | The old one asserted the bug |
| `TestAWrittenVersionIsToldItsOwnDateOnlyIfNoLaterOneHasIt` | A silent bucket gives no date, and no error | As strict: no date is made up, in the same time |
| `TestAnUploadThatEndsAtItsBucketLeavesNoNote` | It calls the sweep | Stricter on what stays. It does not show that a gateway runs the sweep |

## The testers' readings, and the changes after cdb933e3

Testers of the fixes, who wrote none of them, read these. Some are also in the table above.

| test | change, and why | check |
| --- | --- | --- |
| `TestEachWriteWaitsForSoManyTripsToTheBucket`, `TestACompletionRightBehindItsPartWaitsOnlyForItsOwnCommit` | Completes and copies take two trips too | the log's tester: accepted as the fix's cost. The counts stay exact |
| `commitlog/direct_test.go` | see above | the log's tester: accepted. The first no longer bounds a direct gateway's other reads |
| the simulation's ways | see above | the log's tester: accepted, but three tests no longer saw a PUT of one trip |
| `TestTheClockFollowsTheBucketsBothWays` | see above | the log's tester: accepted. But its cases of ten minutes demand [an open bug](bugs/short-leap-of-the-buckets-clock.md) |
| `TestALostEntryStopsARebuildUntilTheOperatorAcceptsIt` | It failed once a PUT had two entries, and now loses both | the log's tester: accepted. That step no longer loses just one last entry |
| `lab/check/validate/agents_test.go` | 10 s are 3 s again | the log's tester: stricter |
| `TestReadsGoOnWhileTheMembersDisksTakeNoByte` | see above | the members' tester: accepted. A skip in its child process would pass unseen |
| the tests of a backup's overwritten segment, an export's skipped object and a joining member | see above | the members' tester: accepted, the first as a cost |
| `TestAStoreOutlastsTheEarlierKeyOfItsOwnRecord` | It is now end to end, since its mock never served the record | the members' tester: it demands more |
| `TestAStoreThatIsPausedAsAWholeIsNotTakenForStopped` | Its write is now claimed, since the other case is fixed | the members' tester: accepted. A store at level 0 is not fixed either, and no test shows that any more |
| `TestASalvageVoidsNotesOnlyOnceItIsPublished`, `TestSalvageReportsTheEntriesThatOnlyAMemberHasSeen` | more demands, and a new signature | the members' tester: accepted |
| five expected failures about notes, restores, exports and backups | They are plain tests | the members' tester: accepted. One lost an assertion, which is the subject of the test before it |
| `TestNoWriteIsAcknowledgedBeforeMostMembersHaveSyncedTheirNotes` | new | the members' tester: **weak**. It has no fault, and would pass without the sync |
| `TestHtslibMustConnectAgainAfterARefusedPartOrComplete`, `TestAChangedACLIsRememberedAfterItsKeyIsDeleted`, `TestNoBytesOutlastAnEarlierDefaultKey` | see above | the S3 interface's tester: accepted, the last as stricter |
| `template.test.js`, on the rights of links | Their new rights are compared apart from the rest | the S3 interface's tester: accepted. Both comparisons are exact |
| eight expected failures about copies, tickets, slow clocks, batches, claims and the stack | They are plain tests | the S3 interface's tester: each demands as much or more |
| the test of a stamp in an upload's checksum | It went with its code | the S3 interface's tester: accepted |
| `TestADrainWaitsForAHandlerThatIsSlowToEnd` | It moved to `s3api`, and wants one line for a handler of an hour | the agents' tester: stricter. It was seen to fail without the fix |
| `TestAnUnfinishedHeadHoldsNoMoreThanItsConnectionsPrice`, and the ledger's tests | A connection's price is no longer 20 KiB, so the heap is compared with the ledger's count, for three shapes | the agents' tester: the ledger's are accepted. The first was not as strict: it allowed 2 MiB more, and watched for 1 s in place of 10. It now allows 1 MiB, and watches its earlier shape for 10 s, which the checks' tester accepted |
| `TestAMemberThatJoinsCopiesTheRecordsBeforeItVotes`, again | It failed once more, and now outruns raft's log too | the members' tester: accepted |
| `TestAPausedSalvageUndoesNoLaterWrite` | It hung on a lock, which stops a fake clock, and now waits on a channel | the members' tester: accepted |
| `TestAGatewayThatStartsInAnOutageLearnsAnImmutableObjectFromAnother` | It is a plain test, and after one failure waits out an idle connection | the links' tester: accepted. The wait comes after all checks |
| the expected failures of a very slow bucket, a starved linked copy and a busy copy onto itself | Each shows what is left of its bug. The first is now only allowed to fail | a tester of clients, who wrote none of it: both copies are sound as they stand; their predecessors were not read. The slow bucket's is **weaker**, since `Allow` cannot fail |
| the expected failures of a lone server, a very slow bucket's first writes, stalled objects, pins, an agent's table and lost linked Completes | They are plain tests | the agents' and the links' testers: each demands as much or more |
| `TestASegmentThatIsLostWithTheCatalogDoesNotBringTheEarlierVersionBack` | It is a plain test, and wants the key in doubt | a tester of clients, who wrote none of it: the old one was outdated by its fix, and this is stricter |
| the simulation | It runs with [an exact runtime](exact-simulation.md), and its earlier gateways have their single trip again | the checks' tester: accepted. The three tests still see no PUT of one trip |
| the agent's rig and its linked mock | The rig answers linked changes, and closes its listeners. The mock gives 404 for a key that was never put | the agents' tester: accepted. `TestASlowGatewayIsLeftToFinishALinkedWrite` had wrongly been made to run alone, which is undone. It never looks at its PUT's answer |
| the mocks of `linked/outlast_test.go`, `s3api/linked_test.go` and `TestAnInvocationGoesWhereTheSDKWouldSendIt`; keylock's `sweepAt` | A 404 has its code, all stripes are read, an answer has a boot id; one more field | the links' and the agents' testers: accepted |
| the planted bugs | Four runs have other flags, and the linked write that was given up follows its code | the checks' tester: accepted, but for one lower rate, which made a catch easier. That is put back, and was not run again |
| the soak's working set, the trial `lengthy`, and the ratio of `TestUploadSeeds` | [They were made stricter again](#loosened-before-505ead59), but not put back as they were | the checks' tester: accepted, once `lengthy` again read a refused copy before its repeat, in which form it has not run. The repeats meet no fault, and its third was chosen after a sixth was seen |
| the trials `putback`, `backup` and `export` | [see above](#loosened-before-505ead59) | the checks' tester: accepted. `export` excuses six keys with an empty, `.` or `..` element, and not just two |
| the tests of `lab/cluster/partition`, the audit of unfinished uploads, and the stand-ins' dry runs and ListParts | They gain a helper, demands and calls | the checks' tester: accepted |
| `TestAReadOutlivesItsGatewayAndItsKey`, `TestNothingIsReadAheadBesideACrowd`, `TestAnAgentSendsBlocksOnlyEncryptedAndOnlyForTheirKey` | see above | the agents' tester: accepted. The cause of the last one's failure was not reproduced |
| the tests of a repeated part under KMS, a written version's date and an ended upload's notes | see above | the links' tester: accepted. The first has other bytes refused only if they come through this release |
| `TestABackupReplacesWhatItsTargetHasUnderADisabledKey`, and `hasOwnMounts` | The mock learns that a PUT changes the key. A child's skip is passed on | the checks' tester: accepted |
| `TestACopyInTheLogOfAnEarlierReleaseIsNotBilledAsStorage`, and the members of `etcdnode`'s tests | It gains a log that begins after the copy. Their syncs can be held, or made to fail | a tester of clients, who wrote none of it: right, and only additions |
| `storetest`'s shared write | It has no time of arrival, so [its answer is never held](bugs/moved-date-hides-an-edit.md). Three tests that act just behind a commit failed without that | the checks' tester: accepted as the fix's cost. The test of trips passes only because it does not see the hold |
| `TestARefusedConditionDatesNoVersionAfterItsWrite` | It is a plain test | the checks' tester: the same demand. It covers only a PUT |
| `TestALinkedCopyOntoItselfIsNotStarvedByOtherWrites` | It failed in CI, since its large writes came while the mock held a GET, for over 3 s on busy cores. They now come before the GET, with the same sizes and limits | the checks' tester: accepted. It no longer writes in the middle of a read |
| `TestAChangeThatOnlyTheBucketKnowsToRefuseLeavesTheUploadOfAFailedComplete` | Its delete is an expected failure again, which is the price of [a fix](bugs/late-abort-revives-a-failed-complete.md) | a tester of clients, who wrote none of it: it was a weakening, but the test is plain again since 9604426f, and as strict |
| `TestAChangeIsNotAcknowledgedIfAFailedCompleteLandsBeforeItsAbort` | The links' tester found that its delete pinned an unsafe order. The late Complete must now get 412, and the key stay absent | the checks' tester: accepted |
| `TestARepeatedPartIsCompletedThoughItsFailedTryChangesItsETag` | Its parts have checksums. The case without is an expected failure | the checks' tester: accepted |
| the data path of `s3api`'s tests of links | It streams an object | the checks' tester: accepted |

## A stage that was added to CI and taken out again

`make full-cores` joined CI in c8d5a5c4, [failed there](bugs/full-cores-fail-requests.md), and left it in cb817611. Its tests are unchanged.
A tester who did not write that **does not accept it**: nothing replaces the stage, and the failure is untraced, and may be a regression.

## Dates and late writes

| test | change | checked by |
| --- | --- | --- |
| `storetest`'s shared write, and `TestARefusedConditionDatesNoVersionAfterItsWrite` | Both are as they were before [the hold](bugs/moved-date-hides-an-edit.md), which is taken out. So the latter is an expected failure again, and covers that of a slow write | a tester of clients, who wrote none of it: **weaker, and the old test was not wrong**: its fix was undone, as the known issues say. Any fix must bring the slow write's case back |
| `TestDatesRefuseNothingElse` | It demanded that a write which is a minute late replace one that was signed a second after it, which is [a bug](bugs/late-write-without-a-sign.md). Both now have one date. `TestTheLaterAWriteIsTheLessItsDateNeedDiffer` keeps the old demand for a write that is 2 s late | a tester of clients, who wrote none of it: right, and its purpose is kept, though not over HTTP. No case is exactly 3 s late |
| the rig of the linked tests in `internal/s3api` | Its stand-in for S3 [no longer refuses late writes by their dates](bugs/stand-in-judges-a-links-dates.md). No test has changed | an engineer of the checks, who wrote none of it: the rig was wrong, since S3 has no such rule, and this is stricter. With the link's condition taken out, `TestAChangeThatOutlastsItsLockFindsTheKeyChanged` fails for all four keys |
| the rig of `internal/agent` | Its gateways link one bucket, where each had its own address for it, and so refused the others' tickets. No test's demands have changed | Right, by the soak's developer, who did not write it. Real gateways share the address, and the new faults are off unless a test sets them |
| `TestALockedKeyFailsNoOtherOfItsBatch`, `TestABatchLeavesOutEveryKeyThatIsStuck`, `TestASlowBatchOfDeletesIsAnsweredWithinTheStallLimit` | They want 503 SlowDown, where they wanted 200 with that code for some keys, [which clients took for success](bugs/linked-batch-hides-a-slowdown.md). The first two still want the other keys deleted | an engineer of the checks, who wrote none of it, by reading: the old answer was the bug, and each new one is as exact. The second test no longer shows that both stuck keys are reported, since the answer names none |
| `TestAShortLeapOfTheBucketsClockDatesNothing` | It asks `Steady`, which now dates writes, and no longer `Now`. It also tries leaps back, repeated ones and lasting ones | a tester of clients, who wrote none of it: right, and stricter. It does not itself show that writes use `Steady` |
| `TestClientsWhoseDatesAreEarlyByHabitAreNotRefused` | The Go SDK's request, which is a minute late, is 1 s early and no longer 2, for the same reason as in `TestDatesRefuseNothingElse`. It still fails without that SDK's slack | a tester of clients, who wrote none of it: the old one was outdated by the new rule. No case is left for a prompt request of the Go SDK that is 2 s early |
| `TestNoOldBytesAreServedOrCopiedOnceTheirKeyIsRefused` | A copy and a Complete now get 503, and no longer 200, if the bucket [does not say whether their key works](bugs/write-passes-an-unanswered-key-check.md). Reads still get 200 | a tester of clients, who wrote none of it: right: the old 200 acknowledged a write under an unchecked key |
| `TestTheLinksFileIsReadWholeOrRefused` | An unknown field must be named by its line and column, since [its name may be a secret](bugs/errors-quote-secrets.md) | a tester of clients, who wrote none of it: right, and as strict |
| `TestStorageIsPaidForAsLongAsItWasHeld` | Its two lines of 365 hours were 360 apart, so it demanded that [an overlap be billed twice](bugs/usage-bills-a-pause-twice.md). They are now 365 apart, with the same demands | a tester of the members' fixes, who wrote none of it: the old fixture was wrong, and this is as strict |
| `TestACopyInTheLogOfAnEarlierReleaseIsNotBilledAsStorage` | This expected failure asked for a figure that [the log does not hold](bugs/usage-bills-copies-as-storage.md). Its successor demands that the report call it a bound | a tester of clients, who wrote none of it: right for a log that begins after the copy. **Not as strict** for a log that has the copy, which was dropped by choice |
| The expected failures for a download's own second, a slow clock behind a proxy, tiny objects of an earlier key, and an idle store's functions | Each is now [a limit](../docs/limits.md), with a plain test of what does hold | an engineer of the commit log checked the four arguments, but not the tests |
| `TestAnUploadThatHangsAfterOneRanOutOfTimeEndsSoonAfterTheBucketIsBack` | This expected failure had only the hedging wrapper, and [the fix](bugs/hung-upload-delays-the-recovery.md) lies in the gateway's probes. It is now a plain test in `bucketwatch`, with the real client, the same 20 s, and twelve outages in which only large bodies hang | a tester of the members' fixes, who wrote none of it: the old one was outdated. It is as strict in time, but repeats a failed PUT, where the old one wanted that very PUT to succeed |
| `TestALinkedObjectThatChangesAfterItsLookupIsReadAnew` | Its copy from a bucket whose GET always differs from its HEAD had to get 503. It [now takes the GET's version](bugs/large-linked-copy-is-starved.md), and must have that one's bytes and headers, or 412 if it names the HEAD's | a tester of clients, who wrote none of it: the old one was outdated, and this is stricter |

## Surer catches of the planted bugs

No rule of `make planted` has changed, and only one bug. [The runs](runs/checks-that-can-fail.md) have the reasons.

| test | change | checked by |
| --- | --- | --- |
| the checker's tour and soak, and so `TestThePromisesHoldThroughEveryFault` | Six episodes follow `blackout`: three that only `--only` picked, `renames`, `replaced-in-mid-stream` and `second-thoughts`. The tour's earlier ones are as they were. A whole soak now plays every long episode, even if its time is up | a tester of clients, who wrote none of it: stricter. A tester of the members' fixes found the same of `renames` and `replaced-in-mid-stream`, which came later. A soak's seed now draws other pairs |
| the checker's finale | Eight more clients send parts, and the audit finishes their uploads | a tester of the members' fixes, who wrote none of it: stricter |
| the checker's `--linked` | One more client for each way in, which looks a key up across a direct write | a tester of clients, who wrote none of it: right, and an addition |
| the checker with `--profile=rough` | A linked change may get 503 if the object server logged that it failed a change of that key while the request ran. Reads, other keys and the store's own buckets get no excuse | a tester of clients, who wrote none of it: looser, but justified and narrow, unless it excuses requests that are safe to send again. It does excuse the start and the abort of an upload, as `linked-errors` does, since no promise has a gateway repeat those |
| the runs of eight planted bugs | The dropped write has `second-thoughts`, the shared segment `renames`, the linked read in a new version `replaced-in-mid-stream`, and the early block `crash-loop`. The cancelled intents have a higher rate. The collected segment has a faster clock, so that five readers dawdle in turn. It and the two slow leaders have a lighter load, at which a stall or failure is less likely to come by itself | a tester of clients, who wrote none of it: acceptable. So, to a tester of the members' fixes, are the later runs of the shared segment and the linked read, though they no longer show that general load catches those. `crash-loop` is in no default run |
| the planted bug of a shared segment | It also has the collector act as after a store's first hour. Until then a new guard mends the bug, and no client could tell | a tester of the members' fixes, who wrote none of it: as strict, since the edit only takes that guard out |
| `make planted` | It runs a cluster for every two cores, and not eight. The three bugs that are caught by a stall or a failed read run beside each other, and no longer each alone | a tester of clients, who wrote none of it: **not as strict**, since a neighbour could fake a catch. It asked for a store without a bug beside them, which must now pass |

## Members, rebuilds and backups

| test | change | checked by |
| --- | --- | --- |
| `TestARebuildFromANamelessLogLeavesAnAcknowledgedWriteAtItsKey`, an expected failure | It wanted the new version, which [the log cannot know](bugs/late-entry-cancels-an-acknowledged-write.md). `…ServesNoVersionThatAWriteMayHaveReplaced` wants the key in doubt, for copies and Completes too | a tester of the members' fixes, who wrote none of it: the old one was wrong if the log cannot tell the cases apart. It is wider, but **demands less**: doubt, and not the write. An acknowledged copy or Complete gets no candidate, and the test does not show that its bytes can be had |
| `TestARebuildKeepsAndReportsAWriteThatANamelessLogMayHaveLost` | It wanted the earlier version at the key. It now wants both as candidates | a tester of the members' fixes, who wrote none of it: the old one demanded a stale answer, and this is as strict |
| `TestACopyThatItsServerDoesNotVouchForIsReadBack` | It also forbids the DELETE of a garbled copy | a tester of the members' fixes, who wrote none of it: stricter |
| `TestAStoreThatIsPausedAsAWholeIsNotTakenForStopped`, an expected failure, and `TestTheLastAcknowledgedWriteOfAStoppedStoreIsExported` | They wanted opposite things of [like buckets](bugs/export-takes-a-silent-store-for-stopped.md). Both now want the export to fail. The second still wants the file, and success on the operator's word | a tester of the members' fixes, who wrote none of it: the two contradicted each other. The second is as strict. The first is **weaker**, since it allows the file of a write that is later cancelled, which is justified since the export fails |
| `TestATargetWhoseRecordIsUnderADisabledKeyIsRefusedUntouched` | It demanded [the bug](bugs/earlier-key-stops-backups.md). `…IsTakenOnlyByItsOwnHistory` wants that refusal for another store, and for one that was put back | a tester of the members' fixes, who wrote none of it: the old one demanded the bug, and this is stricter |

## The checker's level, and the weaker rows again

| test | change | checked by |
| --- | --- | --- |
| `mayfly check`, and so the tour, the soak and `make planted` | The store is at [level 1](bugs/checker-never-leaves-the-first-hour.md) from the start. CI's runs with rivals and with slow clients, and the soak's `linked`, stay at level 0. No limit, load or seed has changed | an engineer of the checks, who wrote none of it: right. Every rule stands, and the level must now outlast the rebuild too. The whole tour no longer meets the code of the first hour in CI; the soak's `linked` plays it there |
| the planted bug of a shared segment | It is one edit again, as at 505ead59 | an engineer of the checks, who wrote none of it: stricter. The edit is that release's, and no guard is taken out for it |
| `TestTheWritesUnderWayWhenABucketTurnsVerySlowBecomeObjects` | It is `Expect` again. The bug showed in 150 of 300 runs, so all of 40 tries must now meet the 70 % | an engineer of the checks, who wrote none of it: stricter, since it can fail again, and the load and the limit are the same. In 40 runs the bug showed in 40 of 79 tries, and by the sixth at the latest |
| `catalog/forgotten_test.go` (13acd107) | `SignedLater` is handed its gap | an engineer of the checks, who wrote none of it: the same 2 s, and the same assertions |
| the tests of `lab/bench/slowmotion/overlay` (5a4de2b6) and `TestVettingFailsOnlyIfTheBucketKeepsRejectingIt` (148960bd) | They are new | an engineer of the checks, who wrote none of it: only additions. `make slow-motion` builds. The second fails without its fix, and passed 30 runs with it |
| the checker's first writes | One that fails is repeated for 30 s, where it ended the run and so [let a planted bug escape](runs/checks-that-can-fail.md#at-level-1). It is still judged, and still fails the run. `make planted` also prints every report of a bug's rule, and not just the first | a developer of the S3 interface, who wrote none of it: as strict, by reading. Each try is recorded, and a failed write outside a fault breaks the rule that writes succeed |
| the planted block that resumes a byte early, in the agent's tests | [It escaped once](runs/checks-that-can-fail.md#at-level-1). The new `TestAReadGoesOnInTheMiddleOfABlock` must now catch it. The bug is the same, and the earlier test stays | a developer of the S3 interface, who wrote none of it: as strict, since the bug is unchanged. It was caught in 5 of 5 runs, and the new test passed 10 without it |

Every verdict of "weaker" above was then compared with today's tests. Those that say "restored" or "mended" are left out here.

| verdict | today |
| --- | --- |
| a rival behind a slow catalog had no time limit | It has its 3 s: `TestARivalBehindASlowCatalogStallsNobodyForThreeSeconds` |
| the simulated day had lost its 95 % from memory | It has them again, beside the limits by size |
| a Complete was given 1 ms after its part | `TestACompletionRightBehindItsPartWaitsOnlyForItsOwnCommit` gives it none |
| a starved leader's election was an expected failure | It is a plain test |
| a rebuild behind batch deletes waited 3 s | The case without the wait is back, as an expected failure |
| the members' synced notes were tested without a fault | `TestAnEntryIsAcknowledgedWhileOneMembersSyncHangsButNotTwo` has one |
| `usage` had lost the old log that holds its copy | That case is back, as an expected failure |
| rival gateways beside an outside etcd | That way to run is gone |
| a crowd's 199 commits; an entry with a slip of its own; a paused store's export; doubt for a nameless log's write | **Still weaker.** Each old demand can be met only by a guess or a lost write |
| a refused condition dates no version after its write | **Still weaker**: it is an expected failure, now for a slow write too. The product does not meet it |
| three planted bugs run beside each other | **Still weaker**, with a sound store beside them as their control |

## One way to know an agent's call

| test | change | checked |
| --- | --- | --- |
| `TestAnAgentReachesAGatewayThatIsAdvertisedUnderItsDomain` | Its call now has the signed header that a real agent sends. Without that it is [a client's request](bugs/gateway-under-its-domain-shuts-agents-out.md), and must reach the bucket | an engineer of the checks, who wrote none of it, by reading: the old call was not one that an agent makes, and it demanded the bug. This is stricter, by one refusal |

## A linked Complete's notes go together

| test | change | checked |
| --- | --- | --- |
| `TestNoOtherCompleteTakesAwayTheNoteOfOneThatMayBeAtWork` | Its last story holds back the removal of the Complete's note by its name. It took the first removal, which was that one until [both were sent at once](bugs/linked-complete-waits-for-each-note.md) | the developer of links, who wrote none of it, by reading: as strict. It holds back the same removal as before, and its demands are unchanged |

## A leader that had no note yet

| test | change | checked |
| --- | --- | --- |
| `TestWritesGoOnBesideAMemberWithAnEarlierNoteAndNoBucket` | It also waits for the leader's note before it stops the bucket. On busy cores it had failed in 8 of 27 runs. In the 14 that were watched, it failed just in the three whose leader had none: the two others had been enough for the first entry. A real leader writes each entry to the bucket, and so can review that. With the wait, 24 of 24 passed | an engineer of the checks, who wrote none of it, by reading: right, and as strict. The test takes the bucket from all members, though its subject is one that lacks it, and a leader without it acknowledges nothing. The faults and the 3 s are the same |
| `TestAReadOfALateObjectGetsTwiceTheTimeWhileTheBucketShowsLife` | It had demanded that the limit double up to 28 s, [which failed reads](bugs/late-get-is-never-awaited.md). It now demands 8 s and no more, so a GET that is 9 s late is no longer served | a tester of the data path, who wrote none of it: stricter on hangs, and weaker only at 9 s, which the known issues say |

## Late reads, and the rise of the level

| test | change | checked |
| --- | --- | --- |
| `TestTwoBuildsThatJudgeDifferentlyShareAStoreUnderLoad` | The level must stay at 0 while early garbage is held, and then rise | an engineer of the checks, who wrote none of it, by reading: stricter |

## Lambda's answer `CallerRateLimitExceeded`

A row of `link`'s table of Lambda's answers expected an outage of the platform for it. [It is a limit on the caller's rate](aws-mismatches.md), so the row now expects that. A new row keeps the old expectation for a reason that is not known. A tester who wrote none of it finds that right, and as strict.

## Format 8, whose upgrade stops all nodes

| test | change | checked |
| --- | --- | --- |
| `TestTheLastReleaseIsUpgradedUnderLoadAndCanBeGoneBackTo` | There is no rolling upgrade and no way back. Three tests replace it, with the same writers and the same check of every key: an interrupted upgrade from the real programs of b4d63ebe, one from those of 505ead59, and b4d63ebe replaced one node at a time by mistake. Each also demands that the old members refuse the store and change nothing | a tester who wrote none of it: right, since the way back is gone. As strict about loss, and stricter about refusal. Real programs of b4d63ebe that were killed under load, with copies and uploads in parts, lost nothing either |
| `TestABackupOfTheLastReleaseOpensAndCanBeBroughtUpToDate` | It runs for both releases, and also demands that the old program refuses a new backup without harming it | a tester who wrote none of it: stricter. The old program does leave its epoch record in that backup, which then opens only with `--old-catalog-stopped`. No object is harmed |
| `TestTwoBuildsThatJudgeDifferentlyShareAStoreUnderLoad` | No level waits an hour, or for the collector, so those two assertions went with that code. The later build raises its level at a PUT. Both builds still share a store under load, and the lower one must still exit or answer 503 | a tester who wrote none of it: right. The two assertions tested code that is gone, and the rest are the same |
| `TestTablesThatAreAheadOfANamelessLogAreSavedAtOnce`, `TestAGatewayThatIsUpgradedFirstSavesWhatTheLastOldLeaderLeaves`, `TestNamelessEntriesAreFoundBehindNamedOnes` | Removed with the code: this build never meets the tables of a running 505ead59. The upgrade's step sends such a store through b4d63ebe | a tester who wrote none of it: right for this build. Nothing replaces them, so only b4d63ebe's own tests hold the step that saves such a write |
| `TestARecountKeepsACopyThatTheLogLacksFromLosingItsBytes`, `TestARecountFindsNothingLackingWhileWritesAreUnsettled`, `TestACopyThatIsNotCountedYetOutlivesItsSource` | The rebuild now counts, before it serves and with no intent open. `TestARebuildCountsTheWritesThatOnlyACheckpointHas` has the first one's assertions, and an interruption in place of a second leader. `TestARebuildSparesTheBytesOfCopiesThatWereNotCountedWhenTheirSourcesWent` has the third's | a tester who wrote none of it: as strict. The first and third demands are kept, with more copies. The second cannot arise, since a rebuild ends all intents before it counts |
| `TestARebuildLeavesOtherCancellationsOfANamelessLogAlone` | One case leaves wrong totals, which a rebuild now mends and reports. Its log now has that recount already, so the assertions are the same | a tester who wrote none of it: as strict: the assertions are the same, and the test above holds the recount |
| `TestABackupOfANamelessLogHasTheKeysOfCancelledWritesInDoubt` | Removed with the code. A backup needs members of format 8, whose rebuild has already put those keys in doubt, in the log | a tester who wrote none of it: right, as long as `backup` refuses members of an earlier format |
| `TestTheEarlierReleaseIsToldOfACopiedPartWhoseAnswerIsLost`, and one assertion of `TestALinkedUploadIsSharedWithGatewaysOfTheEarlierRelease` | Removed: no gateway of 505ead59 reads those notes any more, so they are not written. The other assertions, of notes that it has left, stay under a new name | a tester who wrote none of it: right. The notes that such a gateway left are still read, and still tested |
| `TestNothingOfALaterLevelIsAppliedReadOrRaisedTo` | No command raises the level, so that assertion went. A new test demands the level in a leader's first entry | a tester who wrote none of it: right: that command is gone, and the other assertions are the same |
| `TestTheStoredFormatIsUnchanged`, `TestTheHeadKeepsProgramsOfDifferentFormatsApart`, the refusal in `upgrade_test.go` | They pin format 8. The bytes of format 7 are kept, and `TestTheRecordsOfFormatSevenAreStillRead` reads each record | a tester who wrote none of it: stricter, since both formats are now pinned |
| `mayfly check`, two of its runs in `promises_test.go` and one in the soak | `--first-hour` went with the state that it tested. The checker no longer raises the level, or checks that it stayed raised | a tester who wrote none of it: as strict. Seeds, loads and limits are the same, and every run now has the level that real stores have |

## A node's own lateness

| test | change | checked |
| --- | --- | --- |
| `TestAListingThatIsSlowToBeginIsWaitedForWhileItsBucketAnswers` | It was an expected failure, and must now pass. It has five more cases, each with a bound on its time | a tester who wrote none of it: stricter. It waits 3.5 s as before, and no longer makes a first request for the bucket to have answered |
| `TestThousandsOfReadsOutlastABucketThatTurnsSecondsLate`, `TestACrowdOutlastsABucketThatIsLateAndThrottles` | They were allowed or expected to fail, and must now pass | a tester who wrote none of it: stricter |
| `TestALongReadLooksFurtherAheadIntoTheBucket` | It counts the stripes that were asked for, where it divided the requests by the columns. The bounds are the same | a tester who wrote none of it: as strict. It now counts what its bounds are about |
| the pool's transcripts `shares` and `window` | Three counts of hits changed. A scan that comes round again now finds 36 and 37 of its stripes, where it found none. A new hot set finds 2 at its second reading, where it found 4, and still all at its third | a tester who wrote none of it: right. They pin a policy, and no promise. The new hot set is a little slower at its second reading, as the row says |
| the three tests of `stalled_test.go` | Unchanged, but their readers no longer join the line for turns. `TestStalledSegmentsWhoseReadersFillTheMemoryHoldUpNoReadOfOthers` now covers that | a tester who wrote none of it: stricter, since their limits are the same and a fourth is new |
| `TestAPauseOfTheGatewayIsNotTakenForAStallOfTheBucket` | The same case, and a second whose pause ends just before the limit | a tester who wrote none of it: stricter |

## Nothing is erased that a command did not make

| test | change | checked |
| --- | --- | --- |
| `TestAConfigFileIsReadWholeOrRefused` | It demanded that `{"zone": null}` be accepted, which was [the bug](bugs/null-in-a-config-file.md). It now demands a refusal that names the setting and its line | a tester who wrote none of it: right: the old test demanded the bug |
| `TestAnExportWritesItsPrefixAndThenOnlyWhatHasChanged` | Its second export replaces a file that was edited, so it now passes `--overwrite`. Its assertions are the same. A new test demands that the file stay without the flag | a tester who wrote none of it: right, and stricter with the new test |
| the tests of leases in `internal/metadata/gc` | Their gateways had names like `FIRST`, which now count as foreign keys. They have real, random ones. Their assertions are the same | a tester who wrote none of it: as strict |
| `pipeForDisk` in `internal/metadata/member` | The probe has moved under `etcd/`, so the pipe is put there. The two tests that use it are the same | a tester who wrote none of it: as strict |

## A majority of witnesses

All of these belong to [the decision](majority-of-witnesses.md) that the store's bucket is the one that a majority of the members sees.

| test | change | checked |
| --- | --- | --- |
| `TestAGatewayAndALeaderThatAreBothLedToACopyAcknowledgeNoWrite` | It was expected to fail, and now passes. It demands that each of the two looks refuses, where one would have done | a tester who wrote none of it: stricter. Real programs behind a proxy acknowledged nothing in that state either |
| the other tests on the rig of `identity/confirm_test.go` | The rig has two followers. A missing segment gives `witness.ErrMissing`, where it gave `identity.ErrUnseen` | a tester who wrote none of it: as strict |
| `TestADirectLeaderThatIsLedToACopyAcknowledgesNothing` | It was expected to fail, and made its leader direct by a field, which no code can make safe. It has moved to `identity`, starts its node from the flag, and moves its address from the lab's server to a copy on another. A copy on a second lab server would still pass for S3 | a tester who wrote none of it: right. The old test could never pass, and the case that is left needs two of the lab's servers |
| `TestAGatewayThatIsLedAstrayAcknowledgesNoWrite` | The members use the proxy too, since a new test shares the rig. The demand is the same | a tester who wrote none of it: as strict |
| `TestAWinnerWithASecondFaultStallsNobodyForThreeSeconds` | One member is cut off, and another has lost the bucket for 6 s. Witnessed writes may now stop for that time, by the decision, and they stalled for 6.1 to 7.4 s. They get those 6 s on top of the 3, and those of the first 2 s may be refused. Direct writes keep the old limits, at all seven rates where they had three | a tester who wrote none of it: **looser for witnessed writes**, and right, since that is the very cost that the decision accepts. It bounds the number of refusals, and not their time. Stricter for direct writes |
| the simulation's world | Gateways no longer look for their own segments: the three members run the product's witnesses, and their calls meet the faults too. So a seed gives another history than before. The seeds and limits are the same | a tester who wrote none of it: stricter: more of the product runs, under more faults |
| `TestUploadSeeds` | It keeps the earlier world, in which a gateway looks for its own segments, and so its workload and guard. With the members' looks only 0.63 to 0.76 parts succeeded for each that failed, depending on the rate of faults for those calls, where the guard wants 0.75 and the earlier world gives 0.79. Most of the difference is parts that find no leader to ask for 8 s. `TestWitnessedUploadSeeds` is new, and makes the same checks with the members' looks at the full rates | a tester who wrote none of it: accepted, since the old test is unchanged and the new one only adds. But the guard that failed now measures a world that the product no longer has, and the new test asks only for one success |
| `TestAGapBehindTheLastEntryFoundStopsWritesAtOnce` | Removed. It was expected to fail, and demanded what is now [a limit](bugs/restore-under-running-members.md) | a tester who wrote none of it: right. It could not fail, and the test beside it still demands that no such write is lost in silence |
| `TestClients/htslib-refused` | Its two expected failures are now plain demands that the clients behave as the guide warns. It also runs `bcftools view` on `/dev/full` | a tester who wrote none of it: right: it can now fail, if the guide's warning becomes untrue |
| `TestACopyThatLostItsSourceLeavesItsTargetOutOfDoubtInANamelessLog` | It was expected to fail, and demanded an answer that would lose the write of another history with the same log. `TestACopyThatLostItsSourceLeavesTheSameNamelessLogAsOneThatWasAcknowledged` plays both, and demands the doubt | a tester who wrote none of it: right. It shows by the logs' hashes that no rebuild can tell the histories apart |

## One rule for dates

[The rule](one-rule-for-dates.md) gives up two promises: that a date never goes back, and that it names a linked version.

| test | change | checked |
| --- | --- | --- |
| `linked-copy-tells-an-early-date`, a tester's reproduction | It demands that a linked copy tell its object's date, and that `If-Unmodified-Since` with that date get 200. The first still holds (`TestASlowLinkedCopyTellsItsObjectsDate`). The second now gets 501, so the reproduction fails at its control | a tester who wrote none of it: right by the rule. On real programs no date passed as a condition on a link |
| `TestARefusedConditionDatesNoVersionAfterItsWrite` | It was expected to fail, and now must pass | a tester who wrote none of it: stricter |
| `TestAGatewayThatStartsInALeapDatesNothingByIt` | It was expected to fail. Such a gateway dates as the bucket does, so `…DatesByItOnlyWhileItLasts` and `TestALeapOfTheClockDatesNoLaterVersionAndItsDatePassesForNone` replace it | a tester who wrote none of it: right by the rule. On real programs, with leaps of 120 and 300 s and gateways that started in them, no earlier version's date passed |
| `TestAReadCountsTheTagsThatAnImmutableObjectGotSinceItWasRead` | It was expected to fail, by breaking what a prefix now declares. `TestAnImmutablePrefixCoversTags` replaces it. The tests of the renewal are unchanged | a tester who wrote none of it: right by the declaration. The new test shows only that Mayfly itself changes no tag there, so the bound of two minutes rests on the renewal's tests |
| `TestALinkedUploadInPartsIsNotToldWithTheDateOfTheVersionBefore`, `TestOverlappingReadsOfABusyKeyAreNotToldOneDateForTwoVersions` | They were expected to fail. `…IsToldWithTheBucketsDateThoughTheVersionBeforeHadIt` and `TestNoConditionPassesOnTheDateThatAReadOfABusyKeyIsToldAtOnce` demand that no condition pass on the shared date | a tester who wrote none of it: right, and they can now fail |
| `TestAConditionByDateTakesNoLaterVersionAndLetsItsHolderGoOn`, `TestTheSecondVersionInASecondGetsADateOfItsOwnOnceThatHasBegun`, `TestADownloadThatIsResumedByDateDoesNotMixVersions` | They demanded 412 for a shared date, and then its move. They now demand 501 for as long as the version lasts, and that a version with a second of its own passes. The first two are merged as `TestAConditionByDateTakesNoLaterVersion` | a tester who wrote none of it: as strict about safety. That the holder of a shared date can go on is given up by the rule, and the test shows that an ETag does |
| `TestNoEarlierDateOfAKeyPassesForItsCurrentOne` | It demanded that dates never go back. It now demands the writer's date exactly, and tries three conditions with each earlier date, where it tried one. Its check of the next second is left to `TestATimeAfterAnObjectsDateIsBelievedOnlyIfItReplacedNothing` | a tester who wrote none of it: stricter about conditions, and right to drop the order of dates |
| `TestNoConditionTakesALateWriteForTheVersionThatWasDownloadedMeanwhile`, `TestAKeyThatWasDeletedAndWrittenAgainHasReplacedSomething` | Their upload now begins just before its Complete, so that it has the date that the test is about. Their demands are unchanged | a tester who wrote none of it: as strict. `TestAnUploadInPartsIsDatedByItsStart` holds the upload that began earlier |
| `TestAReadOfABusyKeyWaitsOnceAndGetsADateThatNoLaterVersionHas`, `TestALinkedListingTellsNoDateThatALaterVersionHas`, `TestTheAttributesOfALinkedObjectTellNoDateThatALaterVersionHas`, `TestALinkedUploadIsNotBegunInTheSecondOfItsKeysVersion` | Removed, since they demanded the waits. `TestNoLinkedRequestWaitsForADate` and `TestADateNamesALinkedVersionOnlyUnderAnImmutablePrefix` are new | a tester who wrote none of it: right. The waits kept a date from passing for another version, and the new table demands that directly |
| `TestAYoungVersionIsSealedOnlyOnceItsSecondHasEnded` | Nothing is sealed. `TestAYoungVersionIsLookedUpAtOnceAndNoneOfItsBytesAreKept` demands that memory get no byte for 2 s | a tester who wrote none of it: stricter about memory, which waited 1.2 s and now 2 |
| `TestAWrittenVersionIsToldItsOwnDateOnlyIfNoLaterOneHasIt`, `TestTheDateOfALinkedCopyIsNotThatOfALaterVersion` | A copy is told its date at once, and a condition on that gets 501 in place of 412. They are now `TestAWrittenVersionIsToldItsDateAtOnce` and `…PassesForNoLaterVersion` | a tester who wrote none of it: as strict: the date still passes for no later version |
| `TestIfUnmodifiedSinceTellsTwoLinkedVersionsOfOneSecondApart`, `TestALinkedDeleteWhoseSizeOrDateDiffersGets412`, `TestADateIdentifiesNoLinkedVersionOfItsOwnSecond` | A linked object's own date gets 501 where it passed, and a time an hour ahead gets the object where it got 304 | a tester who wrote none of it: right, and stricter. The first now really replaces the object within its second |
| `TestAReaderSeesAllThatTheWriterWasTold`, `TestAReplacementIsUnmodifiedOnlySinceItsOwnSecond`, the migration's comparison, the pinned bytes | They know the new fields. The migration must turn each old mark into a `Rival` | a tester who wrote none of it: as strict |
| `TestAnAverageObjectHasASmallRecord` | Its limit rises from 200 bytes to 207, which is just the two new times | a tester who wrote none of it: a limit was raised, but only by the fields that the rule needs. Accepted |
| The checker's rule that dates never go back, `TestADateMayNotGoBack`, and the recorder's like rule | Each now demands a date by the bucket's clock. The checker allows a minute, and the recorder 5 s | a tester who wrote none of it: right, since the old rule is no promise any more. The checker's minute would miss a date that is moved by a second, which the catalog's test of the exact date catches |
| The checker's and the recorder's conditions by date | A 501 counts as a refusal, as a 412 did for a shared date. The recorder also reports any `If-Unmodified-Since` that passes on a link | a tester who wrote none of it: as strict, since any 412 to such a condition was accepted before |
| The planted bugs "a date from the writer's clock alone" and "a 304 for another version of the same second" | Their lines have moved. The first now dates by the gateway's machine, and must break the new rule. The second ignores every `Rival`. A first try, which only blinded `SharesDate`, gave no wrong 304 and so was not caught | a tester who wrote none of it: right, by reading. Each still breaks a promise that is in force |

## One trip for a new key

| test | change | checked |
| --- | --- | --- |
| `TestEachWriteWaitsForSoManyTripsToTheBucket`, `TestACompletionRightBehindItsPartWaitsOnlyForItsOwnCommit` | A direct write to a new key must take one trip, where it had to take two. New cases demand two for each kind of overwrite | a tester who wrote none of it: stricter for new keys, and as strict for overwrites. On real programs, no overwrite was answered while its claim's entry was held back |
| `TestADirectGatewayThatIsLedToACopyAcknowledgesNoObjectThere` | **Weaker in one case, by design.** The first PUT of a new key takes one trip, and cannot tell a copy that has the very last entry. An overwrite, an upload and a second new key must still be refused | a tester who wrote none of it: **weaker**, and accepted. One trip cannot tell that copy, and only Amazon S3 and the lab's own server make a node direct |
| the planted bug "leave the judge's name out of its entries", in the simulation and in `test/planted` | Raft's verdicts now stop that history too. So the bug is planted together with a mistake in those, and a new test demands that the verdicts suffice alone | a tester who wrote none of it: right. Each protection is still planted while the other is off, so a loss of either is caught |
| the planted bugs "judge without changing the head" and the model's `noSwap` | That step is gone. In their place: a verdict that leaves the head alone, and an entry that is sent before its verdict | a tester who wrote none of it: stricter: two bugs for the step that replaces it, and four in the model |
| the model's list of runs | A direct overwrite now logs its claim, so the bugs that need an unclaimed intent start from an absent key, and every pair runs from both states | a tester who wrote none of it: stricter. Every bug but `noSwap` is still caught, and the one loss that is given up is excused by name, with a run that shows it |
| the simulation's way `unclaimed` | The leader no longer vouches for an overwrite, so the stand-in for the network sets that flag in the answer, and not in the offer | a tester who wrote none of it: as strict: the gateway still resolves with no logged claim |
| `TestACheckpointOvertakesARebuild` | Since a PUT answers sooner, its own appender set off the truncation before the rebuilder had looked for a checkpoint, and the planted bug "replay without looking at the checkpoint again" escaped. The truncation now waits for that look, and the bug is caught again. The checks are unchanged | a reader who wrote none of it: stricter, since the race that the test is named for happens again, and no demand has changed |

## Spilled reads, and a full gateway's door

| test | change | checked |
| --- | --- | --- |
| `TestALastingBacklogIsShedThoughNoTurnWaitsLong`, `TestABacklogIsNoOverloadIfItIsBriefOrDoesNotWaitForTheGateway` | The judge no longer follows the backlog, which the door bounds. The four tests of `overload/door_test.go` take their place: the backlog stays within 1.05 s from the first second, where it was 2 s after a minute; no throughput is lost; a burst and an idle gateway refuse nothing; a transfer that has begun waits | a tester who wrote none of it: stricter about the backlog, and right for the new design. **Narrower in two respects:** the burst that refuses nothing is 4 s of work, where any backlog passed for 5 s, and a transfer that has begun is now refused after a long wait at the door, where no backlog refused it |
| The tests of `reading/shed_test.go` | `Sheds` may now wait before it answers, so "is refused" includes a refusal after a wait at the door. One gains an assertion on spilling | a tester who wrote none of it: as strict about who is refused. They no longer show that a refusal is prompt, which the door's tests do |
| The workload of `mayfly check --spills`, before it was first committed | Its first form sent one gateway of 0.4 Gbit/s more writes than that link carries, and then blamed it for SlowDown (seed 782124265). It now writes a third as much, through an agent, to links of 0.6 Gbit/s. No rule was changed | a tester who wrote none of it: accepted from its description, since the draft was not kept. Writes beyond a link's speed are promised SlowDown, so the draft was wrong |

## The recorder's judge, and a linked batch

| test | change | checked |
| --- | --- | --- |
| `judge.py`, of a linked DeleteObjects that gets SlowDown as a whole | It failed a run twice for such a batch, of which one key was in doubt, since it demanded that of all its keys. The guide of b4d63ebe already promises [that answer](bugs/linked-batch-hides-a-slowdown.md) for one such key. So one is now enough, which is looser by just that case. A batch with none still fails the run. The same record was judged again, and no run was repeated | a reader who wrote none of it: right. The changelog of b4d63ebe promises 503 for the whole batch if one key is left, so the old rule was wrong |

## Renames, and copies in parts that store nothing

| test | change | checked |
| --- | --- | --- |
| `TestALongCopyShowsLifeAndEndsWithItsOutcome`, `TestACopyDoesNotOutwaitASilentBucket` | Their copied part was number 1, which now neither reads nor stores a byte. It is number 2, which does both, and the demands are the same. The second also tries a range that is only hashed | a tester who wrote none of it: as strict for a part that stores bytes, and stricter by the hashed range. Nothing here shows that a part which is only borrowed gets 503 without the bucket, but it is a plain commit |
| `TestAnAverageObjectHasASmallRecord` | Its limit rises from 207 bytes to 210 and 16 for each part, which is just the parts' MD5s, their length and a flag | a tester who wrote none of it: a limit was raised again, by just the new fields. Accepted, though a record of 24 parts nearly triples |
| `storetest.CheckAccounts` | It counts a loan in place of its borrowed parts. Any other upload is counted as before | a tester who wrote none of it: as strict. It still adds the records up by itself |
| the checker's episode `renames` | It keeps its copies and deletes, and adds renames and copies in parts. The pinned bytes have the new fields | a tester who wrote none of it: stricter |
| the checker, with `--early-parts` alone | A part whose answer says that it is not durable is exempt from `RuleNoBucket` for an outage's first 5 s, and from the access log's rule. `InvalidPart` is excused if the upload's own agent was killed. Clients that pass uploads to each other use gateways: the first run failed because they took an early 200 for an acknowledgement. Without the flag, nothing changes | a tester who wrote none of it: right. Each excuse needs an answer that says it is early, and a Complete gets none. The workload was changed after a failed run, but it had broken the switch's own rule of one agent for an upload |
| `lab/bench`'s tests of rows and stages | They follow the rows' new names and a task's list of outputs. One file grows to 8 MiB, since the modelled CLI now sends a smaller one as a single PUT. The demands are the same | a tester who wrote none of it: as strict |

## The write path's processor time

| test | change | checked |
| --- | --- | --- |
| `TestEveryLaneAgreesWithTheStandardLibrary`, `TestStreamsThatComeAndGoGetTheirOwnSums` | Each makes its assertions for SHA-256 as well as for MD5 | a tester who wrote none of it: stricter |
| The planted bug "a segment that is sent without a checksum" | Its line has moved to `putSegment`, which announced segments pass too. It compiles, and was not run against the checker | a tester who wrote none of it: the same bug, by reading. Whether the checker still catches it is not shown |

## Two lost entries, since a new key takes one trip

| test | change | checked |
| --- | --- | --- |
| `TestALostEntryStopsARebuildUntilTheOperatorAcceptsIt` | It lost the two entries of one PUT, and demanded that salvage name a range. A new key's PUT now has one entry before its answer, and salvage rightly named just that. A second PUT supplies the second entry, and must be gone too. No demand has changed | a tester who wrote none of it: as strict. The workload was changed after a failure, but only to lose two entries again, as the test means to |

## CORS rules and storage classes

| test | change | checked |
| --- | --- | --- |
| `TestWhatIsUnsupportedChangesNothing` | `PUT ?cors` is now supported, so `PUT ?website` takes its place | a tester who wrote none of it: as strict |
| `TestAnAverageObjectHasASmallRecord`, `TestAVersionOfFormatSevenStillSharesTheDateThatItWasMarkedFor` | A record has one more byte, the length of its storage class. The first test's limit rises by one, and the second cuts one more zero to make a record of format 7. The pinned bytes of format 8 have the new fields | a tester who wrote none of it: right: the limit rises by just the new field |
| four tests of the users and links files, in `linked/set_test.go`, `s3api/access_test.go`, `s3api/rights_test.go` and `cmd/mayfly/input_test.go` | Their buckets had names of one or two letters, which are now refused. They have longer ones, and the same demands | a tester who wrote none of it: as strict |

## The tests of an agent's disk cache

| test | change | checked |
| --- | --- | --- |
| the six of `agent/cached_test.go` | They run one at a time, and the read that fills the cache comes before their 20 s begin. [Side by side they starved their process](agents-disk-cache.md#wrong-guesses) under the race detector. No demand has changed | a tester who wrote none of it: as strict. Every read is still checked, and one must still come from the disk alone. The added read only starts the 20 s later, and no promise names that time |

## A process for each test

| test | change | checked |
| --- | --- | --- |
| all that `make unit`, `make models` and `make simulate` run | [Each has a process of its own](test-suite.md#a-process-for-each-test), with four threads. No test's text has changed | a tester who wrote none of it: as strict for each test, and every test that is listed still runs. A race between two tests, through a package's own variables, no longer shows |
| the clusters of `internal/metadata/member` | The race detector no longer reports one harmless race inside etcd, in `exactReadCloser.Close`. Any other still fails the test | a tester who wrote none of it: right. It hides only a race whose top frame is that function of etcd |

## A Create without a trip

| test | change | checked |
| --- | --- | --- |
| the checker's `RuleNoBucket` | A Create in one of the store's own buckets is exempt if it was sent in an outage's first second. [That is the design](create-without-a-trip.md). `TestWhatANewUploadIsExcused` shows that nothing else is | a tester who wrote none of it: right for that design. It is a weaker rule, by one second and one request that stores no data, and the manual states the exception |
| the checker's `RuleLinearizable` | A ListMultipartUploads may lack an upload whose Create was answered within 2 s before the catalog was lost, until a part, or a read after the rebuild, has shown the upload. Every other request must find it. No design without a trip can avoid this, since only the client knows of the upload | a tester who wrote none of it: as strict as the design allows. On real programs the listing lacked the upload only when its gateway was lost too, so the excuse is a little wider than needed: the manual also allows the moments before a living gateway sends it again |
| `TestEachWriteWaitsForSoManyTripsToTheBucket` | A direct Create must take no trip just after another write, and one in an idle store. Its part begins half a trip after the Create's answer, which it once followed by a whole trip; right behind the answer it waits 10 ms more for its entry, which `TestAFirstPartDoesNotWaitForTheEntryOfItsCreate` bounds | a tester who wrote none of it: stricter for the Create. The part's rest hides only the 10 ms that the other test bounds |
| the simulation | Its direct gateways have a secret, so their Creates are promised. No seed, fault or limit has changed | a tester who wrote none of it: as strict |
| five tests of linked reads in `internal/s3api`, and the linked rig of `internal/agent` | They play a fault between a HEAD and a GET, or in the data path, which [the first read of an unseen key](cold-reads.md) now skips. So their gateway has a silent peer (`withASilentPeer`), with which it takes the old way. No assertion has changed | a tester who wrote none of it: as strict for the way that they were written for, which every later read takes. They no longer cover a key's first read, which a tester tried under faults |
| `TestACrowdThatFillsTheMemoryOutlastsABucketThatIsSecondsLate` | It was allowed to fail. Its throttling bucket is now [a test of its own](bugs/late-bucket-fails-a-crowd-that-fills-memory.md), which fails if two of 200 reads do. Buckets, readers and the limit of 25 s are unchanged | a tester who wrote none of it: stricter than at b4d63ebe. Its uneven half was strict for a while, and is a known issue again |

## Tests that failed by their own rigs

| test | change | checked |
| --- | --- | --- |
| `TestAnIdleLeaderEndsTheIntentsOfTheOneBefore`, and one more script of the simulation | The race detector once found that it added its verdict to the history's list without the lock. It now takes the lock | a tester who wrote none of it: as strict |
| the tests of `test/restore_test.go` that put the bucket back | `TestMembersThatAreKilledRightAfterAWriteRememberIt` failed once at a load of 90: the store refused to serve, rightly, but named the lost entry and `mayfly salvage`, where the test wants `mayfly restore`. So the bucket still showed that the entry had been applied. By inference, a killed member's mark landed after the test's one listing. `putBack` now lists until nothing is left to take. No demand has changed | a tester who wrote none of it: as strict: the bucket is now left as the test says. The cause is inferred, and a mark that lands after the last listing would still fail it |
| the two tests of `gateway/bucketwatch/hung_test.go` | Their rig reached its mock without credentials, which no node does, and which the bucket's client no longer can. It has a key. No demand has changed | a tester who wrote none of it: as strict. Links without credentials have a client of their own |
| every test that uses the lab's object server | Its listings no longer decode small bodies, and the overwrite of a small object no longer holds up all reads. [Both made it seconds late on full cores](full-cores-traced.md), which no profile asks for. No delay, limit or fault of a profile has changed | a tester who wrote none of it: right. Answers are the same, and S3 has no such lock. Times on full cores from before this change are not comparable with later ones |
| the tests of `internal/s3api` that measure the heap | `TestAnUnfinishedHeadHoldsNoMoreThanItsConnectionsPrice` failed in 3 of 36 runs at a load of 100. In just those, 8 to 11 MB had been allocated during the measuring collection, which cannot free them. `liveHeap` now collects again until under 256 KiB is allocated meanwhile. No limit has changed | a tester who wrote none of it: as strict, since what stays allocated is still counted |
| the planted bug "leave an earlier leader's promises" | Its line has changed with the call that it takes out | a tester who wrote none of it: the same bug |
| the planted bug "a copy onto itself that takes a staged write for an earlier one" | Its edit no longer compiled. It makes the same mistake in the new line, and is caught | a tester who wrote none of it: the same bug, since the upload still takes the head's stamp for its key's. Its test failed with it, and passed without |
| the recorder's shared upload, under `--wide` (7519adb7, e3a39768) | With `--early-parts`, only gateways replace, list and complete its part. It once went through agents too, and [that run failed](runs/promises-at-61f89ed2.md#runs-that-failed-for-other-reasons) | a tester who wrote none of it, by reading: right, and the same without that flag. The judge is unchanged, and the guide had forbidden the old workload before the failure. **With the flag it covers less**: no part is replaced or listed through an agent. Only `mayfly check --early-parts` does that |

## Errors in the body of a long answer

| test | change | checked |
| --- | --- | --- |
| the checker's `RuleLogged` | A linked Complete at a paused gateway got 200, and `NoSuchKey` in its body. The access log had 404, which is true, and the rule wanted 200. It now demands 404 or 412 for such an error, as it already demanded 503, and no longer accepts 200 | a developer who wrote none of it: as strict or stricter |

## A planted bug that racers hid

| test | change | checked |
| --- | --- | --- |
| the checker's `--chores` | "A part copied from the start of its source" escaped once on starved cores, where only three copies outran the racers. Each gateway has one more client, which copies a range of a key of its own. Nothing was taken out | a developer who wrote none of it: stricter |
| `TestABusyLogMakesFiftyEntriesASecond` | It offers 200 urgent commands a second and not 1,000, since [a crowd now gets more entries on purpose](small-requests.md). The peak has about 130. Its limits are the same, and `TestACrowdGetsAHundredEntriesASecond` bounds the crowd. It injects no fault | a tester who wrote none of it: right for the new pace. Between 200 and 2,000 commands a second no test now bounds the fee |
| the runtime of `make simulate` | `TestASeedGivesOneTrace` failed for seed 1 of the uploads, after a change of the log's pace. Go starts a timer at a process's first read of true randomness, which a sealed upload id caused within the first run only. That read is now made before. The test, its seeds and every later run are unchanged | a tester who wrote none of it: as strict |

## The entrance has places

None of these injects a fault. They model a full gateway, and follow [its new rules](places.md).

| test | change | checked |
| --- | --- | --- |
| `TestAGatewayWithFullCoresKeepsWhatItAdmitsQuickAndRefusesTheRestAtOnce` | Large writes are no longer excused. Its limits are the same | a tester who wrote none of it: stricter |
| the tests of `datapath/entrance` | The model's clients start within a second, and are refused as real ones are. The quiet user's limits are the same. A flood of writes may keep 30 inside, where it was 750. The test of a lone user went with the rate that it tested | a tester who wrote none of it: as strict for a quiet user, and stricter for writes. The flood now takes a second to arrive, which is kinder |
| `TestAFirstRushThatWouldWaitForHalfAMinuteIsRefusedOnceSheddingBegins` | An admitted write now holds its place for 7 ms of a core. Its limits are the same | a tester who wrote none of it: as strict |
| the tests of `overload.Door` | A flood's first transfers may wait 2.4 s, where it was 4.5. Twenty small writes now pass a door that has no credit, and the next is refused as before. A later part has 1 MiB, and not 1 byte, so that it is not small | a tester who wrote none of it: stricter for the wait, and right for the new rule of small writes |
| two tests of a full link in `datapath/reading` | Their uploads now count as writes under way, since a gateway with fewer than eight lets one more in. Their demands are the same | a tester who wrote none of it: as strict |

## Writes wait in agents

| test | change | checked |
| --- | --- | --- |
| the tests of `datapath/reading/shed_test.go` | Their crowd is now let in through `Sheds`, which counts it, where they raised `Shared.Writes`. [The rule for a few transfers](writes-wait-in-agents.md#a-crowd) now holds for reads too. Their demands are the same | a tester who wrote none of it: as strict |

## The recorder's judge, and a new upload

| test | change | checked |
| --- | --- | --- |
| P28 in `judge.py` | It reported two Creates that succeeded 0.04 and 0.24 s into an outage of the bucket. [The manual allows that](../docs/limits.md#a-new-upload-on-s3), and the checker has had the same exception since. It is for an own bucket, and for the first second only | a developer who wrote none of it: the checker's exception, and no wider |

## The recorder's judge, a copy's source and an early part

Each change was tried on a real record with planted requests, under the old judge and the new one.

| test | change | checked |
| --- | --- | --- |
| P29, P30 and P55 in `judge.py` | A copy in parts first sends a HEAD to its source, which the judge took for a request to the target's bucket. So it reported a linked source's 503 in an outage. It now goes by the source's bucket. It also reports two things that it missed: an own source's HEAD that fails under a linked target, and a linked source's HEAD that succeeds without its bucket | a developer who wrote none of it: stricter |
| P87 in `judge.py` | An early answer has the id of a try that can fail afterwards, and that try's line then truly says 503. The judge wanted 200. For an early answer alone it now accepts 503, but if the upload was completed, only beside a line of 200 whose `answered_as` is that id | a developer who wrote none of it. The first form took any later part of that key and length, which was weaker. This is the form that the check asked for |

## Tests that moved to the fake clock

| test | change | checked |
| --- | --- | --- |
| 38 tests of `s3api`, three of `awsconfig` and two of `fakes3` | Each body is wrapped in `synctest.Test`, and its rig connects in memory (`test/memnet`). No assertion, limit, sleep or workload changed, as `git show -w` shows. They no longer pass through the kernel's sockets, which the packages' other tests do | a tester who wrote none of it: as strict. None of them resets a connection, which one in memory cannot do |
| `TestAGatewayWhoseNameLiesUnderItsDomainIssuesKeys` | It runs on the real clock, so it now has a socket where it had a connection in memory. It demands the same | a tester who wrote none of it: as strict |
| `TestAMemberWritesNothingForAnotherStore`, `TestASlowCopyFetchesWhatIsNewInAFurtherRound`, `TestARebuildCancelsAPartThatLacksItsEncryption` | Each is wrapped in the same way, and the last reaches its mock server in memory | a tester who wrote none of it: as strict |
| `upgrade.expectRefusal` | Its starting of old members and its wait for their words became `awaitWords`, which a new test shares. It demands the same | a tester who wrote none of it: as strict |

## Two tests of slow buckets that were expected to fail

| test | change | checked |
| --- | --- | --- |
| `TestNoReadFailsHoweverSlowTheBucketIs` | It asked for 655 kB in 28 s of a bucket that sends 280, [which nothing can give](bugs/reads-beyond-a-very-slow-bucket.md). It is now `TestReadsThatTheBucketCannotServeInTimeGetSlowDownAndNoneHangs`, with the same load and the same demands of the readers' errors and waits | a tester who wrote none of it: each reader is held to the same, and the old test only recorded that one fails. **Promise 21 is narrower for it**, by the new limit |
| `TestTheRepeatOfAFullBatchSucceedsAtASlowBucket` | It must now pass, for every key and at two more delays, and it bounds the keys under way | a tester who wrote none of it: stricter |

## The recorder's judge, and an ETag that nobody wrote

| test | change | checked |
| --- | --- | --- |
| P60 in `judge.py` | A planted bug spoilt the bytes of a copy in parts, so the copy had an ETag that no client had written. A rename then named that ETag, and the judge crashed where it should have reported the bytes. That failed a run of `make planted`. It now reports such an ETag and goes on. Either way the record fails | a developer who wrote none of it: it only adds a report |

## A short read in the trial of open files

| test | change | checked |
| --- | --- | --- |
| `merge` in `files.py` | It took a short read for wrong bytes, and [failed for that](runs/promises-at-b37724ed.md#the-recorder). It now compares what it got, and reads on. A wrong byte or an early end still fails it, and so does any error but ESTALE on a changed file | a developer who wrote none of it: as strict, since a read that ends early with no error still differs from what was wanted |

## The set-up of the data path's rig

| test | change | checked |
| --- | --- | --- |
| `newRigOn` in `internal/datapath` | It restored a stripe that had missed its instances once, and [failed if the hub still remembered the silence](bugs/paused-gateway-calls-instances-silent.md). It now goes on for up to 30 s, as a real directory does. Any error but silence or a timeout still fails at once. No test's own steps or demands changed | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |

## A slow clock is believed only on proof

These tests demanded that a steady lag or a pace be believed, which [lost data](bugs/steady-lag-passes-for-a-slow-clock.md). A proxy sends the same bytes at the same times, so no store can pass them and keep promise 6.

| test | change | checked |
| --- | --- | --- |
| `TestASlowClockSucceedsOnNewConnectionsAtItsFourthAttempt`, `TestAClientWhoseClockIsBehindSucceedsAtItsNextAttempt`, and the tests of `clientconn.Lag` and `Refusals` | `TestNoLagPaceOrTTLMakesALateCallPassForASlowClock` sends their requests, 25 times, and demands a refusal of each. `TestASlowClockSucceedsAtTheAttemptThatEchoesItsRefusal` demands success at the second attempt, and `TestAnEchoThatIsHeldUpUndoesNoLaterCall` bounds that proof | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |
| `TestAnAgentKeepsWhatGatewaysLearnOfAClientsClock` | `TestThroughAnAgentOnlyAnEchoOfARefusalProvesASlowClock` has the same two gateways and clock. It demands a refusal without the echo, and success with it at the first try | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |
| `TestAClockThatIsUnderTwoSecondsBehindProvesItself`, which was expected to fail | `TestAClockThatIsAFewSecondsBehindSucceedsWithinFourAttemptsAndNoProof`. The occasional 503 is now part of a limit | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |
| `TestACompleteIsNoOlderThanThePartsThatItNames` | It demanded that a Complete which is dated a minute before another write succeed, and that [undid a later call](bugs/late-complete-of-a-slow-clock.md). `TestACompleteByASlowClockUndoesNoLaterCallOfThatClock` demands a refusal, and still a success for htslib, for which the rule was made | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |
| the agent's tests that lose or hold a write's answer | They knew such an answer by `Mayfly-Lag`. The rig now knows it by its request. Nothing else changed | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |
| the testers' promise "a slow clock costs one 503 a connection, and its fourth attempt gets through" | It becomes: "a slow clock gets through at an attempt that echoes the refusal for the latest write of its one contested key, and otherwise once its date has passed the other write's". `TestASlowClockSucceedsOnNewConnectionsOnceItHasReachedTheOtherWrite` is unchanged, and holds the last part | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |
| the testers' case `slow_clock_retries_on_new_connections`, whose four attempts are a minute behind and echo nothing | It must now be refused four times. `TestClients/slow-clocks` takes its place on real programs, directly and through agents: boto3 with a clock five minutes behind must succeed within two attempts | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |

## A rename from `/KEY`

| test | change | checked |
| --- | --- | --- |
| `TestARenameMovesAllOfAnObjectAndNoBytes` | One of its five renames came from `/c` and demanded that `c` move, which [is the bug](bugs/rename-drops-a-leading-slash.md). It now comes from `c`. `TestARenameMovesNoOtherKeyThanItNames` demands the refusal | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |

## A Create that waits for its entry again

[The promised Create is gone](bugs/answered-upload-is-lost.md), and with it what its tests excused or described.

| test | change | checked |
| --- | --- | --- |
| the checker's `RuleNoBucket` and `RuleLinearizable`, and P28 of the recorder | Their exceptions for a Create are deleted, with `TestWhatANewUploadIsExcused`. They are as they were before ad4a4a73 | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |
| `TestAPromisedUploadOutlivesItsNodes` | It is `TestAnAnsweredUploadOutlivesItsNodes`. The bucket refuses entries from the answer on, and the same nodes are lost at once. The upload must now be listed and recorded after every kind of loss, where two kinds were excused | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |
| `TestPlantedCreateBugsAreCaught`, and the model of a promised Create | Deleted. Three of the six bugs, and the model, were of code that is gone. What still reads old promises has `TestANewLeaderLogsThePromisesOfTheLastRelease` and `TestAnUploadThatOnlyAnIdOfTheLastReleaseHasIsOpen` | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |
| the two tests of an outage's first second in `internal/store` | They are `TestACreateIsRefusedFromAnOutagesFirstMoment`, with the same three outages and no second of grace | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |
| `TestEachWriteWaitsForSoManyTripsToTheBucket` | A Create takes as many trips as a delete, and a part again follows it without a rest | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |
| four more tests of `store/create_test.go` | Deleted: the merged listing, attributes that fit an id, a part beside its Create's entry, and the hour of probes. That an idle store writes nothing is now demanded a minute after a Create. The two tests of ids use one that 62376a93 made | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |

## Lost early parts are reported until they are stored

| test | change | checked |
| --- | --- | --- |
| `TestTheFirstFailureGoesToTheNextCallAndEndsTheReleases`, `TestALostPartFailsTheNextRequestAndNoLaterPartIsEarly` | They demanded that one loss be reported once, which was [the bug](bugs/lost-early-parts-are-reported-once.md). Under new names they demand a refusal until each lost part is stored, and still that no later part is early. The lost part itself may now be sent again at once | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |

## Two dates that are no longer believed

| test | change | checked |
| --- | --- | --- |
| `TestATimeAfterAnObjectsDateIsBelievedOnlyIfItReplacedNothing` | It demanded 304 for the own date of a version that had replaced another, which [can hide a write](bugs/download-time-hides-a-write-of-its-second.md). It now demands 200 there. Its other answers are unchanged | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |
| The same for its copies; `TestAReplacementIsUnmodifiedOnlySinceItsOwnSecond`, now `TestAReplacementIsNeverKnownToBeUnmodified`; `demandJudged` in `internal/store`; `TestNoEarlierDateOfAKeyPassesForItsCurrentOne` | Each demanded that answer of `Condition.Judge`, and now demands the other for a version that is not `First`. The last also demands that a version with a second to itself passes `If-Unmodified-Since` at its own date, so a needless doubt still fails it | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |
| `demandJudged` in `internal/store` | It demanded that a rebuilt catalog believe a time before its rebuild, and failed once [that was doubted](bugs/lost-versions-date-passes-after-a-restore.md). A rebuild cannot tell that nothing was lost. It now demands that the rebuilt catalog tells its time, and the same answers as before from the record alone. `TestATimeBeforeARebuildMayBeTheDateOfAVersionThatWasLost` demands the doubt | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |

## A large ticket

| test | change | checked |
| --- | --- | --- |
| `TestResumedReadsHoldNoneOfTheBudgetForDocuments` | It padded a ticket with line breaks, which a sealed record may no longer have, so its first read was refused. It now seals a ticket of that size, to within 100 bytes. Its 65 reads and its limit are unchanged | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |

## The mount's spy loses interim answers too

| test | change | checked |
| --- | --- | --- |
| `lostAnswers` and `closeFails` in `test/mount` | Their spy lost an answer by handing it to a recorder, which takes [the agent's new interim answer](bugs/mount-repeats-a-change.md) for the final one, and then breaks the connection. It now discards both. The faults and the demands are the same | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |
| the planted bug "a mount that overwrites another's change" | It removes the same condition, which now names the version's id, and also the header that keeps properties, which names it too. For that second edit it has a test of its own, with the same trial and demand | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |

## An export's own objects, and the test of a sidecar

| test | change | checked |
| --- | --- | --- |
| `expectHas` in `internal/export` | It demanded that other bytes under an export's metadata be replaced without an error, [which was the bug](bugs/export-replaces-anothers-object.md). It now demands a refusal, and the old answer with `Overwrite` | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |
| `TestAnObjectThatNoExportHasWrittenIsReplacedOnlyOnRequest` | Its mock gave every request the object's head. It now answers 404 for the origin that an export looks for beside an object. It demands the same | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |
| `TestAMemberExitsIfItsBucketIsOnVersitygwWithASidecar` | It stays on versitygw 1.8, while the other tests [moved to 1.12](bugs/guides-server-never-syncs.md), on which it fails. It demands the same | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |

## A linked copy onto itself that loses a race

| test | change | checked |
| --- | --- | --- |
| `TestCopyingALinkedObjectOntoItselfUndoesNoWrite` | It demanded 412 of a copy without a condition, which [is the bug](bugs/unconditional-copy-fails-beside-a-writer.md). It now demands that the copy succeeds with the other writer's bytes, and still that the key holds those | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |

## The algorithm of an upload that a gateway has begun

| test | change | checked |
| --- | --- | --- |
| `TestPublishingToALinkAsksItNothingInVain` | It demanded exactly one listing for three parts, and failed when the gateway that begins an upload [needed none](bugs/linked-bucket-refuses-what-the-gateway-sends.md). Its upload is now begun at the bucket, so that it demands the same of any other gateway | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |

## Turns in the leader's queue

| test | change | checked |
| --- | --- | --- |
| `TestBatchesYieldToSingleWritesButNotForEver` | Its last step demanded that a batch which has waited for 3 s take the whole entry, and so that a single write wait behind all of its backlog, which [is the bug](bugs/one-user-fills-the-leaders-queue.md). It now demands the single write and 999 of the batch | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |

## The pause of a backup's rules, and the export of a missing key

| test | change | checked |
| --- | --- | --- |
| `TestOnlyTheFirstOpeningOfABackupPauses` | The function that it called is now a step of the rebuild. `TestOnlyTheFirstOpeningOfABackupPausesEvenIfItsManifestComesLate` has its three buckets, through a real rebuild, and adds a late manifest | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |
| `TestANewKeyWhoseBytesAreLostIsNamedBeforeAndAfterARebuild` | It demanded that the export after the rebuild succeed, which [is the bug](bugs/late-members-claim-is-ignored.md). It now demands the same failure as before the rebuild | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |
| the testers' cases of a catalog that was replaced while it ran | One whose old members answer is now refused at the takeover, and then shows nothing more. `TestACatalogThatMissedItsReplacementExits`, and the upgrade tests that stop the old members by a signal, keep an old catalog that cannot be asked. None of them changed | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |

## A mount's locks go by name

| test | change | checked |
| --- | --- | --- |
| `locksOutlastOthersUse` in `test/mount` | It demands the same refusal and the same ESTALE. It now also has a holder that has written, other bytes, `fcntl` locks, and a later descriptor whose append must be stored | a tester who wrote none of it: [see below](#the-checks-of-the-changes-since-62376a93) |

## The id in the repeat of a linked rename

| test | change | checked |
| --- | --- | --- |
| `TestARepeatedLinkedRenameFinishesItsWorkAndUndoesNothing` | It demanded the target's id from a repeat, which cannot know that the target is still its own copy. It now demands that no id is told | a tester of the mount, who wrote none of it: as exact as before |

## Two linked uploads of one second

| test | change | checked |
| --- | --- | --- |
| `TestALinkedDownloadJoinsNoTwoUploadsOfOneSecond` | It was expected to fail. Its bucket answered a listing of uploads with the object's bytes, and now lists the second upload until the download breaks. Its demand is the same | a tester who wrote none of it, by reading: as strict for an old object. Like the old test, it also passes if the download fails at once |

## The checks of the changes since 62376a93

Six testers, who wrote none of these changes, each checked some of them, mostly by reading. A later row can answer an earlier one's doubt. Names such as G2 are those of the testers' list of bugs.
Two checks stand against their change: the promise to slow clocks is weaker than it was, and [versitygw 1.12 with a sidecar](bugs/later-sidecar-is-not-refused.md) was not refused. The second has since been fixed.

| section | test | verdict |
| --- | --- | --- |
| A rename from `/KEY` | `TestARenameMovesAllOfAnObjectAndNoBytes` | Confirmed: the old step demanded that `/c` move `c`, which is bug M4 itself; the chain of five renames and all its other demands are unchanged, and `TestARenameMovesNoOtherKeyThanItNames` adds the refusal, that nothing moved, and both ways to spell a key's own slash, so it is as strict. |
| The mount's spy loses interim answers too | `lostAnswers` and `closeFails` in `test/mount` | Confirmed: the old recorder took the agent's 102 for the final answer, so it no longer made the fault that it meant (a change that lands, and whose answer is lost); the new writer passes the request on, discards every answer and gives the same 503 or 400, and the bodies of both tests are unchanged, so they are as strict. |
| The mount's spy loses interim answers too | the planted bug "a mount that overwrites another's change", as of 653b4e70 | Confirmed by reading, not run: the old text `return &w.Over.ETag, nil` is gone, so it could plant nothing, and since the Keep header names the version too, both must go to plant the same bug (7b2d7ba6's form, with only the first, was too weak); `TestTheRecorderCatchesAMountThatOverwritesAnothersChange` does that with the same script, workload and rules P230 and P231. |
| (not in the journal; dd992907) | `TestARepeatedLinkedRenameFinishesItsWorkAndUndoesNothing` | Confirmed, but the journal should name it: it demanded the target's id from a repeat that cannot know that the target is still its own copy, and now demands just as exactly that no id is told. |
| A Create that waits for its entry again | the checker's `RuleNoBucket` and `RuleLinearizable`, P28 of the recorder, `TestWhatANewUploadIsExcused` | Confirmed, stricter: the diff only removes three exceptions, which excused what the brief's fifth promise forbids, and the deleted test tested the borders of those exceptions. |
| same | `TestAPromisedUploadOutlivesItsNodes` | Confirmed, stricter: the old one demanded an answer before the entry, which was G7, and the new one has the same five losses, five first requests and seeds, with neither the two excuses nor the pause of 50 ms. |
| same | `TestPlantedCreateBugsAreCaught`, and the model of a promised Create | Confirmed, but the journal's "code that is gone" is true of only three of the six bugs: I planted the other three with an overlay, and the two new tests catch "leave an earlier leader's promises" and "revive no upload", while removing either check of `IsPending` (an ended upload) passes, by my reading because the log itself refuses the repeated command. |
| same | the two tests of an outage's first second | Confirmed, stricter: the same three outages and three Creates must now be refused from the first moment, and the idle case has no meaning without probes. |
| same | `TestEachWriteWaitsForSoManyTripsToTheBucket` | Confirmed: no trips for a Create was the bug itself, the new count (1, or 2 off S3) is demanded as exactly, and the part has lost its rest. |
| same | four more tests of `store/create_test.go` | Confirmed: the four described the promise itself, paging with a delimiter stays in `TestUploadsListByKeyThenAge`, the idle store must be silent after a minute and not an hour, and the tests of ids have two more cases. The merged listing still had one use, on the way back to 62376a93: see the find "going back hides uploads". |
| The set-up of the data path's rig | `newRigOn` | Confirmed: one restore was an accident of the set-up, and the stripe must still be whole before any test's steps; the row should say that `context.DeadlineExceeded` is repeated too, beside `ErrSilent`. |
| A slow clock is believed only on proof | `TestASlowClockSucceedsOnNewConnectionsAtItsFourthAttempt`, `TestAClientWhoseClockIsBehindSucceedsAtItsNextAttempt`, the tests of `Lag` and `Refusals` | Old ones wrong, since they demanded belief in bytes that a proxy also sends (G2), but the replacements have two gaps: they pause 2 s before each attempt, so the old pace of four is not replayed (the testers' case does that, and holds), and `TestAnEchoThatIsHeldUpUndoesNoLaterCall` tries only requests of one key, and misses the find "held echo of a copy". |
| same | `TestAnAgentKeepsWhatGatewaysLearnOfAClientsClock` | Old one wrong (a second late write passed for the first one's lag) and the new one stricter, but it demands that an echo heard for one key pass for another, which no SDK does and which is that find's cause, so it should echo the refusal of `/bkt/k` itself. |
| same | `TestAClockThatIsUnderTwoSecondsBehindProvesItself` | Confirmed: the old one only recorded that a deleted rule failed, and the new one must pass for 12 lags; it allows four attempts, where bugs/slightly-slow-clock-is-refused.md says "the next attempt". |
| same | `TestACompleteIsNoOlderThanThePartsThatItNames` | Confirmed: the old demand is byte for byte a held Complete whose part came again, and the new one demands the refusal and htslib's success, though it no longer has the old order (the part after the other write), which is worth adding with a 503. |
| same | the agent's tests that lose or hold a write's answer | Confirmed, as strict: the header that they looked for is gone, the rig picks the same answers by `AskHeader` in the request, and no demand changed. |
| same | the testers' promise of the fourth attempt | Old one wrong, as G2 rules, but its replacement is untrue as worded: botocore does not get through at its second attempt beside a steady writer or without a read timeout (the find "slow clock never catches up" and its twin). |
| same | the testers' case `slow_clock_retries_on_new_connections` | Confirmed as wrong, since its four attempts are a held call's; `TestClients/slow-clocks` is stricter for boto3, nothing can replace it for clients that echo nothing, and the testers' script still has the old demand. |
| Lost early parts are reported until they are stored | `TestTheFirstFailureGoesToTheNextCallAndEndsTheReleases`, `TestALostPartFailsTheNextRequestAndNoLaterPartIsEarly` | Confirmed, stricter: the old ones demanded G9 itself, and the new ones keep "no later part is early" and add a stranger, a failed repair, ListParts and two losses. |
| Two dates that are no longer believed | `TestATimeAfterAnObjectsDateIsBelievedOnlyIfItReplacedNothing` | Confirmed, as strict: only the 304 of M10 became 200, but the test still demands 412 of a copy with that same date, which is the same bug (the find "copy misses a write of its second"). |
| same | `demandJudged` | Confirmed: belief after any rebuild was M6, the record is held to the same answers, and the time of the rebuild and the doubt are each newly demanded. |
| A large ticket | `TestResumedReadsHoldNoneOfTheBudgetForDocuments` | Confirmed, as strict: its padding is now rightly refused, the sealed ticket is checked to be within 100 bytes of the largest, and the reads and limit are the same. |
| An export's own objects, and the test of a sidecar | `expectHas` | Confirmed, stricter: it demanded G11's silent replacement, and now demands `errOccupied` and also the old answers under `Overwrite`. |
| same | `TestAnObjectThatNoExportHasWrittenIsReplacedOnlyOnRequest` | Confirmed, as strict: the mock answered a request for another key with the object's head, and its four cases and demands are unchanged. |
| same | `TestAMemberExitsIfItsBucketIsOnVersitygwWithASidecar` | As strict for 1.8, the server that it always had, but the old test was not wrong: the guide's 1.12 with `--sidecar` is no longer refused, promise 27 was narrowed to match, and that this is safe was only read, so it needs a test with kills or a place among the known issues. |
| A linked copy onto itself that loses a race | `TestCopyingALinkedObjectOntoItselfUndoesNoWrite` | Confirmed, as strict: 412 for a copy without a condition was V6, and the new test demands the other writer's ETag in the answer and still its bytes in the key. |
| The algorithm of an upload that a gateway has begun | `TestPublishingToALinkAsksItNothingInVain` | Confirmed: to demand a listing that is not needed had no meaning, and the same count holds for any other gateway, though this test no longer bounds the listings of the gateway that began the upload. |
| Turns in the leader's queue | `TestBatchesYieldToSingleWritesButNotForEver` | Confirmed, as strict: to demand that a single write wait behind an overdue batch's whole backlog was O3 itself, and the new step still demands an exact, full entry, with 999 for the batch where a yielding one would get none. |
| The pause of a backup's rules, and the export of a missing key | `TestOnlyTheFirstOpeningOfABackupPauses` | Confirmed, stricter: its function is gone, and the new test has the same three buckets (empty, a checkpoint alone, a checkpoint with a start) through a real rebuild, and also demands exactly one pause after two rebuilds and after a late manifest. |
| same | `TestANewKeyWhoseBytesAreLostIsNamedBeforeAndAfterARebuild` | Confirmed, stricter: an export that succeeds without a key that may have been acknowledged was M9, only that one line went, and both exports must still name the key. |
| same | the testers' cases of a catalog that was replaced while it ran | Confirmed as to the tests, which did not change, and a refusal is the stronger outcome; but the bug's report asked for a variant of A20 whose old members are unreachable, and between two catalogs of this release that now exists only in process (`TestACatalogThatMissedItsReplacementExits`), since the upgrade tests' old catalog is an earlier release. |
| Two dates that are no longer believed | the same for its copies, `TestAReplacementIsNeverKnownToBeUnmodified`, `demandJudged`, `TestNoEarlierDateOfAKeyPassesForItsCurrentOne` (d7107383) | Confirmed, as strict: "not modified" for a replacement's own second could hide a write, each test demands the opposite answer exactly and only for a version that is not `First`, and the last adds the demand of `If-Unmodified-Since`. |
| (not in the journal; 96175479) | the planted bug "settle a part that is not in the bucket" | Confirmed by reading: the line moved to `finder.go`, and the new edit likewise makes `isWhole` always true. |
| Two dates that are no longer believed | `TestATimeAfterAnObjectsDateIsBelievedOnlyIfItReplacedNothing`, its copies | Confirmed, as strict: 412 "not modified" at a replacement's own date was M10 for copies, and only that one of its answers has changed, to an exact 200. |
| same | `TestAReplacementIsUnmodifiedOnlySinceItsOwnSecond`, now `TestAReplacementIsNeverKnownToBeUnmodified` | Confirmed, as strict: the old demand hid a write of the download's second, and the new one demands an exact answer for the same three times. |
| same | `demandJudged` in `internal/store` (d7107383) | Confirmed, as strict: only If-Modified-Since at the own second of a version that is not `First` changes, and it is still compared exactly. |
| same | `TestNoEarlierDateOfAKeyPassesForItsCurrentOne` | Confirmed: its old step demanded the same wrong 304, and a needless doubt still fails the new `If-Unmodified-Since` step; it takes `First` from the version under test, so it would not notice a first version that lost that mark (the s3api test above does). |
| docs/limits.md, linked buckets | the argument that M14 has no possible fix | **Not confirmed**: the two versions have the same marks, but it is untrue that "only reading all their bytes could tell them apart" leaves no fix, because a twin must be an upload that is still *open* and was initiated in that second, which ListMultipartUploads shows. |
| A mount's locks go by name | `locksOutlastOthersUse` | Confirmed together with `equalBytes`: the old test was not wrong and the new one is stricter about locks, but its ESTALE now follows a real append, so the ESTALE after equal bytes alone rests on `equalBytes` and the contest. |
| The id in the repeat of a linked rename | `TestARepeatedLinkedRenameFinishesItsWorkAndUndoesNothing` | Confirmed: the old demand was wrong, since a later writer can carry the token over to other bytes, and the new one demands as exactly that no id is told. |
| The set-up of the data path's rig (row reworded) | `newRigOn` | Confirmed: the row now names both errors that the code repeats, and any other still fails at once. |
| A slow clock is believed only on proof (row reworded) | the testers' promise of the fourth attempt | Confirmed as true, but not as strict: the old promise was wrong (G2), and the new one gives up calls with two contested keys, which 62376a93 and 633b3136 served (the find "slow clock two keys"). |
| (no row; ea80902b) | `TestNoLagPaceOrTTLMakesALateCallPassForASlowClock` | Confirmed: it drops the 2 s pause, so it replays the old pace as an earlier check asked, and all 25 attempts must still be refused. |
| (no row; ea80902b) | `TestThroughAnAgentOnlyAnEchoOfARefusalProvesASlowClock` | Confirmed, and needs a row: the old one demanded that an echo of ANOTHER key's refusal pass, which is not promised, and the new one demands the same 503, 503 and 204 with the key's own refusal. |
| (no row; 3872adf7) | `TestAHeavyCommandIsChargedForWhatItCosts` | Confirmed, and needs a row: its 63 pinned a limit that refused bursts which had worked before, and it demands the new 250 as exactly, with the same demands for the entry and the other user. |
| (no row; 08fcd0b4) | `TestAnOriginWithoutSizesStillTellsAnExportsObjectFromAnEdit` | Confirmed: only the way in which it spells 62376a93's origin changed, and its demands did not. |
| (no row; 06032911) | `keepsProperties` | Confirmed: it is stricter, since the metadata that must last now has names that look like a digest's. |

## Ages have a field of their own, and three expected failures that needed another step

**State:** confirmed by a tester who did not make the changes, as was the move of the planted bug "a revoked key that goes on working". That check asked for a test with real members, which is now `test/site_test.go`.

- `TestAnAgeCountsFromTheGatewaysTimeIfTheBucketsIsFarBehind` and `TestAnUploadIsAbortedOnlyOnceItIsOldByBothClocksOfItsGateway` read the age from `AgesFrom`, since [it has moved](bugs/small-lag-shortens-ages.md) out of `Completed` and the upload's id. Their demands are the same.
- The pinned commands have `SetBucketIf` as their last, in place of `agedCopy`, which no release has sent. The bytes of all others are the same.
- The tests of forgotten dates call `DatesSince` with the gap added to the date, in place of `SignedLater`.
- `TestACopyOfAStoreThatOnlyAnEarlierReleaseHasOpenedPauses` also makes the call that members without notes make, and `TestAGatewayThatStartsDuringALeapDatesNoWriteAhead` has a member that saw the leap begin. Without those, each demanded what nothing in the bucket can tell.
- `TestNoOwnerOfARebuiltCatalogTakesAnEvictedStripeFromAStray` gives the new pool the one mark that the bucket now keeps, and a test in `directory` shows that it gets there. `TestAUserWhoIsPutBackRevivesNoExpiringKey` starts its gateways with the note of removals, as a real one starts.
