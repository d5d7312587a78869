Record

# Each promise beside its tests, at 72d26606

The manual once had a row for every promise, with its mechanism and the names of its tests. At 10,000 words it was a sixth of the manual, repeated [the numbered list](promise-list.md),
and went stale whenever a test was renamed. [The page](../../docs/design/promises.md) now has what users rely on. This is the whole table as it last stood.

## The five

They hold while any node crashes, pauses, is cut off, or returns with an old or empty disk.

| promise | mechanism | test |
| --- | --- | --- |
| 1. A write is acknowledged only once it is durable in the bucket, and survives the loss of every instance at once | Segments durable, then the log entry, then the catalog, then the answer. A part sends its segments and its entry together, and is answered after both | Every run ends by killing the cluster while writes queue for a slow bucket, wiping the catalog, and reading every key back (`RuleDurable`, `RuleLinearizable`), then `fsck`. Episodes `instances-kill`, `blackout` |
| 2. Reads are linearizable per key, and never mix versions | One linearizable catalog read names a version; every attempt at an upload has fresh ids; every cell has its writer's checksum | Porcupine over GET, ranges, HEAD, LIST, PUT, multipart, copies, conditions and DELETE (`RuleLinearizable`). Every byte, length, range and ETag is checked (`RuleRightBytes`) |
| 3. An acknowledged delete never reappears | A delete is a log entry like any other; an append of unknown fate is looked up, never repeated | `RuleLinearizable`, up to the reading after the rebuild. Episodes `backing-lost_replies`, `amnesia`, `catalog-rollback` |
| 4. Losing instances may slow a read, never fail it | Any k columns give a piece; what is lost or late comes from the bucket, which is sent no more than it can take | `RuleReadsSucceed`, in episodes `instances-*`, `scheduler-*`, `drizzle`, and `--storm`; `backing`: `NoReadFailsAtTheRateLimit`; `datapath`: `ASlowBucketFailsNoReadAndLeavesMemoryForOthers` |
| 5. With the object store unreachable, writes are refused | Nothing takes effect before its log entry is in the bucket | `RuleNoBucket`, in episodes `backing-kill`, `-pause`, `-cut` |

## What holds, and how soon

The rows are those of [the lab's table](../../docs/testing/lab.md#what-holds-and-how-soon), for up to 100,000 objects. Each request is held
against the weakest row that applied at any time while it ran.

| under | promise | mechanism | test |
| --- | --- | --- | --- |
| instance or scheduler faults | every read and write succeeds, also in mid-stream | Memory is best effort for a write, and raced with the bucket for a read | `RuleReadsSucceed`, `RuleWritesSucceed` |
| | hot data is back in memory within 20 s of being read again | A stripe that was missed is put back | `RuleMemoryServes`: episode `rewarm` kills every instance, then cuts off the bucket 23 s later |
| one gateway's fault | the others succeed, after a stall of at most 3 s | No gateway appends to the log, and any may take a shard; meanwhile readers use the bucket | `RuleStall`, and the two above; episodes `gateway-*` |
| | also if it is cut off from the other gateways alone | Commits go to [the catalog's leader](../appender.md), and never through another gateway | The same rules; `mayfly check --rivals`, on each gateway in turn |
| | the victim may fail, but never lies | No clock decides an answer: compare-and-swap does | `RuleLinearizable`, `RuleRightBytes`; `long-gateway-pause`, `long-gateway-cut` |
| one gateway's fault, seen through [an agent](../../docs/guide/agent.md) | every read succeeds, also in mid-stream, after a stall of at most 3 s | A ticket names the bytes, and any gateway resumes them; leases keep them from the collector | `RuleReadsSucceed`, `RuleStall`, with `mayfly check --up=--agents=3`; `agent`: `AReadOutlivesItsGatewayAndItsKey`; `test`: `ADownloadThroughAnAgentOutlivesItsGatewayAndTheCollector` |
| | a write succeeds and takes effect once, [if it can be repeated](../../docs/guide/agent.md#what-a-client-sees-when-something-fails) | The log recalls its first try by its id | `RuleWritesSucceed`, which excuses a 503 only if the write cannot be repeated and names the victim, in the first 3 s of the fault and until the victim serves; `RuleAgentGivesUp`, which allows it 4 s from the call or the fault, whichever is later; `agent`: `ARepeatDoesNotReviveAKeyThatWasDeletedAfterTheFirstTry`; `simulation`: `RepeatedSeeds` |
| | a write that an agent answered with an error never undoes a later, acknowledged call | The gateway asks the agent before each commit, and [the log refuses what was overtaken](../abandoned-writes.md) | `RuleNotUndone`, with `--retries` and `--quitters`; `agent`: `AWriteThatTheAgentGaveUpCannotReviveADeletedKey`; `store`: `AnAbandonedWriteUndoesNoLaterOne`, for every kind of write, and `ALaterWriteIsNotLostToAnAbandonedOneJustAheadOfIt`; `commitlog`: `NoReplayAppliesAWriteThatWasOvertaken` |
| one zone of three killed or cut off | in the others, as under one gateway's fault; the zone that is cut off never answers stale | Each zone has its own gateways and instances, and every answer needs the catalog's majority | episodes `zone-*`; `TestZonesAreCountedCutAndKilled` |
| one gateway cut off from the bucket alone, or refused by it | requests succeed on the others, and reads through agents, after a stall of at most 3 s; agents' writes go to the others within 10 s; `status` and the log say so | It [becomes unready](../gateway-without-bucket.md) if another gateway has the bucket | The same rules, in episode `long-gateway-cut_bucket`; `test`: `AGatewayWithoutTheBucketStandsAsideUnlessNoneHasIt`. For a refusal, episode `refused-gateway`, and `gateway`: `TheBucketIsLostIfItFailsOrRefusesButNotIfItIsBusy` |
| an agent's fault | other clients notice nothing, and its own are never told a lie | A gateway judges every request, and names its bytes | Episodes `agent-kill` and `agent-pause`; `agent`: `TheTableLendsNoRightsAndHidesNoWrite` |
| another machine's agent dies, stalls or sends wrong bytes | reads are unaffected, but for a stall of 100 ms at most | Each frame is checked against the home's hash, and the home sends the rest | `agent`: `AnotherAgentThatFailsGivesNobodyAWrongByte`; `relay`: `AnAgentThatStallsItsOwnReadHoldsUpNoOther` |
| up to 1,000 slow, stalled or vanishing clients on a gateway, under any key | other clients' requests succeed, after a stall of at most 3 s; the gateway stays within its memory limit | A slow client's bytes [wait on a scratch disk](../slow-clients.md) | `RuleSlowClients`, `RuleReadsSucceed`, `RuleWritesSucceed`, `RuleMemoryLimit`; `mayfly check --slow-clients` |
| | a reader does not fail for being slow, nor an upload that goes on within 30 s; one that vanishes changes nothing | The same | The same, and `RuleRightBytes`: a tenth of the crowd's GETs and PUTs finish, and the other PUTs name a key that is read all the time |
| one member's fault | requests succeed, after a stall of at most 3 s | A majority remains | `RuleStall`; episodes `member-*`, mostly on the leader, and `blink` |
| | also if it is the leader, and loses only the other members, the gateways or the bucket | A new leader takes up its entries; any member passes commits on; a leader without the bucket hands over | The same rules; `mayfly check --rivals` |
| | it votes only once it has caught up | A member never votes on a disk that nothing vouches for | `RuleLinearizable`; `amnesia`: leader down, one member lagging, the third rolled back |
| one slow gateway or member | after 10 s nobody behind an agent waits for it, and `status` names it | [It compares itself with its peers](../slow-nodes.md), and gives up its work | `RulePassedBy`; `*-slow`; `TestASlowGatewayAndASlowLeaderArePassedByAndComeBack` |
| a gateway's cores or link stay full | users share them by weight. Whoever asks for more than its share gets 503 SlowDown at once for new transfers of 256 KiB or more | [Fair queues](../fair-shares.md), and [shedding](../overload.md) after 3 s of long waits | `TestAFullLinkIsSharedByWeightAndOnlyTheFloodIsShed`, `TestAFullGatewayRefusesNewTransfersFirstAndSmallRequestsNever` |
| no catalog majority | 503, never stale | Each read waits for a linearizable read of the head in etcd | `RuleNoMajority`, `RuleRefusal`; `majority-*`, `flicker`, `alone` |
| most or all catalog disks lost | it rebuilds itself; nothing is lost or revived | The catalog is a function of the log in the bucket | `RuleLinearizable`; `majority-wipe`, `catalog-wipe`, `catalog-rollback`, and the end of every run |
| a node with the wrong bucket or catalog | it changes nothing, and exits with a line that names both; the others go on | [A store id](../store-identity.md) in both | `mayfly check --slips`: `*-wrong-bucket`; `test`: `EveryNodeWithTheWrongBucketExitsAndChangesNothing`, `ARunningGatewayLeavesACatalogThatHasChangedItsBucket`, `NodesThatAreAllGivenAnotherNumberOfServersExit`, `ARepairLeavesABackupAlone` |
| a lost, damaged or unreadable object of the log | it costs nothing | [Each entry is stored twice](../../docs/design/format.md#the-copy-of-an-entry) before it is applied | `commitlog`: `LosingOrDamagingOneObjectOfAnEntryCostsNothingEvenWithoutAMark`, `NoCommitIsAnsweredBeforeItsCopyIsStored`, `OneObjectThatTheServerCannotReadCostsNothing`; `simulation`: `Seeds` |
| the bucket put back to an earlier state, or copied only in part | 503 while one member has noted a later entry, or one gateway has seen it, and if a copy or [a second sync](../bugs/unfinished-second-sync.md) in the order of the keys has begun and not ended | The members' notes; a rebuild says where it ended; two objects sort last, and a note of each mark first | `test`: `OneMembersNoteStopsARebuildFromABucketThatWasPutBack`, `MembersOpenNoNewStoreInABucketThatWasEmptied`, `ABucketThatWasPutBackOnPurposeIsServed`; `commitlog`: `AGatewayNeverServesAnEarlierStateThanItHasSeen`, `ACopyOfTheBucketThatHasNotEndedIsNotServed`, `ASecondSyncOfTheBucketThatHasNotEndedIsNotServed`, `TheUpkeepLeavesABucketAloneThatWasPutBackUnderIt` |
| an entry lost together with its copy | right or 503, never stale, but for [one case that cannot be known](../lost-history.md#telling-a-loss-from-the-end-of-the-log) | Marks show how far the log was applied | `RuleLinearizable`, with `--slips`: `lost-entry`, `lost-tail`; `commitlog`: `ARebuildRefusesToGoOnWithoutAnyOneEntry`, `ALossIsKnownWithoutMarksToo` |
| a lost object of a checkpoint | it costs nothing | Each is stored twice | `RuleRecovery`, with `--slips`: `lost-manifest`, `lost-part`; `commitlog`: `LosingAnyOneObjectOfTheFirstCheckpointCostsNothing` |
| bucket unreachable | what is in memory is read; the rest gets 503 | Reads need the bucket only for what memory lacks, and hold no memory while they wait for it | `RuleMemoryServes`, `RuleRefusal`; `datapath`: `InAnOutageColdReadsFailInTimeAndLeaveMemoryForOthers` |
| | writes and deletes get 503 within 10 s | Retries are bounded | `RuleQuickRefusal`; `backing-cut` |
| bucket too slow | reads succeed; writes slow down, then get 503 SlowDown | Admission control | `RuleReadsSucceed`, `RuleSlowDown`; `backlog`, `backing-throttle`; `admission`: `ManyGatewaysTurnASlowBucketIntoWholeObjects`, `ASwampedBucketCatchesUp`; `backing`: `SegmentsLeaveRoomForTheLogAtTheRateLimit` |
| | 70 % of its bandwidth becomes acknowledged writes | The same | `RuleGoodput`; `backlog` |
| | a gateway stays within its memory limit | Every buffer is bounded | `RuleMemoryLimit`, on peak resident size |
| any fault, once undone | every gateway serves within 20 s | Leases, rejoining and rebuilding need no operator | `RuleRecovery`; and from then on no failure is excused |
| anything | no request hangs for 30 s without progress | Everything is bounded | `RuleNoHang`; `long-*` |
| no traffic | no instance and no bill within 90 platform minutes | The window releases instances by no longer calling them | `mayfly check --idle`. Garbage must be gone by then too, or as long after the end of a killed agent's tickets |

Open bugs still break some rows. Reads can fail if [the bucket is very slow](../bugs/reads-beyond-a-very-slow-bucket.md), and wait or fail if [it stalls on dozens of objects](../bugs/many-stalled-reads-hold-up-others.md).
Without a scratch disk, [a write can wait](../bugs/write-amid-stalled-uploads-without-a-disk.md) behind stalled ones. [The README](../../docs/known-issues.md) lists all that are open.

Where the table leaves room, the checker reads it so:

- A stall is the client's whole wait for the next byte, the ordinary wait included.
- A rebuild of the catalog gets the same 20 s as any other outage.
- A bucket that fails, resets or loses some requests counts as one that is now and then unreachable.
- A faulty gateway or agent may fail only with 503 or a broken connection (`RuleExcuse`), and only until every gateway has served again.
- A member counts as lost until every member has answered a read again. A second member's fault before that counts as the loss of the majority.
- A gateway's or a member's fault holds requests to 3 s for 20 s after its undoing, too.
- A body that has begun may break off where a 503 would be allowed. The bytes sent until then must be right.
- A copy, an UploadPartCopy or a linked Complete that has taken 10 s may be answered 200, as on S3, and give its 503 in the body. The access log must have it as a 503.
- A linked change that ends with SlowDown is of unknown fate only if it took 20 s, beside a fault of the bucket or of its gateway. One that is refused sooner locks nothing.

### A write that its client gave up

Such a write never undoes a later, acknowledged call, unless nothing tells it from a new one. Any one of three things is enough, on a gateway and through an agent, over HTTP and HTTPS.

| what tells | it holds if | test |
| --- | --- | --- |
| The client's TCP is asked before each commit | the client has closed its socket, or cannot be reached. It does not matter whether its FIN arrives | `s3api`: `AWriteIsNotCommittedForAClientThatIsCutOff`; `agent`: `AnAgentDoesNotVouchForAClientThatIsCutOff` |
| The SDK's `amz-sdk-invocation-id` and `amz-sdk-request` | a later attempt at the same call has reached the log | `s3api`: `AnEarlierAttemptAtACallIsRefusedAfterALaterOne` |
| The date of the signature | the later call was signed with the same access key, 2 s or more later, and was in the log when the head of the late one was read | `s3api`: `AWriteIsRefusedAfterOneThatWasSignedClearlyLater`; `agent`: `AnAgentThatSignsAnewKeepsItsClientsDate` |

**What remains** is a write for which all three fail:

1. Something keeps its socket open and acknowledges for it: a proxy, a forked child, or a client that gave up without closing.
2. And no later attempt at its call reached the log: it was the last, its client numbers none, or the later ones failed before their commit.
3. And its date does not tell. It is presigned or anonymous. Or the later call had another signer, or was signed less than 2 s later. Or its head arrived before the later call's
   commit and only the rest was held up, as with any slow upload. Or its client's clock is fast enough to hide the delay. Or it is from htslib, whose dates say nothing, or from the Go SDK, for which the 2 s are 3.
   Or the earlier writes on its connection were answered, and were just as late for 2 s or more, or [for 22 s](../bugs/late-writes-share-a-connection.md) if one before them was on time, or [less late by 3 s or more](../bugs/late-write-on-a-prompt-connection.md).

That last exception is for a client whose clock is behind, and who shares an access key and objects with others. Unless it is htslib, it can get 503 in the first 2 s of writing on a connection. That answer takes 2 s, so the next attempt there succeeds.
One that opens a connection for each attempt, or shares one with a client that is on time, [is refused](../bugs/slow-clock-behind-a-proxy.md) until its clock has passed the other write's date.
The catalog remembers about the last 500,000 repeated calls, and as many pairs of a signer and a key, part or bucket.
`store`'s `LateWritesAgainstAModel` gives up every kind of write at random, and searches for a linearization.

## The rest

| promise | mechanism | test |
| --- | --- | --- |
| Any gateway serves any key; HEAD, LIST and "not found" are as fresh as GET | Gateways keep no durable state | `RuleLinearizable`, with clients on every gateway |
| Buckets, tags and ACLs are as fresh as objects, and keep to the table | They are changed by log entries too | The same rules, with `--settings` |
| DeleteObjects judges each key as a DELETE would | One command for each key | The same rules, with `--chores` |
| UploadPartCopy copies one version, whatever happens to its source. Listings of uploads and parts are as fresh as GET, and a closed upload never reappears | It reads as a GET does; uploads and parts are changed by log entries | The same rules, with `--chores`: each such upload is judged as a key of its own |
| An acknowledged part is durable, is listed, and is kept until it is replaced or its upload ends. An attempt whose checksum is wrong, or whose bytes did not all reach the bucket, is never listed or completed, and displaces nothing. A listing shows each part as it was at some moment of the request; parts sent at the same time need not be shown at the same moment | [Readers ignore intents](../../docs/design/format.md#intents) | `simulation`: `UploadSeeds` and `EveryStepOfAPart`, which end by losing every gateway and the catalog, and must catch eight planted bugs. From outside, the same rules with `--transfers`, and with `--parts` for parts that are sent at the same time |
| An expiry deletes only the version that its rule selected, and for good | It is a conditional delete | The same rules, with `--chores` |
| A failed write takes effect whole or not at all, and at most once, but perhaps late; a refused one never does | One log entry for each change | `RuleLinearizable`, `RuleRightBytes` |
| Without an agent, a write never undoes a later call once its gateway has answered it with an error, or once its client has given it up, [unless nothing tells it from a new one](#a-write-that-its-client-gave-up) | [Fences](../../internal/metadata/catalog/fence.go) | `RuleNotUndone`, with `--retries`; `network`: `AHangUpShowsBehindUnreadBytes` |
| Conditional writes are atomic across gateways | Conditions are judged in log order | `RuleLinearizable` |
| A duplicate, revived, corrupt or hostile instance never gets a wrong byte to a client | Id, generation and [a keyed tag](../../docs/guide/security.md#inside-the-cluster) must all match | `RuleRightBytes`; the run fails unless a zombie answered and corrupt bytes were sent. `datapath`: `AReaderIsNotGivenForgedBytes` |
| Garbage is never taken from under a running read, a copy or a paused writer. But a gateway that has been silent for 30 s may have its unfinished writes refused, and after six hours its reads may fail. It never lies | Reads pin their content; copies share it; collection is logged first | Slow readers hold 96 and 160 MiB across an overwrite or delete for 20 platform minutes; copies race deletes of their source; `fsck` |
| Garbage leaves the bucket by itself | The collector. A gateway condemns its own failed writes in the log, so that an outage does not set off [the sweep's brake](../../docs/guide/catalog.md#garbage-and-lifecycle-rules) | The run fails unless the bucket saw deletions; with `--idle`, unless `fsck` finds none left |
| No node crashes on account of another's fault | | `RuleNoCrash` |
| A wrong signature, checksum or length leaves the previous version | Hashes are checked before the commit | `TestABadUploadGetsS3sErrorAndLeavesThePreviousVersion` |
| No answer depends on a clock. A key's `Last-Modified` never goes back, and a 304 is as fresh as a GET. The exceptions are [HTTP's own second](../../docs/limits.md#a-date-has-whole-seconds) and [answers about time itself](#answers-that-need-a-clock) | The catalog [settles each date](../last-modified.md) in log order | `RuleDatesRise` in every run. With `--clocks`, gateways and members are up to 20 minutes apart, which excuses nothing, and a 304 counts as a read of the client's copy (`RuleLinearizable`) |
| The promises hold over days: a rule's day is neither cut short nor forgotten, and tombstones leave the catalog | Lifecycle rules and the horizon count platform days | `RuleDaysPass`, and all the other rules, with `--days` |
| Reads come from instances, and a gateway never holds an object whole | Streams in a bounded window | `TestMainJob` |
| No process outlives `mayfly up`; a restart serves the same objects | | `TestNoProcessOutlivesUpAndARestartServesTheSameObjects` |
| The lab's faults really bite | | `test/faults_test.go`; `RuleEvidence` |

## Linked buckets and expiring keys

These come from the guides to [linked buckets](../../docs/guide/linked-buckets.md) and [expiring keys](../../docs/guide/identities.md). The table above holds for both, except where a row here says otherwise.

| promise | test |
| --- | --- |
| A linked read is never stale, also when somebody writes or deletes directly | `RuleLinearizable`, with `--linked`: clients race for the same keys through gateways, through agents and on the bucket itself |
| It never mixes versions. If its object is replaced after the first byte it finishes the old one. Where [that cannot be](../../docs/limits.md#linked-buckets), it never looks whole | `RuleRightBytes`, also for large objects that are replaced by others of the same size. `RuleReadsSucceed` excuses a broken body only across a write of its key |
| What is written through Mayfly is a plain object, and is acknowledged only once the bucket has it | `RuleLinearizable`, `RuleRightBytes` and `RuleNoBucket`. Each run ends by reading every key from the bucket itself |
| Mayfly deletes nothing there unless asked, and leaves nothing of its own | The same last reading, while the collector runs 30 times faster; and a listing of the bucket's root |
| Without the bucket, a linked read gets 503 within 10 s, even if memory has the object | `RuleLinkedAsks`, and `TestLinkedBuckets` for a read that needs no HEAD. A linked read [needs a catalog majority](../bugs/linked-name-is-reused-beside-an-absent-gateway.md) too |
| A linked write that failed never undoes a later, acknowledged call. For that its key may get SlowDown for up to 60 s, and after a rebuild every key may | `RuleNotUndone`, with `--retries --linked`; `s3api`, in `linked_order_test.go`; `keylock`; `TestLinkedWritesThroughAFaultyNetwork` |
| A server other than S3 is never written to, and is read only under immutable prefixes | `s3api`, in `linked_server_test.go`; `TestAThirdPartyServerIsLinkedOnlyForReadingWhatNeverChanges` |
| Every gateway accepts an expiring key at once, whichever issued it | `RuleKeysAccepted`, with `--expiring-keys`: keys last 4 s, and each client uses the newest, wherever it came from |
| Issuing needs neither the catalog nor the bucket | `RuleReadsSucceed`, which excuses no gateway for AssumeRole unless it is itself the victim. Through an agent the call is held to the rules for a write |
| An expired key, a revoked key and a key outside its policy never succeed, also in a linked bucket or as the source of a copy | `RuleKeysRefused`. They are tried on keys that others read, so `RuleLinearizable` would see a refused write take effect |
| A key is revoked within seconds of its parent leaving the users file | `RuleKeysRefused`, which allows 10 s, or a minute on a gateway that has just had a fault |

The order of linked writes rests on [how S3 behaves](../../docs/limits.md#linked-buckets).

### Answers that need a clock

No order of writes rests on a clock in the store's own buckets. But whether a key, a signature or a ticket has expired, whether a lifecycle rule is due, and what date a version gets, are questions about time, and only a clock can answer them.
Dates are the bucket's, as on S3, and no gateway's clock cuts a rule's days short. A key expires by the clock of the gateway that judges it, so `--expiring-keys` cannot go with `--clocks`. In `skew-by-days` a key may be refused as expired.
A client's own clock can get its write [refused as late](#a-write-that-its-client-gave-up).

## From inside

What a client cannot see or cannot provoke, and what the other documents add. Test names leave out their `Test`.

| promise | mechanism | test |
| --- | --- | --- |
| A crash or a lost reply at any step of a write leaves it whole or absent | [Ordering rules](../../docs/design/format.md#ordering-rules) 1 to 6 | `commitlog/simulation`: `Seeds`, `EveryStepOfAWrite` |
| The log stays short, and a rebuild never serves half done | Checkpoints; rules 7 to 9 | `commitlog`: `CheckpointsBoundTheBucketAndRebuildTheCatalog`, `ARebuildResumesAfterAnyFailureAndAnswersNothingBefore` |
| The stored formats do not change unnoticed | A format byte | `catalog`: `TheStoredFormatIsUnchanged`; `stripe`: `TheFormatIsFixed` |
| No chunk of a superseded generation is taken, even with the right bytes | Every reply names its generation | `link`: `ASupersededCopyServesNothingEvenThoughItsBytesAreRight`, `AChunkIsRefusedIfItsGenerationIsSupersededOnTheWay` |
| A duplicate causes no exit, and all but never a false death | Another copy only says who it is; death takes 12 misses in a row for each such copy | `link`: `TheOriginalServesBesideDuplicatesThatNeverExit`; `test`: `DuplicatesCauseNoExitsAndNoFalseDeaths` |
| A slot returns to one copy, if its shard can spare it for 15 minutes | Its chunks move, and it gets no calls until both copies are reclaimed | `pool`: `SlotsWithDuplicatesRestAFewAtATimeUntilNoneIsLeft` |
| Memory serves again within 20 s of an instance's flows vanishing | The instance replaces a silent socket | `link`: `AVanishedSocketIsReplaced…`; `test`: `MemoryServesAgainWithin20SecondsOfItsFlowsVanishing` |
| A rate limit costs time, and no instance | A function's own limit is waited out; the account's counts against nobody | `test`: `AnObjectReadMoreOftenThanItsHoldersMayBeCalledStillComesFromMemory`; `pool`: `TheAccountsRateLimitCostsNoInstance` |
| The functions of a shard in use do not go inactive | Its owner calls the vacant slots in turn | `directory`: `EveryVacantSlotIsCalledWithinTwoWeeksEvenIfTheStoreIdlesAtNight` |
| Nobody waits for a platform that delays all invocations, unless the bucket fails too | [The hub compares invocations with calls](../slow-invocations.md) | `link`: `WhenThePlatformCountsAsSlow`; `datapath`: `NobodyWaitsForASlowPlatformUnlessTheBucketFails` |
| A slow or hung request to the bucket is sent again, within a budget | `backing.WithHedging` | `backing`: `HedgingCutsTheTailForFewRequests`, `ABucketThatTurnsSlowGetsFewHedges`, `HungUploadsEndSoonThoughNoOtherUploadFollows` |
| A stale owner changes nothing; generations never repeat | Claims by compare-and-swap | `ownership`: `OwnershipSurvivesAnyFaults`; `link`: `AStaleOwnerCanReadButChangeNothing` |
| A dead or draining gateway's shards pass on warm; draining fails no request | The new owner asks for inventories | `directory`: `ADeadGatewaysShardsPassOnWarm`; `test`: `DrainFailsNoRequestAndKeepsMemoryWarm` |
| A gateway that joins or drains keeps every stripe in memory; a stopping one lets running requests finish | Shards are offered, then released | `directory`: `JoiningAndDrainingKeepEveryStripeInMemory`; `s3api`: `ShutdownLetsARunningRequestFinish` |
| Memory alone outlives as many losses as there is parity: four, but two for tiny stripes and an upload's later parts | Columns on distinct instances | `datapath`: `MemoryAloneSurvivesParityManyFaults` |
| Losses are repaired without a reader or a write to the bucket, within a read budget | Recovery in the pool | `test`: `ALossIsRepairedWithoutAReaderOrAWriteToTheBucket`; `pool`: `AStormStaysInsideTheBudget`, `ShardsThatJoinAStormKeepEverySecondWithinTheBudget` |
| Hot data outlives idle reclaim; an empty pool grows back | Keep-warm calls; the window | `test`: `ThePoolOutlivesReclaimThenEmptiesAndGrowsBack` |
| Recovery leaves a peak's invocations to users | Restores beyond the bucket's budget stop at three quarters of a shard's share | `pool`: `RecoveryLeavesAPeaksInvocationsToUsers` |
| Parts of the earlier shape stay readable, and narrow ones outlive two losses | Each blob records its shape | `datapath`: `PartsOfBothShapesAreOneObject`; `pool`: `ALaterPartHasHalfTheParityAndGetsItBack` |
| A scan on another member is whole or fails, and no client waits for one | It is linearizable, at one revision | `test`: `ASweepSparesLiveDataWhileMembersStop`, `ListingBucketsDoesNotWaitForAPausedMember` |
| Stripe shape and pool size change no answer | | `datapath`: `ConfigurationDoesNotChangeAnswers` |
| Stalled readers and writers give up their memory, and lose no byte by it. Without a scratch disk readers still finish, and only the slow writer is refused | Spooling; fetching again | `datapath`: `StalledReadersHoldLittleMemoryAndThenGetTheirBytes`, `StalledWritersLetOthersPassAndThenStoreTheirBytes`, `WithNoDiskAStalledWriterIsRefusedSoThatOthersPass`; `admission`: `SendersThatStopKeepNobodyWaiting`, `SendersThatStopInTheirSecondStripeKeepNobodyWaiting` |
| Stalled XML bodies and unread answers hold no shared memory; a bad scratch disk gives no wrong byte | Spooling, with a checksum for each block | `s3api`: `DocumentsThatStallLeaveRoomForOthers`, `AnswersThatAreNotReadWaitOnDisk`; `spool`: `ADamagedBlockIsNeverGivenOut` |
| A slow bucket is shared among clients, though not exactly evenly | Admission by client | `admission`: `AGreedyClientLeavesAModestOneItsShare`, `AFloodOfSmallWritesLeavesAnotherClientItsShare`; `test`: `ASlowBucketIsSharedAndItsBandwidthIsNotWasted` |
| One member's fault costs no rebuild; service returns with the majority | [Members and epochs](../../docs/guide/catalog.md) | `etcdnode`: `OneFaultCostsNoRebuild`, `ServiceReturnsWithTheMajority`, `LeaderDownOneLaggingOneRolledBack` |
| `fsck` reports a lost segment | A listing of the bucket | `test`: `FsckReportsALostSegment` |
| A member that has missed changes, or whose tables are damaged, gives no wrong answer | [It copies another's](../catalog-on-pebble.md) | `etcdnode`: `AMemberThatJoinsCopiesTheRecordsBeforeItVotes`, `AMemberThatHasMissedABatchForGoodCopies`, `ALeaderWithFlippedBitsCopiesAndNeverGivesAWrongRecord`, `TheCatalogIsRebuiltIfNoMemberHasSoundTables` |
| A full catalog refuses writes, but not reads or deletes | It stops short of the disk's end | `store`: `AFullCatalogRefusesWritesButNotReadsOrDeletes`; `test`: `ANearlyFullDiskRefusesWritesUntilDeletesMakeRoom` |
| Every kind of garbage leaves; a writer that wakes too late is refused | Rule 10 | `gc`: `EveryKindOfGarbageLeavesByItself`, `AWriterThatWakesTooLateIsRefused` |
| Lifecycle rules expire only what they select | Expiry is a conditional commit | `gc`: `RulesExpireOnlyWhatTheySelect`, `ExpiryYieldsToAChangeMadeSinceItJudged` |
| A copy moves no bytes, unless it asks for another checksum | Versions share a content | `s3api`: `CopyMovesNoBytes` |
| A listing's pages add up to the whole; an upload may have 10,000 parts; deleting a bucket aborts its uploads | | `store`: `PagesAddUpToTheWholeListing`, `TenThousandParts`, `DeletingABucketAbortsItsUploads` |
| A request beyond [a limit](../../docs/guide/s3-compatibility.md#limits) gets its error and changes nothing; a key is never a path | | `s3api`: `BadInputLeavesThePreviousVersion`, `HostileKeysAreOnlyKeys` |
| [What is listed](../../docs/guide/s3-compatibility.md) behaves as on S3; the rest changes nothing | | `s3api`, and its `WhatIsUnsupportedChangesNothing`; `test/clients` |
| A read of a [linked bucket](../../docs/guide/linked-buckets.md) is never stale and never mixes versions, and a wrong body never becomes an object there | A HEAD for each read, ids derived from the version, and a last step that is held back | `TestLinkedBuckets`; `s3api`, in `linked_test.go` |
| No part of a request is ignored if that could cost data or rights | [Every header of S3's is sorted](../../docs/guide/s3-compatibility.md#what-is-not-understood) | `s3api`: `AllThatTheSDKKnowsIsSorted`, `WhatIsNotUnderstoodChangesNothing`, `WhatClientsAddForThemselvesIsIgnored` |
| A refused DeleteBucket changes nothing; one that succeeds leaves no upload behind | The bucket goes first, in one command | `store`: `ARefusedDeleteBucketKeepsItsUploads`, `ANewBucketInheritsNoUploads`; `gc`: `TheUploadsOfADeletedBucketAreCollected` |
| Nothing enters the log that cannot be applied, and old logs replay to the same state | [Limits on commands; reads split by size](../unappliable-entries.md) | `catalog/remotekv`: `FuzzTheLargestCommands`, `TheLargestCompleteFitsItsBatch`, `ALogWithHugeUploadIDsReplays`; `catalog`: `AnOldLogReplaysToTheStateThatItsWriterSaw` |
| `/readyz` fails on every gateway while commits are stuck, but not for an outage of the bucket | A trial commit, after a request has failed | `commitlog`: `EveryGatewayLearnsThatCommitsAreStuckAndThatTheyAreNot`, `AnOutageOfTheBucketIsNotTakenForStuckCommits` |
| Dropping tombstones takes time in proportion to their number | The collector names them, a page at a time | `gc`: `DroppingTombstonesReadsEachAFewTimes` |
| A stranger's request costs little; nothing can be stripped from a presigned URL; no web page reaches the admin port or the lab | [Security](../../docs/guide/security.md) | `s3api`: `AStrangerGetsASmallAnswerCheaply`, `TheHolderOfAVersion2URLCannotStripWhatWasSigned`; `admin`: `WhoMaySeeWhat`; `lab/cluster`: `NoWebPageReachesTheLabAPI` |
| A key reaches only its own buckets; signatures cannot be altered | [Access rules](../../docs/guide/s3-compatibility.md#access) | `s3api`: `StrangersGetNowhere`, `LimitedKeys`, `ACLsAreHonoured`; `s3api/auth`: `Signatures` |
| An expiring key has no right beyond its policies and its parent's, on any gateway; a policy is enforced whole or refused | [Judged on names, before the bucket is looked up](../../docs/guide/identities.md) | `s3api`: `AKeyForAPrefixReachesNothingElseOnAnyGateway`, `APolicyOnlyTakesRightsAway`, `STSRefusesWhatItWouldNotEnforce`; `policy`: `WhatIsNotUnderstoodIsRefused`; `test/clients`: `ExpiringKeys` |
| Expired and forged keys are refused; a revoked key ends within a minute, with all that were issued from it; a broken users file grants nothing, and still revokes | Tokens and tickets carry their grantor's fingerprint | `s3api`: `ForgedExpiredAndRevokedKeys`, `IssuedKeysFollowTheirEntryInTheUsersFile`, `AWriteUnderWayEndsWithItsKey`, `ABrokenUsersFileGrantsNothingAndStillRevokes`, `OnlyKeysWithTheSameLimitsShareTickets` |
| Each request gets one line in [the access log](../../docs/guide/audit.md), with no secret in it. No request waits for a stuck disk, and lost lines are counted | A bounded queue | `test`: `WhatAnAuditorSees`; `audit`: `AStuckDiskHoldsUpNobodyAndEveryLineIsAccountedFor`, `AFullDiskSpoilsOneLineAndLeavesAGap` |
| Memory serves no bytes two minutes after their KMS key is disabled, [except in an outage](../../docs/limits.md#a-disabled-kms-key-in-an-outage) | [Gateways ask the bucket](../bugs/memory-outlasts-a-disabled-key.md) | `s3api`: `NoOldBytesAreServedOrCopiedOnceTheirKeyIsRefused`, `NoLinkedBytesAreServedOnceTheirKeyIsRefused`; `kmscheck` |
| An answer claims an encryption only if the bucket has just confirmed it | Each segment asks for it by name, and only the answer to that write repeats it | `s3api`: `OnlyTheBucketsOwnEncryptionIsAccepted`, `NoAnswerRepeatsAnEncryptionThatWasConfirmedEarlier`; `TestWhatAnAuditorSees` |
| Only a link's users reach its bucket; an immutable prefix is never changed, and is asked about once; the store's own bucket cannot be linked | | `s3api`: `ALinkedBucketIsOnlyForThoseWhomItsLinkNames`, `AnImmutablePrefixIsLookedUpOnceAndNeverChanged`, `TheStoresOwnBucketIsKnownByItsID` |
| An agent lends no rights, unless told to sign for local programs; a ticket gives only the bytes of its own read | The client's own signature is forwarded; tickets are sealed | `agent`: `EverySignatureIsJudgedByTheGateway`, `ATicketGivesOnlyWhatItsReadWasGiven`, `ATrustingAgentSignsForLocalProgramsAndNotForWebPages` |
| A ticket ends at a fixed time unless it is prolonged, after 7 days in any case, and with the key that signed its read | All are sealed into it | `s3api`: `ASlowDownloadCanBeResumedAfterItsTicketsTime`, `RenewingATicketDoesNotProlongIt`, `ATicketEndsWithTheKeyThatSignedItsRead` |
| Idle connections, tiny headers, resumed reads and odd characters shut out nobody else | [Each is bounded](../strangers.md#callers-with-no-key) | `connlimit`: both tests; `s3api`: `ResumedReadsHoldNoneOfTheBudgetForDocuments`; `agent`: `AControlCharacterInAnAnswersHeaderHarmsNobody`, `RequestsWithNoKeyAndNoBodyKeepNobodyOut` |
| An agent sends a request to nothing but a gateway of its store, also over plain HTTP | Each connection begins with a challenge | `agent`: `AStrangerAtAGatewaysAddressGetsNoRequest`, `AnAgentNeverMovesToAnotherStore` |
| An agent follows the gateways, answers 503 within 10 s without them, and stays under 256 MB beside its blocks | Probes; bounded buffers | `agent`: `GatewaysAreFollowedAsTheyComeAndGo`, `WithNoGatewayEveryRequestGets503InTime`; `RuleAgentMemory`; `test/clients` runs through agents too |
| No stranger gets in by an internal port; no secret is in a log or an instance | [Security](../../docs/guide/security.md) | `test`: `EverythingOverTLS`; `link`: `AStrangerWhoDialsInGetsNothing`; `network`: `PlainLinksStayOnLoopback` |
| No commit goes to a bucket that ignores conditional writes | A probe at the start | `backing`: `ACarelessBucketGetsNoCommit` |
| A condition, a copy and a repeated Complete follow S3's rules; a bad checksum is refused | Judged in log order | `s3api`: `Conditions`, `MultipartUpload`, `ChecksumsOfUploads`; `store`: `OneOfManyRacingCreatorsWins` |
| A change of owner or ACL holds on every gateway once acknowledged | The bucket's record is read with the key | `s3api`: `ACachedBucketNeverDecidesWrongly`, `AGuestsACLCannotLandOnALaterVersion` |
| A download that fails half way breaks its connection; a refused upload still gets its answer; a long copy is kept alive | | `s3api`: `AFailureInMidBodyBreaksTheConnection`, `ARefusalReachesAClientThatSendsEverythingFirst`, `ALongCopyShowsLifeAndEndsWithItsOutcome` |
| Stalled clients hold nobody up, and are dropped | They give their buffers back | `admission`: `SendersThatStopKeepNobodyWaiting`; `datapath`: `StalledReadersGiveUpTheirReadAheadToOthers`; `s3api`: `AClientThatStallsIsDropped` |
| An old leader that still appends stalls nobody for long | It cannot apply, so it soon has nothing to send | `commitlog/simulation`: `RivalAppendersStallNobodyForLong`, `ANewRivalLeavesTheLogMoving`, `ACutThatComesAndGoesStallsNobodyForThreeSeconds` |
| One slow request to the bucket delays the commits behind it little | [A hedge](../log-hedge.md) | `commitlog/simulation`: `ASlowRequestDelaysTheCommitsBehindItLittle` |
| A store that had an outside etcd opens under members | The catalog is only an index of the bucket | `test`: `AStoreMovesFromAnOutsideEtcdToEmbeddedMembers`, on a bucket that 662a557 wrote |
| A slow appender fails no commit | Nobody replaces it while it leads the catalog | `commitlog/simulation`: `ASlowAppenderFailsNoCommit` |
| Nothing is collected while a gateway cannot say what it reads, until it is dead or has been silent for 30 s. After that, only what it cannot have found is | The collector asks them all | `gc`: `NothingGoesWhileAGatewayCannotSay`, `ADeadGatewayHoldsNothingUp`, `Roll` |
| Members with other names are refused; history cannot fill the quota for good | Epochs; compaction | `etcdnode`: `OtherMembersNeedTheOperatorsWord`, `HistoryCannotFillTheQuotaForGood` |
| A second catalog does not serve beside the first, [within limits](../store-identity.md#what-is-still-possible); a wiped one still rebuilds by itself | Addresses and secret in the epoch record; a challenge through the bucket | `etcdnode`: `TheSameNamesDoNotMakeTheSameCatalog`, `AnExactTwinIsRefusedUntilTheFirstHasStopped`, `ACatalogThatMissedItsReplacementExits`; `gateway`: `AGatewayServesNothingFromACatalogThatWasReplaced` |
| A catalog that was replaced acknowledges no write that its successor lacks | [Keys that stay taken](../../docs/design/format.md#a-catalog-that-was-replaced) | `commitlog`: `AReplacedCatalogAcknowledgesNothing`, `AfterAnUpgradeNoNumberIsFreeForAnOlderAppender` |
| The cluster repairs a lost or damaged object while it has the catalog, or raises an alert; `fsck` proves a rebuild | A new checkpoint; a view of the bucket | `commitlog`: `TheLeaderRepairsALossByItself`, `TheLeaderRepairsDamageByItself`, `ALossThatCannotBeRepairedRaisesTheAlert`, `Prove`; `--slips`: `lost-entry-repaired` |
| A stuck rebuild says what is missing, and goes on only on the operator's word, losing no more than it must | `mayfly salvage` | `test`: `ALostEntryStopsARebuildUntilTheOperatorAcceptsIt`; `commitlog`: `SalvageLosesOnlyTheLostEntry`, `SalvageOfACheckpoint`, `SalvageTrustsTheRightCheckpointWithoutItsManifests`, `AfterAFailedSalvagePuttingTheEntryBackIsEnough`, `APausedSalvageUndoesNoLaterWrite` |
| After salvage, a key is right or in doubt, unless a lost entry wrote it; every version that it may have held is kept | No command after the loss is judged, and the collector's queue is dropped | `test`: `AKeyInDoubtIsRefusedUntilItsOwnerPicks`; `commitlog`: `SalvageOfRandomHistoriesWithoutEachEntryInTurn`, `SalvageOfShortHistories`, `SalvageAppliesNoEntryOfAnotherHistory`, `SalvageKeepsTheObjectsOfABucketWhoseRecordIsLost` |
| A gateway that dies between a manifest and its copy raises no alarm | The next leading gateway finishes the checkpoint | `commitlog`: `ADeathBetweenAManifestAndItsCopyRaisesNoAlarm` |
| The sweep stops when too much looks unreferenced | `--sweep-limit` | `gc`: `TheSweepStopsWhenTooMuchLooksUnreferenced`, `ManyOrphansArePlausibleInALargeBucket`, `WritesThatFailedBeforeTheirCommitDoNotStopTheSweep` |
| A member without the bucket does not lead, and says so; an outage for all moves no leader | [Trials of the bucket](../leader-without-the-bucket.md) | `etcdnode/handover`: `ALeaderWithoutTheBucketHandsOverToAMemberWithIt`, `ALeaderStaysWhileTheBucketTreatsAllAlike`; `test`: `AMemberWithoutTheBucketDoesNotLead` |
| No lookup, scan, watch or write goes to another store's catalog | Each connection names its store before it is used | `etcdclient`: `NoCallGoesToAnotherStore` |
| A store written by e720583, 662a557, ced245f, 11bfd11, 20a6b0f, 32b5cf1 or 45033b0 still opens, and those refuse a store of this version, all but the first by name | [Formats 1 to 6 are still read](../../docs/design/format.md#versions), and nodes of two formats never work together | `test`: `AStoreFromBeforeStoreIdsOpens`, `AStoreMovesFromAnOutsideEtcdToEmbeddedMembers`, `AStoreOfFormatTwoOpens`, `AStoreOfFormatThreeOpens`, `AStoreOfFormatFourOpens`, `AStoreOfFormatFiveOpens` and `AStoreOfFormatSixOpens`, on buckets that they wrote; by hand, `AnUpgradeUnderLoadLosesNothing` with their programs |
| A stored format that is not known is refused | The format byte | `catalog`: `ALaterFormatIsRefusedByName` |
| `warm`, `stat` and `evict` do as they say; a pin holds through pressure, age and its owner's death, within a quota. It ends [if the catalog is lost too](../bugs/restart-ends-a-pin.md), which is an open bug | | `test`: `OperatorCommands`; `pool`: `Transcripts` |
| No write waits for instances, and with no cache new bytes stay in a gateway for 2 s at most. `evict` reaches them, and every cache | A stripe is young for 1.9 s. A gateway that rejoins empties its cache | `datapath`: `ANewStripeIsServedOnItsWayToInstancesForTwoSecondsAtMost`, `AnEvictionReachesYoungAndCachedStripes`; `test`: `EvictEmptiesTheCacheEvenOfAGatewayThatWasAway` |
| Bytes that are read ahead for a later range are never served for another version, and with no cache are not kept | Blocks are named by immutable ids, and held for 1.8 s | `agent`: `WhatWasReadAheadOfAnOldVersionIsNotServed`; `blocks`: `BytesThatAreExpectedInVainTakeHalfOfTheTableAndOnlyForTheirLife` |
| `provision` can be repeated | It compares before it changes | `test`: `OperatorCommands`, against the stand-in |
| `provision` deletes no function but its own | It reads each one's tag first | `test`: `ProvisionTagsItsFunctionsAndDeletesNoOthers`, against the stand-in |
| The store works on an S3 server that is not ours, and restarts from it alone | Rule 1 | `test`: `AClusterOnAThirdPartyServerRestartsFromTheBucketAlone`, on versitygw |
| The CDK stack's machines form a cluster, keep DNS and drain | `deploy/aws/machine.sh` | `make stack`, on loopback; never on AWS |
| The admin port needs its login, and refuses other sites; an unsafe gateway does not start | | `admin`: `WhoMaySeeWhat`; `cmd/mayfly`: `AGatewaySaysWhyItWillNotStart` |

## Not tested

These are promised too, and no test of the suite would notice if they broke.

| promise | what there is |
| --- | --- |
| Anything on AWS itself | Nothing. [deploy.md](../../docs/guide/deploy.md#what-to-check-first) lists what the stand-ins assume |
| The times of the table at 100,000 objects | A soak's catalog holds a few thousand. `make large-catalog` holds the members' faults to them at that size, and is [not part of the suite](../strict-checks.md#other-tests) |
| The table at Larkspur's sizes and rates | The checker's objects are mostly under 320 KiB, and at most 160 MiB, at about 0.2 GB/s. `TestMainJob` has large ones, with instance faults only |
| The 3 s stall on a machine short of CPU | Missed at load averages of 150 to 200 on 32 cores ([one cause is mended](final-check.md)), and [on overloaded gateways of two](scaling-measurements.md#full-gateways), at 3 to 6 s; those stall even with no fault. On overloaded links of 0.5 Gbit/s the 3 s [hold](four-failed-runs.md); slower links were not tried. |
| The table with a gateway cache, the default; and for calls on buckets, tags and ACLs | The suite has both only while gateways are cut from each other, with a small cache. It has the default cache only while instances and gateways are killed and paused. The checker's objects fit in one of the default size, which hides the instances' faults. Tours with both were run by hand |
| The whole table for linked buckets, expiring keys and parts sent at the same time | `mayfly check --linked --expiring-keys --parts`, [run by hand](fourth-round-check.md). The suite has them only while instances, gateways or agents are killed and paused |
| Under faults: a linked bucket's immutable prefixes, `readers`, tags, copied parts, and copies between it and the store's own buckets | The checker tries none of these. Tests without faults do. |
| Under faults: roles, web identities, a changed policy, presigned URLs of expiring keys, and an agent that renews its own key | The checker's keys come from AssumeRole with a session policy, and the lab's agents have lasting keys. `s3api`, `agent` and `test/clients` test these without the checker |
| Under faults: that [usage](../../docs/guide/audit.md) adds up, and that encryption is confirmed | The checker reads only the ids and statuses of the access log, and asks for no encryption |
| A linked bucket's limit of one request for each MiB, under load | `s3api` tests the limit with one place |
| Under load: salvage, and stores of earlier versions | The checker has no episode for these. Each has tests of its own |
| That the problems in `status`, and `mayfly doctor`, are right under overlapping faults; that the image runs in a container engine | The checker does not judge them. `DoctorFindsEachMistakeWithTheFunctions` and `DoctorFindsEachMistakeWithTheBucketAndTheCatalog` make the mistakes without load, and `TheProgramRunsFromTheUnpackedImage` needs no engine |
| Loss of what the object server has not synced; a cut that loses what a gateway sends to its clients | The lab has no such faults. They were [run by hand on ten machines](fourth-round-soak.md#ten-machines). [Older runs](scaling-measurements.md#faults-between-machines) had 15 machines |
| The whole table through agents | The suite's runs with agents only pause and kill gateways and agents. `mayfly check --up=--agents=3` was [run by hand](../agent.md#faults) |
| The table for lifecycle rules, DeleteObjects, UploadPartCopy, and listings of uploads and parts | `mayfly check --chores`, [run by hand](final-check.md). The suite has it only with killed instances, wrong clocks and conflicts in the bucket |
| Under faults: rules that abort uploads, and a rule's removal stopping its expiries | The checker tries none of these. Tests without faults do |
| [The goals of scale](../../docs/guide/scaling.md): 5,000 instances, 16 gateways, ten million objects | Measured by hand |
| The signature on an invocation | The stand-in checks none. A test compares its address, scope and token with the SDK's |
| A full 1,000 slow clients; slow clients together with other faults, or for longer than 12 s | The suite has 250, on a gateway with a quarter of the memory. 1,000 of each habit were [run by hand](../slow-clients.md#results), with no other fault. The 3 s [held on 32 cores](fourth-round-check.md#the-final-pass), also beside a crowd on an agent. With the crowd and the whole cluster on 8 cores they [now hold, with little slack](../slow-clients.md#on-eight-cores). On 4 cores a crowd of readers still misses them, at up to 4 s. Beside a crowd on an agent, with everything on 8 cores, they are [missed in most runs](../small-calls-first.md#what-a-crowd-showed), at 3 to 4.3 s. Before Linux 6.15, a reader whose own machine has run short of memory for sockets can wait longer |
| 70 % of a very slow bucket's bandwidth | [Missed](../bugs/very-slow-bucket-loses-the-first-writes.md) at first at about 4 MB/s or less for each busy gateway, and for good below about 1 MB/s |
| 70 % of a slow bucket's bandwidth, while many reads need the bucket too | [Missed twice](second-round-check.md#the-failures), at 66 and 64 %, when reads and refills took 27 and 28 % of it. That run [now reaches 80 %](third-round-check.md). The checker now caps the store's own bucket alone. Beside a linked bucket under the same cap it was [missed](fourth-round-check.md#the-failures), at 58 to 69 % |
| The 3 s stall for a write to a linked bucket, on a full link | [Missed](fourth-round-check.md#the-failures), at up to 4.7 s on links of 2 Gbit/s, because each 64 KiB of it waited behind large transfers. 339b285 changed that, and the same run then passed |
| Calls and frames of another version are refused | Tests hold that [formats keep nodes apart](../bugs/mixed-versions.md). An upgrade from real programs is run by hand |
| `make dist` is reproducible; the service units work; each alert fires when it should | A test checks only that the alerts' metrics exist |
| An outage of the bucket or of Lambda leaves a gateway ready; a second signal ends it at once | Nothing |
| At most 16,384 connections a gateway | The limit is tested only at a small size, in `connlimit` |

Speeds and costs are measured, not promised: see [benchmarks.md](../../docs/testing/benchmarks.md).

## The checks can fail

`make planted` builds the store with one bug at a time, in the compiler's overlay only, and fails unless each is caught.
`go test -tags planted -short ./test/planted` only sees that each still fits the source and compiles. [The journal](../strict-checks.md) has the latest run, and what the checks still miss.

| planted bug | caught by |
| --- | --- |
| acknowledging before the bucket has the data | `RuleDurable` |
| skipping the checksum | `RuleRightBytes` |
| a stale catalog read, from a cache of 50 ms | `RuleLinearizable` |
| a stale catalog read, from one member's own copy | `RuleNoMajority`, in `alone` |
| collecting a segment under a running read | `RuleReadsSucceed` |
| collecting a segment that a copy shares | `RuleDurable` |
| a new leader that is slow to append | `RuleStall`, with `--rivals` |
| a leader that keeps the leadership without the bucket | `RuleStall`, with `--rivals` |
| a bucket's tags that are acknowledged and not set | `RuleLinearizable`, with `--settings` |
| a batch of deletes that ignores its conditions | `RuleLinearizable`, with `--chores` |
| a part copied from the start of its source | `RuleRightBytes`, with `--chores` |
| a completed upload that stays open | `RuleLinearizable`, with `--chores` |
| a rebuild that takes a lost entry for the end of the log | `RuleLinearizable`, with `--slips` |
| a rebuild that cancels acknowledged intents | `RuleLinearizable`, in `blackout` |
| an intent that is resolved although a segment was refused | `RuleDurable`, with `--transfers`, in `denied-segments`; and the commit log's simulation |
| a segment that is sent without a checksum | `RuleDurable`, in `garbled-bodies` |
| a client's TCP that is not waited for | `RuleNotUndone`, with `--quitters`, in `clients-unheard` |
| a table that takes one version for another, and reading ahead from the wrong place | `agent`: `TheTableLendsNoRights…` and `LaterRanges…` |
| an expiry by the gateway's clock alone | `RuleLinearizable`, in `skew-by-days` |
| a late write whose attempt's number, or whose date, is ignored | `RuleNotUndone`, with `--late` |
| committing a write that its client has given up; dropping a write for one that was given up before it | `RuleNotUndone`, with `--retries` |
| applying a write that was overtaken; renewing a fence without asking the client | `store`: `AnAbandonedWriteUndoesNoLaterOne` and the test after it; no fault can aim at so short a moment |
| a block that resumes a byte early | `RuleRightBytes`, with `--stream`; and `agent`: `AReadOutlivesItsGatewayAndItsKey` |
| a relay that takes one version for another | `RuleRightBytes`, with `--relays` |
| a forged block that is passed on, and a relay between two users | `agent`: `AnotherAgentThatFails…` and `OnlyOneUsersAgents…` |
| three faults in an agent's step from blocks to one piece | `agent`: `AStalledClientGivesUpItsBlocks…` and `ASlowGatewayIsNotTakenForASlowClient` |
| an expiry that deletes a later version | `RuleLinearizable`, with `--chores` |
| a linked write that was given up, and is sent all the same | `RuleNotUndone`, with `--retries --linked` |
| a stale linked read, from a lookup that is kept for 200 ms | `RuleLinearizable`, with `--linked` |
| a linked read that goes on in a new version; memory that takes all versions of a linked key for one | `RuleRightBytes`, with `--linked`. `s3api`: `AVersionedLinkedBucketLetsAReadFinishAfterAnOverwrite` catches the first too |
| a scope, an expiry or a revocation that is ignored | `RuleKeysRefused`, with `--expiring-keys` |
| an expiring key that only its own gateway knows | `RuleKeysAccepted`, with `--expiring-keys` |
| a date from the writer's clock alone | `RuleDatesRise`, with `--clocks` |
| a 304 for another version of the same second | `RuleLinearizable`, with `--clocks` |
| skipping either generation check | the two tests of `link` above; the bytes are right, so no client can tell |

The unit tests of `lab/check` give every rule a history that breaks it. The journal has [the first soak](soak.md), and
[the latest](fourth-round-soak.md), in which seven runs on 1e2ebb4 checked 12.4 million operations with both slow profiles, and broke no rule.

