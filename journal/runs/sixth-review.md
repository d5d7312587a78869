Record

# What was wrong with the fixes for correctness?

Testers who had written none of them read each group of fixes, attacked it on the real programs, and judged every change to an existing test. Their reports follow as they gave them.
Each find has [its own entry](../README.md#bugs-that-are-open), which says whether it is fixed. The changes to tests that they did not accept were mended afterwards, as [test-changes.md](../test-changes.md) records,
but for one: `TestSalvageOfRandomHistoriesWithoutEachEntryInTurn` is still less strict than it was, and its old demand stands as [an expected failure](../bugs/salvage-leaves-out-a-right-copy.md).

## Review of format 3, of writes that were given up, and of conditions (bd09739 and 557e347)

### Fixes that were attacked

| entry | what was tried | result |
| --- | --- | --- |
| bugs/late-write-of-a-direct-client.md | The ten reproductions. Presigned PUTs and DELETEs over a cut link, and with a paused node and a lost FIN, so that only the client's TCP can tell: gateway over HTTP and HTTPS, and agent. (They took effect when the sockets were left open.) An answer that breaks off after its first bytes, played by a proxy, with aws, s3cmd, rclone, samtools, curl and wget. Copies of 24 s. DeleteObjects of 1,000 keys from a slow clock. | Asking the TCP holds, and no client takes a broken answer for a success. **The date rule is a regression:** htslib signs with one date for 60 s, so samtools' Complete is refused with no fault, and its output is lost. |
| bugs/late-copy-and-late-delete-bucket.md | The reproductions. Late copies of each kind behind a proxy. | Holds for a plain copy. **A copy that moves bytes still takes a later source**, since its date is not compared with the source's. |
| bugs/racing-writers-are-refused.md | The reproduction. 150 writers of four keys, with ten kinds of request, on two gateways and an agent, over HTTP and HTTPS: about 18,000 calls. | No 503, and none took over 2.2 s. |
| bugs/condition-by-date-takes-a-later-version.md | The reproductions. New keys beside many deletes. Reading. | No wrong answer found. On keys that are written several times a second most conditions by date get 412, as its cost says. |
| bugs/copy-in-parts-revives-a-delete.md | The reproduction. The AWS CLI's copy of 20 MB onto itself, by every way in. Such copies among racing writers, and a rebuild. | Holds. |
| bugs/mixed-versions.md, and the replay of old entries | ced245f took 15 s of racing writes of 15 kinds, with conditions by date and copies onto themselves. The new version then rebuilt the catalog. Every bucket, object, date, tag, upload and part was compared, twice (566 and 544 records). The same for new entries and a wiped catalog (1,063 and 1,046). | Nothing differed, and `fsck` passed. |
| bugs/older-agent-passes-on-421.md | The reproduction, and the upgrade under load from ced245f and 662a557. | Holds. The case of a rolling upgrade fails, since members of two formats no longer join: see below. |
| bugs/write-that-gives-way-is-told-a-wrong-date.md, bugs/abort-outlives-its-rule.md, bugs/stranger-blocks-a-bucket.md, bugs/linked-name-is-created-during-a-rollout.md | Only their reproductions, and reading. | They hold. |

bugs/upgrade-strands-the-store.md was not attacked.

### Changes to existing tests

- `TestTheStoredFormatIsUnchanged` counts its ops against the kinds of format 2. That is right, and the stored bytes of formats 1 and 2 are untouched. But it is **less strict** in one way:
  the old count failed whenever a kind of op had no stored bytes, and nothing now counts the later kinds: `ChangeLinked` is already missing from `entry-v3.hex`. The test of format 3 should require one op of each kind in `opKinds` from `formerKinds` on.
- The rolling upgrade from 662a557 cannot hold once two formats refuse each other, so it had to be replaced. `TestAnUpgradeUnderLoadLosesNothing` checks more data, and requires that the old agent writes and reads afterwards.
  It cannot require that no read fails, since the documented upgrade now stops the store; that is a recorded cost. Accepted. Without `-earlier` it passes having run nothing, so CI does not hold this; it should say that it was skipped.
- `test/account_test.go` only moves code into helpers. No check changed.
- `TestAClientWhoseClockIsBehindSucceedsAtItsNextAttempt` now takes its first refusal on another key, with the same limit of attempts. That is at least as strict: a new test shows that late writes on one connection do not vouch for each other.
- `TestACopyOntoItselfInPartsUndoesNothing` and `TestMembersOfTwoFormatsTakeEachOtherForSilent` changed only in their setup.

## Review of the fixes to the commit log, salvage and the catalog's members (at a264b40 and ea77159)

### Under load
Four runs of three to six minutes, with three members and two gateways as processes (no instances, small objects), 16 writers and checked reads. They had 104 faults: one, two or all members killed, the leader paused while the others were replaced, gateways killed or paused across a rebuild, and one object of a recent entry deleted while all members were down. In two runs a proxy also cut a member from the bucket, and delayed, dropped or failed up to 40 % of the members' requests for the log, or lost their answers. There were 23,090 acknowledged writes and 32 checkpoints. No answer was wrong, no gateway took the bucket for put back, and fsck passed each time. The longest wait for writes to return was 16 s, on a busy machine.

### Fixes attacked
| Entry | Attack | Result |
|---|---|---|
| bug-last-entry-lost-without-a-mark | The runs above | held |
| bug-damaged-entry-goes-unnoticed | An entry or its copy emptied or swapped for its neighbour, a manifest emptied, a part spoilt, each with and without a restart of all members; `whole/end` deleted | held; a running catalog repaired each within 11 s |
| bug-foreign-object-stops-rebuilds | 16 folder markers, notes and backups under the log's prefixes, through seven rebuilds | held |
| bug-bucket-put-back | Put back across an epoch and a checkpoint, with one gateway idle and one paused until new writes had passed the old number | held |
| bug-replaced-catalog-acknowledges-a-write | Clients keep trying while the old catalog returns | held; **broken** if the new catalog opened through salvage |
| bug-unfinished-salvage | Salvage paused just after its claim, the entry put back, more writes, then resumed | held |
| bug-salvage-carries-out-what-never-happened, bug-salvage-of-a-lost-move | Plain moves after the loss of an unrelated entry; empty parts | The bytes are kept, but **a new bug**: the moves are undone, and a key is left with a version whose segments are gone |
| bug-unfinished-copy-is-served | Nodes kept running while a copy passed seven points; a second sync over a whole first one | held for a first copy; **broken** for a second |
| bug-bucket-settings-fill-the-catalog | The same rules, sent all at once | **broken** with a quota of 32 MiB |
| bug-leader-refused-only-the-log | Writes to `log-copies/` alone get no answer, for each member in turn | held |
| bug-silent-connection-holds-up-a-rebuild | A stream of silent and half-spoken connections to both ports, without TLS | held; service was back in 9 s |

Read, and not attacked on the programs: bug-slow-scan-stops-the-log, bug-replaced-member-leaves-a-dead-voter, bug-member-listens-on-every-interface, bug-one-wrong-address-ends-a-starting-gateway, bug-twin-beside-members-without-the-bucket, bug-salvage-revives-a-lifecycle-rule, bug-salvage-ignores-an-older-checkpoint, bug-salvage-gives-a-bucket-to-a-stranger. Not looked at: bug-fsck-hides-the-lost-writes (except its tests), bug-member-reads-a-group-at-once.

### Changes to existing tests (judged by reading)
- **Tests that lose or damage an entry now do the same to its copy** (`without`, `TestDamageStopsARebuild`, `TestACheckpointOvertakesARebuild`, `TestALostEntryStopsARebuildUntilTheOperatorAcceptsIt`, the checker's episodes). Right, and as strict: one object is no longer a loss, and no assertion was dropped. The end-to-end test demands more.
- **The simulation** draws the faults of a copy by its key, as for an entry. Needed, and it gains a check, a planted bug and three faults.
- **`TestEveryGatewayLearnsThatCommitsAreStuckAndThatTheyAreNot`.** Both changes are right. It allows GETs of applied entries only, so a watchdog's request still fails it.
- **The tests of parts in `store`.** Right: a copy is part of the log. The added sleep comes after the checks.
- **`TestAClientInsideTheServerCanScan`** held a path that is gone. Its replacement fails if a rebuild cannot stream. Right.
- **The planted rebuild** makes the same mistake as before, and is judged by the same rule. As strict.
- **`TestSalvageOfRandomHistoriesWithoutEachEntryInTurn`. Not as strict.** The old demand was wrong where a lost entry had changed the source, and the two new demands are good. But the new excuse covers every copy that names no stamp, and a plain CopyObject names none. Nothing demands that a key which is left as it was still has its segments. That hides the new bug above.

## Review of the fixes to the bucket's client, identity and collection (33c7891, e9fbed9)

### Changed tests
- The conformance test and the fake now give `ErrPastEnd` for a range past the end, where they gave `ErrRejected`. It is as exact as before. Accepted.
- `retry_test.go`: only a new argument of `WithVetting`. Accepted.
- `TestAudit` expects a segment's true size, since the test's tier now stores checksums as the real one does. Still an exact comparison. Accepted.
- `TestWritesThatFailedBeforeTheirCommitDoNotStopTheSweep` no longer requires that an announced part is not abandoned. That condition was the bug. What it guarded is asserted directly by `TestAFailedWriteThatWasCommittedKeepsItsBytes`. Accepted.
- The stack's test of KMS rights still compares the whole list, and a new one pins the added right and its conditions. The old expectation was the bug. Accepted.
- The planted "collecting a segment under a running read" moved with its line, with the same flags and rule. It leaves the reserve for silent gateways on, so it plants no more than before. Accepted by reading; not run.
- `TestANodeWithAReplicaOfTheBucketExits`, new in this round: its replica now passes the probes on and swallows only tokens, so the nodes must exit for the proof's reason. It still fails on any other write. Accepted.
- `way_test.go`: a delay became a named constant. Accepted.

### Fixes attacked on the real programs
- bug-bucket-changes-under-running-nodes: **broken twice.** A gateway that starts while a second server has an empty disk acknowledges writes to it for half a second, and they are lost (4 of 6 runs). And a bucket that takes 2.2 s a request keeps a starting gateway from becoming ready, and fails a quarter of a running one's PUTs, which ced245f did not. With running nodes it held: servers were killed, paused and brought back on empty disks under load, with no wrong answer.
- bug-one-wrong-clock: **a new bug.** If only the bucket's clock is fast, dates lie in the future, `aws s3 sync` skips an edit, and If-Unmodified-Since gives 412. With only the bucket's clock slow, the Go SDK's writes were refused at 33c7891, and no longer at e9fbed9.
- bug-silent-source-of-credentials: **a new bug.** A source that takes 3.5 s never yields credentials.
- bug-copy-of-the-bucket, bug-two-gateways-with-one-name: no sound node exited by itself under those faults. No second gateway or replica was tried.
- bug-bytes-collected-under-a-paused-gateway: held, with a pause of 65 s, an overwrite, a deleted copy, a rebuild and a new collector. The bytes were collected afterwards.
- bug-bytes-collected-under-an-agent: held, with a pause of 55 s and a restart of one gateway.
- bug-failed-commits-stop-the-sweep: held under the same load, with parts repeated after failures. `fsck --read` found nothing missing or leaked.
- bug-fsck-passes-spoilt-segments, bug-sweep-trusts-a-catalog-with-a-few-losses: no false alarm on objects, parts and copies of many sizes, written by ced245f and by this version, and an orphan was swept.

### Read, but not attacked
bug-writes-without-checksums, bug-empty-page-of-a-listing, bug-damaged-epoch-record, bug-new-store-on-an-unfinished-copy, bug-gateway-whose-writes-vanish, bug-upkeep-without-the-bucket, bug-failing-collector-goes-unreported, bug-stack-forgets-the-earlier-key, bug-systemd-gives-nodes-up.

## Review of the fixes for linked buckets (at e9fbed9)

### Changed tests and checkers

| change | verdict |
| --- | --- |
| `TestLinkedBuckets/a download never mixes versions` waits 3 s, and demands that the downloads finish whole | Accepted. The old test demanded the broken download that was the bug. The new one still forbids any byte of the new version. It no longer passes through the case in which a download breaks off. |
| `ABatchOfDeletesStopsOnceItIsNoLongerWanted` counts DELETEs, `AWrongBodyNeverReachesALinkedBucketWhole` counts PUTs, `AChangeThatWasGivenUpIsNotDeliveredLaterByTheKernel` lets the HEAD through | Accepted. They took the new HEAD for the change. Their limits are the same. |
| `AVersionedLinkedBucketLetsAReadFinishAfterAnOverwrite` shows the old version only once | Accepted. The old bucket was one that cannot exist. |
| `AnAbandonedChangeIsNotSentEvenAfterItWasVouchedFor` and the tests in `conn_test.go` | Accepted. They follow the new signatures. In the first, the client now leaves after the last question, which is the later moment. |
| `--retries --linked` holds linked keys to `RuleNotUndone` | Stricter. |
| `lockedKeys` in `lab/check/validate` | Accepted. The promise now allows this cost, and the rule excuses only SlowDown, only for a change, only of that key, and for 60 s. A refusal prolongs nothing, except beside a throttled bucket. |
| `metLock`'s allowance for a rebuild | Wider than the promise. It counts from the end of `catalogOutage`, which already has 20 s to recover, so it excuses SlowDown on every key for 80 s after the fault was undone, and also where no rebuild followed. The lock lasts about 47 s, so `op.Call-lockLimit+recoveryLimit` should do. That was not run. The journal's "exactly that" is too strong until then. |
| the recorder's allowance for SlowDown on a linked key (`held_up` in `judge.py`) | **Not accepted as it is**, by reading. (1) A 503 SlowDown beside any fault but an instance's, even a skew, counts as a write of unknown fate. So refusals excuse each other, and while faults come more often than once a minute, a lock that never lapses would pass. Leave SlowDown out of `doubts`, except beside a fault of the bucket. (2) A batch is excused if any one of its keys is in doubt, which hides that the other keys are refused too. (3) It also excuses a change that succeeds after up to 30 s, though the promise allows only SlowDown. |
| the recorder's allowance for a 500 without a code from a copy or Complete of over 10 s | Accepted. The status is sent after 10 s, so that is how the client shows an error in the body. It still counts as a failure, and the access log must show 503 for it unless its gateway was killed. |

### Fixes that were attacked

All 25 earlier reproductions for linked buckets hold, as do those for a stale read, expired credentials and a Complete that fails late.

| entry | what was tried | result |
| --- | --- | --- |
| bug-linked-late-write | conditions, folders and odd keys compared with ced245f; a versioned bucket; 24 writers of one key; a counter kept with If-Match; each catalog member paused and killed under nine writers; all gateways killed; a proxy with a wrong clock | Order held, and none of 2,903 writes failed beside the loss of one member. **Regressions:** a deleted key of a versioned versitygw bucket can never be written again, nor can a plain file under `--default-etag`; a delete of a folder without a marker is acknowledged and not sent; a delete whose size or date condition fails gets 503; concurrent PUTs of over 64 MiB get 503; one locked key fails a whole batch; a proxy whose Date is 30 s behind stops all writes. |
| bug-linked-write-held-for-minutes (open) | a PUT held over a file without an ETag | **Wider than it says:** it then replaces a later write of other bytes. |
| bug-linked-copy-onto-itself, bug-linked-file-without-etag | a write during a copy onto itself | Holds if the key has an ETag. **Without one the write is undone**, whole and in parts. |
| bug-linked-overwrite-breaks-download | an overwrite after ranged reads of both ends | **Breaks off with no fault**, which the entry does not list. |
| bug-linked-truncated-object | a gateway killed under 18 uploads: HTTP and HTTPS, with no checksum, an MD5 or a CRC32, cut at three places | Holds. |
| bug-linked-versions-of-one-second, bug-linked-not-modified | about 45 kinds of GET, of a young and a settled object, directly and through an agent | No wrong byte. Small differences for a young object: a list in If-Match gets 412, a 304 may lack its ETag, a range beyond the end with a matching If-Range gets 200, and 304, 412 and 416 have another precedence. |
| bug-linked-upload-id-is-a-path | a key that is encoded twice, leading and doubled slashes | Holds. |
| bug-linked-chunked-label, bug-linked-copy-drops-checksum, and plain use | aws, rclone, s3cmd and samtools, on versitygw (HTTP through a gateway, HTTPS through an agent) and on the lab's server | No command failed. |
| bug-linked-slow-upload | 2.5 kB/s for 45 s over HTTPS, also with another write in between | Holds. |

The other entries were checked only by their earlier reproductions, where they have one, and by reading.

## Review of the S3 front end and of security, at e9fbed9

### Changed tests

These fixes altered one existing test. `TestCompleteLosesToAPartSentAgainOrAnAbort` sent the same bytes again and wanted InvalidPart, which is the bug, so it was wrong.
It now sends other bytes with the same checks, and a new test wants success for the same bytes. That is as strict as before.

### Fixes that were attacked, on the real programs

| entry | what was tried | result |
| --- | --- | --- |
| bug-contrived-policy | a hundred short patterns; long ones; many different characters | **broken**: another user's delete waits 10 s. The first case also took 4.4 and 4.6 s, against its limit of 3 s, on four busy cores |
| bug-write-only-key-reads-etags | lists with a star, weak tags; a guest with only WRITE | holds for policies; **broken** for the guest |
| bug-strangers-at-the-admin-port | its two cases; HTTPS; 200 and 400 honest commands | strangers are bounded; **a new bug**: 256 commands shut out /healthz, /readyz and /metrics |
| bug-rights-outlast-their-removal | eight kinds of change held across a guest's removal, an object's ACL, and six across a key's expiry, own and linked | holds |
| bug-lifecycle-filter-ignored | 16 odd filters; the documents of s3cmd, rclone, the AWS CLI and two JavaScript SDKs, over HTTP and HTTPS | holds; no document that was accepted before is refused |
| bug-empty-condition-in-a-batch | 12 spellings, and the single DELETE, own and linked | holds |
| bug-listing-renames-a-key | six odd keys in pages of one, uploads, rclone | holds in the store's own buckets. A linked listing without encoding-type still shows U+FFFD, which seems to come from the lab's server |
| bug-repeated-complete-with-other-parts | other ETags, another size, honest repeats | holds |
| bug-plus-in-a-copy-source | three spellings, own and linked; six clients | holds. Public reports show that S3 does not take a bare plus for a plus either. minio-js 8 sends one in one of its two forms of copy, which now gets NoSuchKey |
| bug-refused-empty-put-hangs-the-next | three refusals, two releases of boto3, gateway and agent, HTTP and HTTPS | holds |
| bug-one-key-takes-every-connection | 16,500 unread GETs, stalled DELETEs, and stalled PUTs of two sizes, over HTTP | holds |
| bug-deletes-without-a-line | 80 and 30 padded batches at once, half of them unread, own and linked | holds |
| bug-agent-swallows-a-key | four methods, three hosts, an escaped path | holds |
| bug-presigned-upload-empties-the-bucket, bug-presigned-type-altered, bug-forged-copy-source | their cases; honest presigned URLs of three SDKs | hold, and those URLs get the same answers as before |

These were read, and their first cases were played again and hold, but no variant was tried: bug-complete-beside-a-repeated-part, bug-strangers-who-never-read, bug-strangers-at-sts,
bug-strangers-at-the-peer-port, bug-strangers-fill-the-log, bug-refused-deletes-pin-memory, bug-hung-read-of-the-users-file, bug-stack-hides-broken-users, bug-up-resets-the-users-file and bug-stranger-learns-the-roles.
For bug-ticket-outlasts-its-rights, a removed guest can still read with its ticket, as that entry says.

## Review of the fixes to the data path, the agent and the fleet (at e9fbed9)

### Changed tests
- `TestRangesWaitForTheirTurnButNotForEver`: the old test was wrong to demand that all be sent after 2 s. **Its replacement is less strict in one point.** Its cancelled request is turned away with the rest of the line, so a window that gives a place to a cancelled request, and loses it, passes the whole package (tried: `if true` for `if !next.left`). `TestARangeThatIsCancelledInLineIsNeverSentAndKeepsNoPlace` restores the old demand. With it added, the change is sound.
- `fleet/pool/testdata/recovery.txt`: accepted. It is a transcript, and its faults, fills, restores and outcomes are the same. That the 3 reads for 1 come only from the order of draws was not confirmed.
- `conformance.go` expects `ErrPastEnd`, which is an `ErrRejected`: stricter.
- `TestSendersThatStopKeepNobodyWaiting` gains a case, and `TestAStalledClientGivesUpItsBlocksAndStillGetsEverything` (6dce28b) a condition: stricter.
- `gate_test.go`, `pattern_test.go`, `retry_test.go`, `world_test.go`, `transcript_test.go`: new options or signatures only. The old cases demand the same.

### Fixes attacked on the real programs
| entry | tried | result |
| --- | --- | --- |
| cold-reads-fail-hot-ones | two links, one cut off or slow; the GETs of one object stalled | **broken twice**: reads of sound buckets and objects wait 16 to 31 s, or get 503. Both held at ced245f, but for the slow link, which was not tried there |
| the same, and reads-fail-at-the-rate-limit | instances paused or cut with a bucket of 30 MB/s; 200 reads of 8 MiB at 3 % of the rate limit; pauses of the bucket of 5 and 8 s under 40 downloads | held |
| listings-exhaust-memory | a crowd of listings with a delimiter; 500 stalled listers | memory held. **Broken**: other listings of that bucket wait 14 to 19 s |
| many-parts-exhaust-memory | a gateway killed beside 950 stalled readers of 400 parts | **broken**: a download through the agent breaks off |
| slow-upload-starves, stalled-readers-book-the-link, stalled-uploads-hold-up-writes, stalled-uploads-pass-the-memory-limit, rate-limit-starves-the-log | two runs of 154 clients, most of them halting, with every byte compared and wrong MD5s, on gateways of 512 MiB, through ten faults of instances, gateways and the bucket | no wrong byte, hang or panic. Buffers, streams and scratch bytes went back to 0. Peak 515 MB of 537 |
| read-ahead-is-kept-in-a-stall, pause-of-an-agent-ends-its-searches | 112 downloads of 200 MiB at six speeds, through pauses of the agent and pauses and cuts of gateways | held |
| drain-drops-kept-connections, write-hangs-on-a-paused-draining-gateway | SIGTERM under ten uploads of 22 s and 1,392 small writes and reads through an agent (no pause) | held |
| evicted-bytes-come-back | 1,500 objects; all instances killed; one paused | evict returned in 1 to 3.4 s. No restart was tried |
| hostile-instance-changes-the-bucket | 60 part copies with a bucket of 30 MB/s | a cost: 20 succeeded where 40 did at ced245f, and the others got 503 |

Read only, with no fault found: first-download-has-no-ticket, ticket-is-born-expired, token-goes-to-a-stranger (in part), inventory-swells-the-directory, tiny-objects-swell-the-cache, wide-stripes-swell-the-coder, readers-get-writes-refused, slow-bucket-acknowledges-nothing, busy-gateways-break-a-download. Not looked at: batch-delete-without-a-scratch-disk.

## Review of the fixes after e9fbed9 (run at 187a9c1; the copy's limit at 5574003)

### Attacked on the real programs
- bug-new-connection-leads-to-a-copy: holds for single PUTs. **Broken for parts:** a refused part is listed and completed, and the object is lost.
- bug-salvage-carries-out-what-never-happened: **open again** if the lost entries copied a key and then replaced it. The report names the key.
- bug-linked-condition-never-holds: holds over delete markers from 0 to 100 MiB, through gateway and agent. **Two broken connections also drop the condition**, and a PUT held past its lock then undoes a later write.
- Linked files without an ETag, copies onto themselves, folders, batches and racing changes, by HTTP and HTTPS: hold. A batch that named a plain file twice once got NoSuchKey for one of the two; the file was deleted.
- The crash on a locked key, the replaced catalog after a salvage, the empty second server and slow credentials: their first cases hold.
- The note of a stopping gateway: salvage and two rebuilds work after the log's end is lost.
- A paused member beside new connections: a PUT took 1.4 s at most.
- bug-guard-gives-up-on-a-slow-bucket: as its entry says, at 2.2 s a request a restarted gateway's first PUT gets 503.
- bug-copy-is-refused-late: holds. Of 48 copies at once at 20 MB/s, 12 succeeded, as at ced245f; the answers came later.

Only read: the admin port, the line for each linked bucket, dear batches, guests that cannot list, the repeated etcd write, and the handover. The date rule has not changed since e9fbed9.

### Test changes (judged by reading)
Accepted, as strict or stricter:
- the model's shortcut for expiries, which only drops explanations; the window of a backlog; --strict, --late and the aimed episodes;
- the planted bugs' new forms and episodes; the watchdog test's end; the stalled client; the simulation's check of copies; the restored limits; the rigs' small changes;
- 501 for PutObjectAcl on a linked bucket;
- the excuses for a write that outlived its key, and for a copy onto itself that was overtaken. Both are narrow;
- in judge.py: a SlowDown prolongs no doubt, each refused key of a batch must be in doubt, and slow successes are not excused.

Stricter, but wrong:
- `keepsData` in the checker and `rebuilds` in judge.py take a killed majority for no rebuild. It is one (docs/guide/catalog.md): after two or three members were killed, fresh linked keys got SlowDown for 45 and 48 s. So both can fail a sound run. One run of `majority-kill` with `--linked` did not meet that, and CI's linked run kills no member. Kill should count as a rebuild in both.

Not as strict, and not recorded in test-changes.md:
- `TestStrangersHoldFewConnections` opens 1,400 connections for 600, because the port now takes 1,280 for 256. It follows a deliberate change, but strangers may hold five times as many.

Also: the planted "linked read that goes on in a new version" is still demanded of the checker, which is said to meet it seldom. `make planted` will then mostly fail.
