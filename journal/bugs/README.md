# Bugs

Each entry says what happened, how it was found, and what was tried. [The known issues](../../docs/known-issues.md) list those that are still open.

- [The abort of an old upload outlived its lifecycle rule](abort-outlives-its-rule.md)
- [An Abort in one bucket destroyed the parts of an upload in another](abort-reaches-another-buckets-upload.md)
- [A write was acknowledged beyond a gap in the log, and no rebuild applied it](acknowledged-beyond-a-gap.md)
- [With `AWS_ENDPOINT_URL` set, an agent's calls to STS were meant for Amazon](agent-asks-amazons-sts.md)
- [Through an agent, a linked read stalled for over 3 s when its gateway lost the bucket](agent-hedges-too-late-for-a-linked-read.md)
- [An agent never took up a new secret of the same access key](agent-keeps-an-old-secret.md)
- [An agent kept each ticket twice, and passed its memory limit](agent-keeps-each-ticket-twice.md)
- [An agent kept sending linked writes to the one gateway that could not serve the link](agent-keeps-to-a-gateway-without-its-link.md)
- [Over HTTPS, an agent whose first gateway was gone never got a key again](agent-over-https-keeps-to-a-dead-gateway.md)
- [An agent gave its client 400 or 403 for a fault of its own](agent-passes-on-its-own-refusal.md)
- [An agent served bytes that no gateway had judged for their reader](agent-serves-bytes-that-nobody-judged.md)
- [An agent whose key had ended never got another through a balancer](agent-stranded-behind-a-balancer.md)
- [An agent answered 200 to a PUT of the key `_mayfly/ready`, and stored nothing](agent-swallows-a-key.md)
- [An agent waits without a limit for a write's answer that a proxy holds back](agent-waits-for-a-held-answer.md)
- [An agent had no limit if a proxy stopped taking a body](agent-waits-for-a-stalled-proxy.md)
- [An agent's own headers counted against its client's 8 KiB](agents-headers-count-against-the-client.md)
- [An agent's renewal voided its running downloads, if its profile had moved to a second key](agents-new-key-voids-its-tickets.md)
- [An agent's restart refused all connections for 30 s if one reader was slow](agents-restart-shuts-clients-out.md)
- [A guest's download ended if another guest lost the object just before it was replaced](another-guests-loss-ends-a-download.md)
- [A backup that was copied over a store opened in its place](backup-copied-over-a-store.md)
- [A backup took spoilt bytes, and deleted the last sound version](backup-copies-spoilt-bytes.md)
- [PUTs of one linked key were refused in a crowd, and beside a direct writer](crowd-on-one-linked-key-is-refused.md)
- [The time of a download hid an overwrite of that second](download-time-hides-a-write-of-its-second.md)
- [Batches that had been given up kept the leader's queue full](given-up-batches-fill-the-queue.md)
- [A write that a proxy held up could undo a later call, if its client's clock was ahead](held-write-of-a-fast-clock.md)
- [A Complete that was held up undid a later call, if its client's clock was behind](late-complete-of-a-slow-clock.md)
- [A linked bucket refused three writes for the way in which the gateway sent them](linked-bucket-refuses-what-the-gateway-sends.md)
- [An overwrite broke a linked download in five ways, and a short outage a warm one](linked-download-is-secured-in-many-ways.md)
- [A linked object under a customer's key could be neither deleted nor replaced](linked-object-under-a-customers-key-stays.md)
- [In a link, two uploads of one second whose parts collided in MD5 passed for one version](linked-uploads-of-one-second-pass-for-one.md)
- [A lost early part was reported once, to whoever asked](lost-early-parts-are-reported-once.md)
- [A guest's ticket outlived its revocation after a rename, and an edit in place revived one](guest-ticket-outlives-a-rename.md)
- [Lists of ETags in a DeleteObjects took a gateway past its memory limit](lists-of-etags-in-a-batch-fill-memory.md)
- [After a restore, the date of a lost version passed for the restored one](lost-versions-date-passes-after-a-restore.md)
- [A mount's write undid a tagging in a link, and put an encrypted file's bytes into the log](new-bytes-lose-tags-or-encryption.md)
- [Writes were acknowledged beyond an entry that only a copy of the bucket had](only-the-gateway-searched-for-gaps.md)
- [A store that 62376a93 had salvaged, or a backup of one, could lose the source of an open copy](old-salvage-leaves-copies-uncounted.md)
- [A mount's open files shut every task out of its agent](open-files-shut-an-agent.md)
- [Objects under the bucket's default KMS key were kept on agents' disks](default-kms-key-on-agents-disks.md)
- [A read that failed looked like the end of a mounted file](a-failed-read-ended-a-mounted-file.md)
- [A backup that had been overtaken copied spoilt segments over the finished one's](overtaken-backup-spoils-the-next.md)
- [A backup or an export held writes that the store never made](backup-holds-writes-that-never-happened.md)
- [An export passed over an entry that had only its copy, and exited with 0](export-passes-over-a-lone-copy.md)
- [A part of a linked upload gets 503 if its client pauses for 20 s](paused-linked-part-fails.md)
- [Paused tasks, and a linked key's first read, kept reads at a full gateway](reads-that-could-not-spill.md)
- [In a link's outage, pages' warm reads got 503 or stalled](pages-wait-for-a-links-cors-rules.md)
- [After a rebuild of the catalog, an instance that had missed an eviction could serve the object](rebuilt-catalog-forgets-an-eviction.md)
- [A copy that 505ead59 had refused puts its sound target in doubt at a rebuild](refused-copy-is-doubted-at-an-upgrade.md)
- [Opening a backup could erase the only copy of its objects](opened-backup-expires-its-objects.md)
- [Commands erased or overwrote files and objects that they had not made](commands-erase-what-they-did-not-make.md)
- [A null in a config file meant the default, in silence](null-in-a-config-file.md)
- [A finished backup could be of no use](backup-is-finished-but-does-not-open.md)
- [A backup, or another store, could be linked for writing](backup-is-linked-for-writing.md)
- [A store that had lost data replaced the backup that still had it](backup-is-replaced-by-a-store-that-lost-data.md)
- [A backup does not notice bytes that have rotted in its target](backup-misses-rot-in-its-target.md)
- [A backup was taken from a bucket that the members refused](backup-of-a-refused-bucket.md)
- [A paused backup deleted another store's backup](backup-outlasts-an-emptied-target.md)
- [A segment on the wrong server counted as present](backup-takes-servers-in-another-order.md)
- [Without a scratch disk, a prompt DeleteObjects of 1,000 keys fails](batch-delete-without-a-scratch-disk.md)
- [After batches of deletes, a small catalog stayed full for good](batch-deletes-fill-a-small-catalog.md)
- [In an outage, batch deletes that have waited for room were refused late](batch-is-refused-late.md)
- [A users file with one slip revoked nothing](broken-users-file-revokes-nothing.md)
- [Running nodes followed the bucket's address to an empty bucket, or to another store](bucket-changes-under-running-nodes.md)
- [When the bucket was put back to an earlier state, gateways that had seen later entries served the earlier ones](bucket-put-back.md)
- [Any user could fill the catalog for good with lifecycle rules](bucket-settings-fill-the-catalog.md)
- [A leap of the bucket's clock expires new objects](buckets-clock-leaps.md)
- [With a budget, reads from memory stall in an outage of the bucket](budget-stalls-reads-in-an-outage.md)
- [A burst of large settings could fill a catalog with a very small `--quota`](burst-fills-a-small-catalog.md)
- [A download through an agent broke off if the gateways were busy for 5 s](busy-gateways-break-a-download.md)
- [A copy onto itself that names a checksum can get 503 beside other writes](busy-key-starves-its-own-copy.md)
- [A deleted key's bytes were collected under the download of a paused gateway](bytes-collected-under-a-paused-gateway.md)
- [A deleted key's bytes were collected under an agent's download](bytes-collected-under-an-agent.md)
- [The checker calls a right history not linearizable, because its search runs out of time](checker-drowns-in-failed-expiring-puts.md)
- [The checker took a slow refusal for a failure](checker-misreads-a-slow-refusal.md)
- [The checker did not know of the rough profile's failures](checker-misses-the-rough-profiles-failures.md)
- [No run of the checker saw a store at its lasting level](checker-never-leaves-the-first-hour.md)
- [At a slow bucket, a write failed once a checkpoint had truncated the last entry found](checkpoint-at-a-slow-bucket.md)
- [Checks were loosened after they had failed](checks-were-loosened.md)
- [CI skipped the upgrades from real programs, and the tests on full cores](ci-skips-upgrades-and-full-cores.md)
- [A token's claim `Sub` passed for its subject](claim-in-another-case.md)
- [The AWS CLI took a refused copy onto itself for a success](cli-takes-a-refused-copy-for-a-success.md)
- [A node died when the reader of its log did](closed-log-ends-a-node.md)
- [While the bucket is down or slow, reads of cold objects fail the reads of what is in memory](cold-reads-fail-hot-ones.md)
- [Beside cold reads, writers get under 70 % of a slow bucket](cold-reads-take-the-writers-bandwidth.md)
- [256 operator's commands at once shut the admin port to its probes](commands-crowd-out-probes.md)
- [Just after an election, a write that had taken effect could get 503](commit-behind-an-election-is-not-found.md)
- [A right Complete got InvalidPart while a part was being sent again](complete-beside-a-repeated-part.md)
- [A Complete that stores its copied parts failed in three ways](complete-of-copied-parts-fails.md)
- [Completing an upload right behind its last part can take four trips to the bucket, and not one](complete-overtakes-a-confirmation.md)
- [Completes of copied parts that run at once can get QuotaExceeded although all fit](completes-at-once-exceed-a-quota.md)
- [A condition by date matched a later version](condition-by-date-takes-a-later-version.md)
- [At the bucket's rate limits, the leader's look for segments made cold reads fail](confirmations-crowd-out-reads.md)
- [`status` advised both to start a member and not to restart nodes](contrary-advice.md)
- [A contrived policy stalled other users' deletes for 9 s](contrived-policy.md)
- [In a copied bucket, untouched objects counted as modified](copied-bucket-makes-versions-late.md)
- [Copies and uploads answered as if no lifecycle rule applied](copy-and-complete-hide-the-expiry.md)
- [A copy ignored the redirect that it was given](copy-ignores-its-redirect.md)
- [A copy in parts joined two versions of its source, or cut a newer one short](copy-in-parts-joins-versions.md)
- [A copy onto itself in parts revived a key that was deleted meanwhile](copy-in-parts-revives-a-delete.md)
- [With the bucket cut off, a copy that moves bytes got its 503 after 18 s](copy-is-refused-late.md)
- [A copy of a busy source got 503](copy-loses-every-race.md)
- [A copy without a condition got 409 if its source was overwritten meanwhile](copy-of-a-busy-source-is-refused.md)
- [A node with a replica of the bucket, or another list of servers, passed for a right one](copy-of-the-bucket.md)
- [A copy of the store's bucket in a linked bucket made every gateway exit](copy-of-the-store-in-a-link-ends-gateways.md)
- [A copy went on after its linked source had dropped the reader](copy-outlasts-its-linked-source.md)
- [A copy or a Complete replaced a sound object with one under a disabled KMS key](copy-takes-bytes-of-a-disabled-key.md)
- [A damaged entry was not noticed while the catalog ran](damaged-entry-goes-unnoticed.md)
- [A damaged entry waited minutes for its repair](damaged-entry-waits-minutes-for-repair.md)
- [One damaged epoch record kept every catalog from opening](damaged-epoch-record.md)
- [A catalog whose first part was damaged could not be salvaged](damaged-first-part-cannot-be-salvaged.md)
- [A scratch disk that lost bytes broke off slow downloads](damaged-scratch-disk-breaks-downloads.md)
- [`Last-Modified` lay in the future, so `aws s3 sync` skipped an edit](date-lies-in-the-future.md)
- [The date of a signature refused writes that nobody had given up](date-of-a-signature-refuses-honest-writes.md)
- [One linked bucket that was cut off failed the cold reads of all others](dead-link-fails-a-sound-one.md)
- [A write that took effect long after its date was "not modified" since a download in between](delayed-write-is-not-modified.md)
- [A user could delete objects and leave no line in the access log](deletes-without-a-line.md)
- [A key that might write somewhere could add to the log with requests that were denied](denied-repeat-adds-to-the-log.md)
- [Two problems reached neither a log nor a metric](disagreement-raises-no-alarm.md)
- [The documents denied known losses, and contradicted each other](documents-promise-otherwise.md)
- [A write that is in doubt is committed again, and shares uncounted bytes](doubted-write-is-committed-again.md)
- [A very slow download through an agent broke if its gateway failed](download-outlasts-its-ticket.md)
- [Beside many downloads, an agent could not repeat an upload whose gateway died](downloads-leave-uploads-unprotected.md)
- [A drain failed requests on kept connections](drain-drops-kept-connections.md)
- [An orderly stop lost lines of the access log](drain-loses-lines-of-the-access-log.md)
- [A bucket whose clock drifted ahead was seconded by a client that only echoed it](drifting-bucket-is-seconded-by-an-echo.md)
- [Disabling an earlier KMS key stops all writes](earlier-key-stops-all-writes.md)
- [Disabling a target's earlier KMS key stopped all backups to it](earlier-key-stops-backups.md)
- [Members with notes of 505ead59 believe a diverged copy that was restarted once](earlier-notes-believe-a-restarted-copy.md)
- [A tiny object of an earlier release outlasts a KMS key that is no longer the bucket's default](earlier-tiny-object-outlasts-its-key.md)
- [An upload that a leader of 505ead59 opened could miss a PUT that was under way then](earlier-upload-misses-a-staged-write.md)
- [A 200 with an empty body, or with an error in it, passed for a success](empty-200-passes-for-success.md)
- [A lifecycle rule with an empty `And` was accepted, and would expire every object](empty-and-expires-everything.md)
- [An empty 200 from STS crashes every node](empty-answer-of-sts-crashes-nodes.md)
- [DeleteObjects took an empty condition for none](empty-condition-in-a-batch.md)
- [An empty page of the bucket's listing looped for ever, or was taken for an empty folder](empty-page-of-a-listing.md)
- [When the second of two servers came back on an empty disk, nothing said why writes failed](empty-second-server-is-not-reported.md)
- [A part was served under a disabled KMS key once another key was enabled again](enabled-key-frees-another.md)
- [A linked upload that ends at its bucket leaves its notes in the catalog](ended-linked-upload-leaves-notes.md)
- [`evict` reported success while instances that the owner did not know of still held the bytes](evict-misses-unknown-instances.md)
- [After a gateway's restart, `evict` of all that a shard held never succeeded](evict-never-ends.md)
- [`evict` exited with 0 although it found bytes in memory](evict-succeeds-with-bytes-in-memory.md)
- [Evicted objects were served from memory again after a restart](evicted-bytes-come-back.md)
- [`mayfly expire --set` left a shorter rule deleting](expire-leaves-the-shorter-rule.md)
- [An export of a backup went on in the next backup](export-mixes-two-backups.md)
- [An export gave a store as it was before its upgrade](export-reads-the-log-before-an-upgrade.md)
- [An export changed a default type, skipped changed objects, and left folders unsynced](export-small-slips.md)
- [An export took a store that served for stopped, if its members could not write to the bucket](export-takes-a-serving-store-for-stopped.md)
- [An export takes a store that is silent as a whole for stopped](export-takes-a-silent-store-for-stopped.md)
- [Writes that failed in an outage of the catalog stopped the sweep](failed-commits-stop-the-sweep.md)
- [A client took a copy that failed after 10 s for a success, and deleted its source](failed-copy-is-taken-for-a-success.md)
- [A gateway that fails after a linked change keeps its key locked](failed-gateway-keeps-a-linked-key.md)
- [Without the right to delete, nothing was collected and nothing was reported](failing-collector-goes-unreported.md)
- [A gateway that had just started dated writes by a fast bucket](fast-bucket-after-a-restart.md)
- [If the object server's clock was fast, Last-Modified was in the future](fast-clock-of-the-bucket.md)
- [A paused agent, or a gateway without the bucket, held up others' changes of the linked keys that it was changing](faulty-node-holds-linked-keys.md)
- [The users and links files dropped a limit that was null or given twice](files-drop-a-limit.md)
- [A new agent's first download broke off when its gateway died](first-download-has-no-ticket.md)
- [One start of the first release let other old releases into an upgraded store](first-release-lifts-the-fence.md)
- [A catalog of the first release that was left running served old data beside its successor, and acknowledged writes that were lost](first-release-runs-on-beside-its-successor.md)
- [Members of the first release that were started on an upgraded store took its id](first-release-takes-the-id.md)
- [The first write after a snapshot was acknowledged by the restored store, without its bytes](first-write-after-a-snapshot.md)
- [With a bucket that took over 2 s a request, a write on a new connection could get 503](first-write-to-a-slow-bucket.md)
- [An agent's first write to a bucket stayed at a gateway that had lost the store's bucket](first-write-waits-at-a-slow-gateway.md)
- [`--network-gbit NaN` was accepted, and broke the status](flag-is-not-a-number.md)
- [A flipped bit in an epoch record gave the store another id, or kept it from opening](flipped-bit-in-an-epoch-record.md)
- [One foreign object beside the checkpoints stopped every rebuild](foreign-object-stops-rebuilds.md)
- [The access log could name another source than the one that was copied](forged-copy-source.md)
- [A held PUT revived a deleted key once the catalog had forgotten the delete's date](forgotten-date-revives-a-key.md)
- [A copy in parts cut its source short once the catalog had forgotten a delete](forgotten-delete-cuts-a-copy.md)
- [Members that spelt the bucket's endpoint differently formed no store, and logged no reason](founders-in-other-words-wait-in-silence.md)
- [Four slips around commits](four-slips-around-commits.md)
- [After salvage nothing named the lost writes' bytes, and `fsck --repair --skip-rebuild` did nothing in silence](fsck-hides-the-lost-writes.md)
- [fsck passed a bucket that no rebuild would accept](fsck-ignores-a-mark-beyond-the-log.md)
- [fsck passed an object whose segment was cut short, or had changed bytes](fsck-passes-spoilt-segments.md)
- [`fsck --read` called sound objects spoilt during an outage](fsck-takes-failed-reads-for-damage.md)
- [`fsck --read` called a sound object spoilt after one garbled download](fsck-believes-one-download.md)
- [In a full catalog, an object's grant could not be revoked](full-catalog-keeps-a-grant.md)
- [A full catalog refused every linked Complete](full-catalog-refuses-a-linked-complete.md)
- [On overloaded cores, requests can fail with no node at fault](full-cores-fail-requests.md)
- [On full cores, requests stall for longer than the promised 3 s](full-cores-stall-requests.md)
- [Beside a silent gateway, a very large store collected nothing](full-filter-stops-all-collection.md)
- [A full pool served 94 % of a simulated day's bytes from memory, where the goal is 95 %](full-pool-serves-less-from-memory.md)
- [If a proxy sent one running node to a copy of the bucket, writes were acknowledged there for up to 10 s](gateway-led-to-a-copy.md)
- [A gateway that was refused only its reads of the log stayed ready, and acknowledged nothing](gateway-may-not-read-the-log.md)
- [A gateway passes its memory limit](gateway-passes-its-memory-limit.md)
- [A gateway that could store no segment stayed ready, if its small probe got through](gateway-that-stores-no-segment-stays.md)
- [A gateway that can store only small segments stays ready](gateway-that-stores-only-small-segments-stays.md)
- [No agent could use a gateway that was advertised under its `--domain`](gateway-under-its-domain-shuts-agents-out.md)
- [A gateway whose writes to the bucket vanished stayed ready](gateway-whose-writes-vanish.md)
- [Gateways with different `--max-instances` were no problem to `status`](gateways-disagree-in-silence.md)
- [Gateways that are upgraded first do not save a write that 505ead59 has cancelled](gateways-first-miss-a-cancelled-write.md)
- [A backup exited with 0 though it knew that it might lack a write which 505ead59 had cancelled](backup-hides-a-cancelled-write.md)
- [A full catalog that had been emptied refused writes for five more minutes](given-up-scan-keeps-a-catalog-full.md)
- [With a bucket that took over 2 s a request, no gateway became ready](guard-gives-up-on-a-slow-bucket.md)
- [A guest who was taken out of an object's ACL could still read it with a ticket](guest-keeps-a-ticket.md)
- [A guest's ticket outlived its object's return as a private one, and ended with a wider ACL](guest-ticket-outlives-a-return.md)
- [A guest's ticket that had ended with its grant worked again once the key was deleted or replaced](guest-ticket-revived.md)
- [A hostile instance changed an object in the bucket, through a copy](hostile-instance-changes-the-bucket.md)
- [A hostile instance could give a reader wrong bytes](hostile-instance-deceives-readers.md)
- [In a full fleet, the tail of a hot object stayed in the bucket](hot-tail-stays-in-the-bucket.md)
- [After one hung read of the users file, nothing was revoked or reported](hung-read-of-the-users-file.md)
- [A scratch disk that hung made some writes hang for as long](hung-scratch-disk-hangs-requests.md)
- [After large uploads alone have hung for 30 s, large writes fail for 25 s more](hung-upload-delays-the-recovery.md)
- [An idle leader kept an intent of the one before until its first command](idle-leader-keeps-an-intent.md)
- [An idle Requester Pays or anonymous link was checked every second](idle-link-is-checked-for-ever.md)
- [An idle store did not report the problems of its functions](idle-store-misses-its-functions.md)
- [A rule that led to Intelligent-Tiering's archive passed for harmless](intelligent-tiering-archives-unseen.md)
- [After an interrupted salvage, the next backup erased the last copy of the lost write](interrupted-salvage-costs-the-backup.md)
- [One instance's inventory swelled the directory without bound](inventory-swells-the-directory.md)
- [A sound token was called invalid while its issuer's keys were away](issuers-outage-is-called-an-invalid-token.md)
- [A key that the server had taken, but did not have, stopped the log for good](key-taken-but-absent.md)
- [KMS's rate limit broke linked downloads in mid-body](kms-rate-limit-breaks-a-linked-download.md)
- [A test of the members could not fill its tables on busy cores](large-batch-starves-in-a-test.md)
- [At a slow bucket, two large Completes made small copies fail](large-completes-keep-small-copies-out.md)
- [Through a crowded agent, a download of an object of many parts ended with its gateway](large-download-has-no-ticket.md)
- [One bucket's large expiry stopped all expiry](large-expiry-stops-all-expiry.md)
- [A linked copy can lose its source time after time](large-linked-copy-is-starved.md)
- [If the log's last entry was lost before it had a mark, an acknowledged delete reappeared](last-entry-lost-without-a-mark.md)
- [Of three members that are given another number of servers, the last does not exit](last-member-with-a-wrong-list-stays.md)
- [A failed linked Complete came back after an acknowledged PUT, if a delete landed and its abort did not](late-abort-revives-a-failed-complete.md)
- [At a bucket that is 2 s late and refuses 30 % of GETs, a crowd of cold reads fails](late-and-throttling-bucket-fails-reads.md)
- [At a bucket that is seconds late, a crowd of cold reads that fills the gateway's memory can fail](late-bucket-fails-a-crowd-that-fills-memory.md)
- [If the bucket's GETs are 1.5 s late, half of 400 cold readers get SlowDown](late-bucket-refuses-cold-reads.md)
- [A rename moved another key than it named](rename-drops-a-leading-slash.md)
- [A rename happened twice for one client token](rename-happens-twice.md)
- [A rename replaced a sound object with one under a disabled KMS key](rename-ignores-a-disabled-key.md)
- [Renames took a full catalog past its limit](renames-pass-the-disk-limit.md)
- [A repeated Complete in a link said that nothing was changed, although it had taken effect](repeated-linked-complete-denies-its-effect.md)
- [The old bytes of a replaced linked object outlasted their KMS key](replaced-linked-object-outlasts-its-key.md)
- [Reports and bills counted the wrong things, and kept strangers' names](reports-count-the-wrong-things.md)
- [A gateway that was started just after a salvage became ready, and then answered 503](salvage-ends-before-the-members-notice.md)
- [A bucket's clock that was behind when a gateway started had fresh objects expired](slow-bucket-clock-expires-fresh-objects.md)
- [boto3 with a slow clock failed every attempt at a call that named two contested keys](slow-clock-fails-on-two-keys.md)
- [An agent shares nothing between slow readers](slow-readers-share-nothing.md)
- [A late checkpoint deleted tables that rebuilt members were still downloading](late-checkpoint-takes-the-rebuilt-tables.md)
- [A copy that was given up took a later source, and a DeleteBucket took a bucket that was emptied since](late-copy-and-late-delete-bucket.md)
- [boto3 and the AWS CLI crashed on the late error of a long copy, and did not try again](late-copy-error-is-not-retried.md)
- [A DELETE that had been given up could remove a key in doubt](late-delete-takes-a-key-in-doubt.md)
- [A dead leader's late entry cancelled an acknowledged write](late-entry-cancels-an-acknowledged-write.md)
- [A late entry stayed undecided in an idle store, so backups failed and an export guessed](late-entry-stays-undecided.md)
- [A paused backup's manifest hid the next backup in an emptied target](late-manifest-hides-a-backup.md)
- [A backup that was half synced over an earlier one was served as that one](half-synced-backup-passes-for-strays.md)
- [A write that a proxy had held undid a delete, if the delay had grown in small steps](late-write-behind-a-growing-queue.md)
- [A write that was as late as a clock was slow got a stale 304](late-write-beside-a-slow-clock.md)
- [A write that a direct client gave up undid a later one](late-write-of-a-direct-client.md)
- [A write that a proxy had held undid a delete, although its connection had carried writes on time](late-write-on-a-prompt-connection.md)
- [Two lists of promises disagreed on late writes and clocks](late-write-without-a-sign.md)
- [A write that a proxy had held undid a delete, because another late write had just used its connection](late-writes-share-a-connection.md)
- [A leader that was refused only `log/` stopped all writes, and kept leading](leader-refused-only-the-log.md)
- [A leader that reached the log but not the segments went on leading, and writes got 503](leader-without-the-segments.md)
- [The download of a deleted key broke off if its gateways restarted while its agent was paused](lease-lost-in-a-pause.md)
- [A record of leases or pins under a disabled KMS key stopped collection, or the saving of pins](disabled-key-stops-collection.md)
- [A probe that is left in the bucket fails all later ones](leftover-probe-fails-all-others.md)
- [A restored store that was restarted early reported "sweep stopped"](leftovers-stop-the-sweep-after-a-restart.md)
- [A lifecycle rule with a misplaced filter expired the whole bucket](lifecycle-filter-ignored.md)
- [A lifecycle rule on the store's bucket would delete acknowledged data](lifecycle-rule-deletes-data.md)
- [A link dropped two headers that clients go by](link-drops-two-headers.md)
- [A copy that a linked bucket answered with 304 got 200](linked-304-for-success.md)
- [While a link was rolled out, a gateway that lacked it answered 404 for objects that exist](linked-404-during-a-rollout.md)
- [GetObjectAttributes told a linked date that a later version could get](linked-attributes-tell-an-open-date.md)
- [On versitygw, a key with a backslash changed an immutable object](linked-backslash-hides-a-way-out.md)
- [DeleteObjects was answered while some of its deletes were still on their way to a linked bucket](linked-batch-leaves-deletes.md)
- [A linked batch delete that failed halfway was logged as deleting nothing](linked-batch-logs-no-deletes.md)
- [A linked DeleteObjects got 503 as a whole when a second of its keys was stuck](linked-batch-tries-twice.md)
- [A crowd of large batch deletes in a linked bucket failed other writes](linked-batches-swamp-the-catalog.md)
- [A linked write that waited for its key and then met a hung request got no answer for over 30 s](linked-change-hangs-in-sum.md)
- [An object was stored in a linked bucket with `Content-Encoding: aws-chunked`](linked-chunked-label.md)
- [A linked Complete can get 409 for Mayfly's own condition](linked-complete-conflicts.md)
- [A linked Complete that failed after the bucket's 200 was logged as a success](linked-complete-fails-late.md)
- [On versitygw, a Complete with a wrong checksum was accepted](linked-complete-ignores-its-checksum.md)
- [A gateway served a linked object that a long Complete had replaced under a new immutable prefix](linked-complete-outlasts-the-handover.md)
- [A linked Complete that outlasted its lock revived a deleted key](linked-complete-revives-a-key.md)
- [On versitygw, a linked Complete was acknowledged although it had made no object](linked-complete-that-made-nothing.md)
- [A linked Complete that lost races to direct writers stalled for over 3 s](linked-complete-waits-for-each-note.md)
- [On versitygw, some linked keys could never be written again](linked-condition-never-holds.md)
- [On versitygw, a deleted version met a client's conditions, and a copy onto itself revived it](linked-conditions-over-a-marker.md)
- [A copy to or from a linked bucket lost its source's checksum](linked-copy-drops-checksum.md)
- [A copy from under an immutable prefix dropped its source's tags](linked-copy-drops-later-tags.md)
- [A copy into a linked bucket dropped its source's redirect](linked-copy-drops-the-redirect.md)
- [A copy from a linked bucket got 403 after a passing denial, or 405 if its source had just been deleted](linked-copy-gets-403-or-405.md)
- [A copy of a linked object had the bytes of one version and the tags of another](linked-copy-mixes-tags.md)
- [A copy onto itself in a linked bucket brought back old bytes or old tags](linked-copy-onto-itself.md)
- [On versitygw, a copy of a key that was being written got its bytes and no tags](linked-copy-precedes-the-tags.md)
- [A slow linked copy told a date that its object did not have](linked-copy-tells-an-early-date.md)
- [A linked copy told a date that a later version could get](linked-copy-tells-an-open-date.md)
- [A linked DELETE waited out a cut of the bucket, where it should have been refused within 10 s](linked-delete-outwaits-an-outage.md)
- [After a passing denial, a link answered 403 "Requester Pays"](linked-denial-passes-for-requester-pays.md)
- [A linked PUT that the bucket refused early got 503 in place of the refusal](linked-early-refusal.md)
- [`mayfly warm` never ended after an empty page of a linked bucket's listing](linked-empty-page.md)
- [When a link was pointed at a copy of its bucket in a rolling restart, writes through the old gateways stayed behind](linked-endpoints-differ-in-a-rollout.md)
- [Equal changes of a large versioned key got SlowDown at once](linked-equal-changes-meet-a-snapshot.md)
- [On versitygw, a read of a busy linked key could have one version's bytes and another's ETag](linked-etag-of-another-version.md)
- [A HEAD or a copy got 400 or 403 when a link's credentials had expired](linked-expired-credentials.md)
- [A file that versitygw gives no ETag could not be read through a link](linked-file-without-etag.md)
- [An acknowledged delete of an empty folder in a linked bucket was never sent](linked-folder-stays.md)
- [A gateway that its linked bucket refused answered 403, also through agents](linked-gateway-shut-out.md)
- [A change of a locked linked key stalled for over 3 s if its HEAD was held up](linked-head-and-wait-add-up.md)
- [Two kinds of linked copy believe a HEAD's bare refusal](linked-head-refusal-is-believed.md)
- [A linked read hung if the bucket sent headers and no body](linked-headers-only.md)
- [On versitygw, a write with `If-None-Match: *` replaced a file that a program had put there](linked-if-none-match-replaces-a-plain-file.md)
- [A change of immutable prefixes that was interrupted skipped its wait, and a gateway served a stale object](linked-interrupted-declaration.md)
- [On versitygw, a slow Complete whose gateway had died revived a key that was deleted since](linked-join-outlasts-its-lock.md)
- [Of racing PUTs of over 1 GiB to one linked key, the losers get SlowDown](linked-large-put-loses-a-race.md)
- [While versitygw saved a large version, a failed PUT of another key waited, and revived that key](linked-large-version-holds-up-other-keys.md)
- [On versitygw, a failed change of a large versioned object undid a later one](linked-large-version-outlasts-its-lock.md)
- [A gateway that was paused for longer than its lock could still complete a linked PUT](linked-last-byte-outlives-a-pause.md)
- [A linked Abort or Complete that had failed took away a later, acknowledged part](linked-late-abort.md)
- [In a linked bucket, a write that failed undid a later, acknowledged one](linked-late-write.md)
- [On versitygw, a linked listing told the link's access key](linked-listing-tells-an-access-key.md)
- [After a majority's cut, changes of linked keys were refused for up to 15 s more](linked-lock-call-is-lost.md)
- [One locked key failed a whole DeleteObjects in a linked bucket](linked-lock-fails-a-batch.md)
- [A linked key was refused for over 60 s after a write that its client had given up](linked-lock-outlasts-its-minute.md)
- [Restarting the gateways began a linked lock's 45 s anew](linked-lock-outlasts-restarts.md)
- [After one member's pause, a linked key was refused for 45 s, though no write of it had failed](linked-lock-outlives-its-change.md)
- [A gateway that alone had lost a linked bucket kept getting agents' writes](linked-lost-by-one-gateway.md)
- [After a Complete had lost its answer, its linked key was never remembered under an immutable prefix](linked-lost-complete-keeps-a-key-unremembered.md)
- [On a server other than S3, a Complete that is never answered locks its key for almost six minutes](linked-lost-complete-locks-for-minutes.md)
- [On versitygw, a malformed document of tags removed a linked object's tags](linked-malformed-tags.md)
- [A linked bucket that was missing gave NoSuchKey for its objects](linked-missing-bucket.md)
- [When a link was given another tenant's credentials in a rolling restart, writes through the old gateways stayed behind](linked-move-behind-one-address.md)
- [On versitygw, a move of a linked object into a folder that is a symbolic link to its own lost it](linked-move-through-a-symbolic-link.md)
- [On versitygw, a move of a linked object to another spelling of its key lost it](linked-move-to-another-spelling.md)
- [While a link was rolled out, a gateway that lacked it created a bucket of that name](linked-name-is-created-during-a-rollout.md)
- [A linked name was freed while every gateway that linked it was down](linked-name-is-freed-too-soon.md)
- [A gateway that was paused served a link whose name had been freed and reused](linked-name-is-reused-beside-an-absent-gateway.md)
- [A link that is dropped in the very upgrade from 11bfd11 keeps its name](linked-name-outlasts-an-upgrade.md)
- [If-Modified-Since gave 304 for a linked object that had been replaced within the second](linked-not-modified.md)
- [After a move, a gateway with another spelling of the old endpoint took the link back for all](linked-outdated-spelling-takes-the-link.md)
- [An overwrite broke off a linked download that the bucket itself would have finished](linked-overwrite-breaks-download.md)
- [A linked download broke off at an overwrite, though its gateway held the rest](linked-overwrite-is-hidden-by-a-later-failure.md)
- [An agent left the only gateway that had the rest of a replaced linked object](agent-leaves-the-last-source.md)
- [s3fs and s3cmd reported a linked batch as deleted, though keys were left](linked-batch-hides-a-slowdown.md)
- [A linked bucket refused every `x-amz-expected-bucket-owner`](link-refuses-any-expected-owner.md)
- [Metadata that ends in a no-break space can get 503 in a linked bucket](link-does-not-sign-a-no-break-space.md)
- [A read by `partNumber` under an immutable prefix needs its bucket](linked-part-is-not-read-from-memory.md)
- [A linked read whose answer takes over 3 s to begin gets 503 at every try](late-linked-answer-is-never-awaited.md)
- [A failed linked UploadPart replaced its acknowledged repeat, under KMS](linked-part-changes-its-etag.md)
- [On versitygw with a slow disk, a large copy into a linked bucket could never finish](linked-part-copy-lists-all-parts.md)
- [A linked read that was passed on did not outlive its gateway, or its connection to the bucket](linked-passed-on-read.md)
- [On versitygw with `--default-etag`, a copy of a plain file onto itself got 404](linked-plain-file-is-reported-absent.md)
- [Over a linked file without an ETag, a copy onto itself or a late PUT undid an acknowledged write](linked-plain-file-unprotected.md)
- [While a change of immutable prefixes was rolled out, a gateway served an object that another had replaced](linked-prefixes-differ-in-a-rollout.md)
- [A proxy whose clock was 30 s behind stopped all writes to a linked bucket](linked-proxy-with-a-slow-clock.md)
- [On versitygw, a PUT over a delete marker was sent with no condition](linked-put-over-a-marker.md)
- [A gateway could hang up on a linked Complete whose answer began at once](linked-quick-answer-is-hung-up-on.md)
- [A linked read that loses a race with an overwrite can stall for over 3 s](linked-read-stalls-across-an-overwrite.md)
- [A linked change that the bucket rightly refused got 503 for ever](linked-refusal-taken-for-a-race.md)
- [A gateway that its linked bucket refused kept contested keys from the others for over 4 s](linked-refused-gateway-holds-keys.md)
- [With versitygw's `--data-integrity-etag`, the repeat of a successful Complete got NoSuchUpload](linked-repeat-with-checksum-etags.md)
- [Two broken connections cost a linked PUT its condition](linked-resets-drop-the-condition.md)
- [`s3cmd mv` into a linked bucket reported a failure](linked-s3cmd-mv.md)
- [On versitygw, a failed change can undo a later one if the server's disk stalls, or it waits behind a direct writer's large version](linked-server-applies-a-change-late.md)
- [With versitygw's `--sidecar`, a linked read can give the old bytes under the new ETag](linked-sidecar-etag-before-bytes.md)
- [A batch of deletes in a slow linked bucket was silent for over 30 s](linked-silent-batch.md)
- [On versitygw, a slash at the end of a key got round a policy on its tags](linked-slash-passes-a-policy.md)
- [If a linked server's files were dated by a clock that was behind its own, memory could keep a replaced version](linked-slow-file-clock.md)
- [A linked upload failed if its client was slow, or the server joined its parts in silence](linked-slow-upload.md)
- [A name that a link had once used, and that had followed the data, hid its move](linked-stale-alias-hides-a-move.md)
- [A write that Mayfly refused left a truncated object in a linked bucket](linked-truncated-object.md)
- [On versitygw, a copy over an equal file in a large folder was refused](linked-twin-in-a-large-folder.md)
- [`If-Unmodified-Since` let a later linked version of the same second pass](linked-unmodified-since.md)
- [Clients that did not read their answers took every place for linked requests](linked-unread-answers.md)
- [A condition that could not be read deleted or replaced a linked object](linked-unreadable-condition.md)
- [An upload's id reached files outside a linked bucket](linked-upload-id-is-a-path.md)
- [`If-Unmodified-Since` mixed two versions of a linked key, if the later was uploaded in parts](linked-upload-is-dated-by-its-start.md)
- [Overlapping reads of a busy linked key can be told one date for two versions](overlapping-linked-reads-share-a-date.md)
- [A linked read mixed two versions of one second, or stayed stale](linked-versions-of-one-second.md)
- [A linked change behind a holder that has just been cut off can stall for over 3 s](linked-wait-adds-to-an-election.md)
- [A change of a locked linked key stalled for a little over 3 s across an election](linked-wait-and-election-add-up.md)
- [Warm reads under an immutable prefix did not outlast an outage](linked-warm-read-fails-in-an-outage.md)
- [A linked write dropped its condition or its short signature if the server objected](linked-write-drops-its-guards.md)
- [On a server that never ends a silent upload, a PUT that a proxy holds for longer than its lock can still undo a later change](linked-write-held-for-minutes.md)
- [A PUT was acknowledged in a bucket that was no longer linked](linked-write-lands-where-the-link-led.md)
- [A linked write through an agent can wait for over 3 s at a gateway that is cut off](linked-write-waits-at-a-cut-gateway.md)
- [A read of a linked object under two seconds old got other answers than a later one](linked-young-read-differs.md)
- [Nobody could be taken off a link after a hung read, a lost profile or a deleted file](links-file-stops-revoking.md)
- [GetObjectAttributes listed a part under a number that read another](listed-part-is-another-part.md)
- [After six listings of buckets that had been made anew, a gateway refused all listings](listing-keeps-its-turn.md)
- [A listing renamed a key with a control character, and its next page skipped others](listing-renames-a-key.md)
- [A listing waited behind a crowd that listed the same prefix](listing-waits-behind-its-own-prefix.md)
- [Many listings at once take a gateway or a member past any memory limit](listings-exhaust-memory.md)
- [A crowd that listed one prefix held up every other listing of its bucket](listings-wait-behind-a-crowd.md)
- [A copy of a running store opened with objects that had no bytes, and `status` found no problem](live-copy-opens-with-holes.md)
- [A salvage, and the search for a restore, overlooked loans](loans-were-not-counted.md)
- [A PUT of a linked key that was locked crashed its gateway](locked-key-crashes-gateways.md)
- [A copy that has moved bytes for 10 s is not repeated when its gateway fails](long-copy-is-not-repeated.md)
- [The look for a backup in a linked bucket erred both ways](look-for-a-backup-errs.md)
- [After both objects of an entry are lost, writes are refused for a whole scan](lost-entry-refuses-writes-for-a-scan.md)
- [Made-up ids of earlier tries filled the catalog for good](made-up-repeats-fill-the-catalog.md)
- [A change of a linked key that the bucket refused could abort another client's upload](malformed-change-aborts-an-upload.md)
- [After an interrupted upgrade, `fsck` missed the copy of a manifest](manifest-without-its-copy.md)
- [Slow readers of an object of many parts take a gateway or an agent past its memory limit](many-parts-exhaust-memory.md)
- [Readers of a bucket with many lifecycle rules took a gateway past its memory limit](many-rules-exhaust-memory.md)
- [In a bucket with many lifecycle rules, batches of deletes held up everybody's writes](many-rules-stall-the-log.md)
- [If the bucket stalls on dozens of objects that are being read, other cold reads wait too](many-stalled-reads-hold-up-others.md)
- [A lower `max_seconds` did not shorten keys that had been issued](max-seconds-spares-issued-keys.md)
- [A member deleted the record of a salvage that succeeded](member-drops-a-salvages-record.md)
- [A member with `--client-listen :2379` never voted again after a restart](member-listens-on-every-interface.md)
- [A member read the records of a whole group of entries at once, without a bound](member-reads-a-group-at-once.md)
- [A member whose disk had frozen said that it was led, and kept the others from founding an epoch](member-whose-disk-hangs.md)
- [Members believed a copy of the bucket that had gone its own way](members-believe-a-forked-bucket.md)
- [Members crash on disks that another program keeps full](members-crash-on-full-disks.md)
- [Members believed a bucket that was put back by a moment](members-forget-their-last-moment.md)
- [Memory served bytes for as long as it held them after their KMS key was disabled](memory-outlasts-a-disabled-key.md)
- [A backup that mends a rotted segment can take it from the finished backup](mend-takes-a-backups-segment.md)
- [Parts were served after their KMS key was disabled](middle-part-outlasts-its-key.md)
- [A version that was dated exactly at midnight expired a day before its header said](midnight-expires-a-day-early.md)
- [Nodes of different versions worked together, and the older ones ignored what they did not know](mixed-versions.md)
- [A model of the write gate fails by chance](model-forbids-the-gates-overdraft.md)
- [`s3cmd cp`, `mv` and `sync` out of a linked bucket reported a failure](s3cmd-copy-from-a-link-fails.md)
- [Slow uploads were dropped, and idle connections shut a gateway](slow-uploads-and-idle-connections.md)
- [Slow readers shut everybody out of linked buckets](slow-readers-take-all-places-of-links.md)
- [A bucket's clock that was under a minute behind shortened ages, and a fast gateway made true dates doubtful](small-lag-shortens-ages.md)
- [A test of linked writes failed by chance](stand-in-judges-a-links-dates.md)
- [A modest writer gets SlowDown beside a flood](modest-writer-refused-beside-a-flood.md)
- [After a move to a bucket that encrypts otherwise, objects claimed their old encryption](move-keeps-a-claim-of-encryption.md)
- [After the guide's move of a store, agents answered 503 for good](move-strands-agents.md)
- [A date that a refused condition has moved on can hide an edit from a sync](moved-date-hides-an-edit.md)
- [Over a narrow link, a backup or an export to a bucket stored nothing](narrow-link-stores-no-backup.md)
- [A running gateway whose bucket's name came to lead to a copy acknowledged writes for up to 10 s](new-connection-leads-to-a-copy.md)
- [A date that was read again after a 412 failed again](new-date-comes-after-the-refusal.md)
- [Members founded a new, empty store on a copy of a bucket that was not finished](new-store-on-an-unfinished-copy.md)
- [A PUT whose metadata ended in a no-break space got 403](no-break-space-spoils-a-signature.md)
- [Without hard links, members started and then rebuilt every 8 s](no-hard-links-ends-the-catalog.md)
- [Nodes renewed their AWS keys only once those had expired](nodes-renew-their-keys-too-late.md)
- [A client that quotes the time of its download can get a stale 304](not-modified-since-a-time-of-the-clients-own.md)
- [A note in the users file locked out the keys on both sides of it](note-ends-its-neighbours.md)
- [ListMultipartUploads with the prefix `u\0` listed the key `u`](nul-confuses-a-listing-of-uploads.md)
- [While the bucket stalled in mid-answer on one object, cold reads of all others waited for 26 s](object-stalls-in-mid-answer.md)
- [After a restore, a member with its old disk stops the right bucket](old-disk-stops-a-restored-bucket.md)
- [An old gateway that was left running through an upgrade could stop all collection](old-gateway-leads.md)
- [Before Linux 6.15, a reader beside a crowd of slow ones can wait 5 s](old-kernel-stalls-a-reader.md)
- [After an upgrade, or beside one fast clock, untouched objects counted as modified](old-objects-count-as-late.md)
- [After a failover and the way back, the members served the other bucket with no new restore](old-restore-admits-another-store.md)
- [After an upgrade, old agents gave their clients 421, or ignored the upgraded gateways](older-agent-passes-on-421.md)
- [One 403 from the bucket ended a member that was starting](one-403-ends-a-starting-member.md)
- [One damaged part of a checkpoint stopped all writes, and could not be salvaged](one-damaged-part-stops-all-writes.md)
- [One key's stalled requests shut a gateway](one-key-takes-every-connection.md)
- [One link's outage let another's objects be served after their KMS key was disabled](one-outage-excuses-every-key.md)
- [One 403 from the bucket failed every write that was waiting](one-rejection-fails-waiting-writes.md)
- [After one SlowDown, the appender slept in its loop for 5 s](one-slowdown-stalls-the-appender.md)
- [A direct write trusts the bucket in two ways](one-trip-trusts-the-bucket.md)
- [The lab's `cut_in` let new connections through](one-way-cut-leaks.md)
- [A starting gateway exited if one of its catalog addresses was wrong](one-wrong-address-ends-a-starting-gateway.md)
- [One gateway's wrong clock expired fresh objects, and hid a new version from If-Modified-Since](one-wrong-clock.md)
- [A linked Complete made an object of a part that it had not chosen, under KMS](other-bytes-pass-for-a-twin.md)
- [Functions that ran other code for a moment left memory empty for 15 minutes](other-code-rests-every-slot.md)
- [`x-amz-mayfly-part-count` copied other parts than it was asked for](part-count-copies-other-parts.md)
- [A pause of an agent broke its downloads](pause-of-an-agent-ends-its-searches.md)
- [A paused backup deleted bytes that the next one needed](paused-backup-deletes-a-kept-version.md)
- [A paused export took a version that was replaced before it began](paused-export-takes-an-old-version.md)
- [A gateway that was paused during `evict` served the objects from its cache](paused-gateway-misses-an-eviction.md)
- [A pause of the process fails linked downloads, and two tests of the directory](pauses-fail-tests.md)
- [Planted bugs escaped the checker](planted-bugs-escape.md)
- [A copy took another object if its source had a bare plus](plus-in-a-copy-source.md)
- [In some histories a pool left a stripe degraded for good](pool-does-not-converge.md)
- [A presigned copy got 501](presigned-copy-is-refused.md)
- [A Version 2 URL that was signed for one type stored another](presigned-type-altered.md)
- [One presigned upload could be turned into a lifecycle rule or an ACL](presigned-upload-empties-the-bucket.md)
- [Three small ways in which the product falls short of its promises](promises-that-fall-short.md)
- [A prompt write gets SlowDown because the scratch folder has gone](prompt-write-finds-the-disk-broken.md)
- [A proxy's own 404 passed for an absent key](proxys-404-passes-for-an-absent-key.md)
- [A proxy's 408 freed a linked key while its PUT was still on its way](proxys-408-frees-a-linked-key.md)
- [A bucket that was put back while a checkpoint was being written lost its restored log](put-back-during-a-checkpoint.md)
- [Tokens with a quoted expiry were refused](quoted-expiry-is-refused.md)
- [Among many writers of one key, copies and taggings got 503](racing-writers-are-refused.md)
- [At the bucket's rate limit, `status` said that sound members cannot use the bucket](rate-limit-passes-for-a-lost-bucket.md)
- [At the bucket's rate limit the commit log starves](rate-limit-starves-the-log.md)
- [At the bucket's rate limit, reads of the log left a third of the stored writes unconfirmed](confirmations-starve-writes-at-the-rate-limit.md)
- [A thousand leftover challenges hid the store's id](challenges-hide-the-epochs.md)
- [The commit simulation missed a loss, and a seed did not replay](simulation-does-not-replay.md)
- [The programs of `make peak` and `make crowd` no longer built](slow-motion-does-not-build.md)
- [A call that boto3 had given up passed for one with a slow clock, and undid a later call](steady-lag-passes-for-a-slow-clock.md)
- [Instances that were silent during an eviction brought the object back](strays-bring-an-evicted-object-back.md)
- [A copy without a condition failed while its source was being written](unconditional-copy-fails-beside-a-writer.md)
- [A presigned URL for ten bytes gave the whole object](unsigned-header-lifts-a-signed-one.md)
- [A sync never sent an edit that was made during its file's upload in parts](upload-is-dated-by-its-complete.md)
- [A client could not tell two versions with equal bytes apart](versions-had-no-id.md)
- [A copy in parts could be cut short after its client's PUT had given way](write-that-gave-way-cuts-a-copy.md)
- [CI failed on a fresh machine, for want of `nft`](ci-lacks-its-packet-filter.md)
- [rclone got 403 under the guide's policy for one prefix](rclone-cannot-write-its-prefix.md)
- [An agent kept its read-ahead for as long as a gateway stalled the download](read-ahead-is-kept-in-a-stall.md)
- [While readers fill the cores, writes get SlowDown from an idle bucket](readers-get-writes-refused.md)
- [Reads get SlowDown if the bucket cannot send each of them one cell within 28 s](reads-beyond-a-very-slow-bucket.md)
- [After instances are lost, reads fail if the bucket is at its rate limit or slow](reads-fail-at-the-rate-limit.md)
- [A rebuild believes a further server that has started on an empty folder](rebuild-believes-an-empty-server.md)
- [Right behind many batch deletes, a rebuild takes longer than the promised 20 s](rebuild-right-behind-batch-deletes.md)
- [A repeated write was looked for in entry 0](recall-names-no-entry.md)
- [A replaced immutable object outlasted a restart of every gateway](recalled-object-outlasts-restarts.md)
- [At the start of a storm, recovery could send the bucket more reads than its budget](recovery-passes-its-budget.md)
- [A request that got 503 was in no log with its cause](refusal-is-not-logged.md)
- [A refused backup from a copy of the store shut the original out of its target](refused-backup-shuts-out-the-store.md)
- [A refused change of a linked key aborted another client's upload](refused-change-aborts-an-upload.md)
- [Refused Completes of an upload with 10,000 parts held up everybody's writes](refused-completes-stall-the-log.md)
- [A key that may only read pinned 3 GB with refused deletes](refused-deletes-pin-memory.md)
- [After an empty PUT was refused, boto3's next PUT hung](refused-empty-put-hangs-the-next.md)
- [A node that was refused only the objects that exist did not stand aside](refused-only-what-exists.md)
- [A part that had gone to a copy of the bucket was refused, but then listed and completed](refused-part-is-found-in-the-copy.md)
- [The notes of a linked upload took refused and replaced parts for real ones](refused-part-spoils-a-linked-upload.md)
- [A revoked agent's polls were logged as GetObject](refused-polls-are-logged-as-reads.md)
- [A gateway that a firewall cut off with rejections was taken for dead, and bytes were collected under its reads](rejected-gateway-is-taken-for-dead.md)
- [The agent's tests of relays failed beside the other packages](relay-tests-starve-in-ci.md)
- [Under an immutable prefix, four headers can be outdated](remembered-headers-grow-old.md)
- [`fsck --repair`, given the live catalog and a backup of the bucket, destroyed the backup](repair-destroys-a-backup.md)
- [After the loss of an entry with its copy, writes waited for a look at every recent object in turn](repair-lists-every-object.md)
- [A repeated write got 503 if its upload or bucket had gone in between](repeat-needs-what-is-gone.md)
- [A repeated DeleteObjects mixed up its keys if its rights had changed](repeated-batch-mixes-up-its-keys.md)
- [A Complete that named other parts than the object was made of got 200](repeated-complete-with-other-parts.md)
- [A catalog that had been replaced acknowledged a write that was lost](replaced-catalog-acknowledges-a-write.md)
- [A replaced catalog acknowledged a write that its successor had cancelled](replaced-catalog-wins-a-mended-copy.md)
- [A member that was replaced at a new address left a dead voter, so that one more death stopped the store](replaced-member-leaves-a-dead-voter.md)
- [The replay of a long log swamps a bucket that queues its requests](replay-swamps-a-slow-bucket.md)
- [Some requests hold more memory than their price](requests-hold-more-than-their-price.md)
- [A tag named `aws:x` was accepted](reserved-tag-is-accepted.md)
- [If all members restart just after they have returned from a copy of the bucket, the rebuild waits for the operator](restart-after-the-return-from-a-copy.md)
- [A restart just after `warm --pin` lost the pins](restart-after-warm-drops-pins.md)
- [A restart of the gateways ended every pin](restart-ends-a-pin.md)
- [A restart right after `warm` brought back the pins that it had ended](restart-revives-an-ended-pin.md)
- [A restart right after `evict` pinned the objects again](restart-revives-an-evicted-pin.md)
- [A killed leader that restarted at once with another bucket made writes fail](restarted-leader-testifies.md)
- [Restarts of the gateways could keep a vanished agent's garbage for ever](restarts-prolong-a-lease.md)
- [After a restore, a gateway that had seen later entries exited, and its successor served the earlier state](restore-ends-a-gateway-that-knew.md)
- [After a restore, an object claimed a KMS key that its segments no longer had](restore-keeps-a-claim-of-encryption.md)
- [After a restore from a backup, nothing got into memory](restore-leaves-memory-cold.md)
- [A bucket that was put back under running members was repaired and swept, so that a replaced key had neither version](restore-under-running-members.md)
- [A restore that was under way brought an evicted object back](restore-undoes-an-eviction.md)
- [A resumed backup kept a spoilt segment, and deleted the last sound version](resumed-backup-takes-spoilt-bytes.md)
- [A member that had been paused was flooded with the same entries, and writes stalled if another was paused meanwhile](resumed-member-is-flooded.md)
- [A removed guest, and an expired or narrowed key, could still change things](rights-outlast-their-removal.md)
- [A lifecycle rule with neither Filter nor Prefix expired the whole bucket](rule-without-a-filter.md)
- [After a salvage, a gateway that had run on let a bucket's former owner list it](salvage-admits-a-former-owner.md)
- [Salvage carried out a Complete that had been refused just behind a checkpoint](salvage-carries-out-a-refused-complete.md)
- [Salvage carried out a copy that had got 412, and gave another bytes that it never had](salvage-carries-out-what-never-happened.md)
- [Salvage could carry out a copy with bytes that its key never had](salvage-copies-a-replaced-version.md)
- [If one entry had another in its place, salvage threw away every sound entry before it](salvage-drops-the-log-before-a-foreign-entry.md)
- [Salvage gave a bucket to a user whose CreateBucket had been refused](salvage-gives-a-bucket-to-a-stranger.md)
- [Salvage gave one account's deleted objects to the next owner of the bucket's name](salvage-gives-away-a-former-owners-objects.md)
- [In an earlier release's log, salvage can make a copy that had been refused](salvage-guesses-in-an-older-log.md)
- [Salvage reported one lost entry, and gave up 52 more](salvage-hides-what-members-have-seen.md)
- [Salvage gave up keys that an older checkpoint and the log still held](salvage-ignores-an-older-checkpoint.md)
- [Salvage kept a version whose later segments had been collected](salvage-keeps-a-version-collected-in-part.md)
- [Salvage left out copies and conditional requests that were right](salvage-leaves-out-a-right-copy.md)
- [Where a restore has mixed the logs of two histories, salvage can give a key the wrong one's version, or undo a delete](salvage-mixes-two-histories.md)
- [Salvage named at most 1,000 of the lost writes' blobs, and the sweep deleted the others unannounced](salvage-names-a-thousand.md)
- [Salvage of a lost move let the sweep delete the object's bytes](salvage-of-a-lost-move.md)
- [After the loss of a checkpoint's part, salvage let a refused CreateBucket replace the bucket](salvage-of-a-part-replaces-a-bucket.md)
- [If the log's last entries were lost, salvage revived ACLs and lifecycle rules](salvage-of-the-last-entries-revives-settings.md)
- [Salvage brought back a lifecycle rule, which then expired objects whose own entries all survived](salvage-revives-a-lifecycle-rule.md)
- [Salvage made a private bucket public again, and dropped quotas without a word](salvage-revives-an-acl.md)
- [If salvage came before an old store's first rebuild, nothing stopped an appender of format 1 or 2](salvage-writes-no-barrier.md)
- [samtools and bcftools exited 0 when their last part or their Complete was refused](samtools-hides-a-refused-write.md)
- [Only the first of several servers was tested for If-None-Match](second-server-ignores-conditions.md)
- [Stalls and failures that were seen, but not reproduced](seen-but-not-reproduced.md)
- [A copy onto itself in parts undid an acknowledged change](self-copy-in-parts-undoes-a-change.md)
- [A short leap of the bucket's clock dates later versions ahead](short-leap-of-the-buckets-clock.md)
- [A short page of a listing was taken for the whole](short-page-is-taken-for-whole.md)
- [A repeated scan that is a little larger than the fleet evicts hot data](short-scan-evicts-hot-data.md)
- [`provision --delete` deleted the functions that it was to keep](shrinking-deletes-the-whole-fleet.md)
- [One silent connection to a member's client port held up a rebuild for two minutes](silent-connection-holds-up-a-rebuild.md)
- [Status found no problem while a silent gateway kept garbage in the bucket](silent-gateway-stops-collection-unseen.md)
- [One unanswered renewal of credentials stopped a gateway for good](silent-source-of-credentials.md)
- [A rule for small objects expired a key in doubt](size-rule-expires-a-key-in-doubt.md)
- [A leftover comma kept a key's reach into another account's bucket](slip-keeps-a-list-of-buckets.md)
- [A file with a slip kept a right that had been taken out of it](slip-keeps-a-right.md)
- [With eight gateways and a slow bucket, no write is acknowledged](slow-bucket-acknowledges-nothing.md)
- [At a slow bucket the store served, but a rebuild never began](slow-bucket-is-never-rebuilt-from.md)
- [A client whose clock is behind can be refused a key that another machine has just written](slow-clock-behind-a-proxy.md)
- [In a busy store, a client with a slow clock was refused on every new connection](slow-clock-is-refused-in-a-busy-store.md)
- [A linked copy onto itself got 503 beside a slow gateway](slow-gateway-fails-a-linked-copy.md)
- [While the bucket's listings take over 3 s, a Complete or a copy may get 503 at every try](slow-listings-fail-completes.md)
- [A member with a slow disk kept the leadership](slow-member-disk-is-not-judged.md)
- [A DeleteBucket of a very large bucket stopped all writes, or every later rebuild](slow-scan-stops-the-log.md)
- [When segments were slow for everybody, the idle gateways stood aside](slow-segments-turn-idle-gateways-away.md)
- [A slow upload fails while faster ones keep the gateway busy](slow-upload-starves.md)
- [A very small store from before format 3 could be upgraded with its first server alone](small-store-is-upgraded-with-one-server.md)
- [`status` missed functions of which only some were broken](some-broken-functions-go-unreported.md)
- [Changing the stack's `kmsKey` made all earlier data unreadable](stack-forgets-the-earlier-key.md)
- [In the CDK stack, a users file with a slip revoked nothing and reported nothing](stack-hides-broken-users.md)
- [The stack's roles lack rights that the guides rely on](stack-lacks-rights.md)
- [The stack sent data and secrets over plain HTTP by default](stack-speaks-plain-http.md)
- [While the bucket stalled on one object, cold reads of all others waited or failed](stalled-object-fails-other-reads.md)
- [Stalled readers stall everyone, although they take next to nothing](stalled-readers-book-the-link.md)
- [Stalled uploads fail other writes, or delay them by 6 to 18 s](stalled-uploads-hold-up-writes.md)
- [Stalled uploads take a gateway past its memory limit](stalled-uploads-pass-the-memory-limit.md)
- [A starting gateway acknowledged writes to a further server that had come up empty](starting-gateway-writes-to-an-empty-server.md)
- [On a starved cluster, the loss of the leader can stall a write for just over 3 s](starved-election-stalls-too-long.md)
- [`mayfly stat`, `warm` and `evict` hung on a paused gateway](stat-hangs-on-a-paused-gateway.md)
- [A caller with no key could add entries to the log](stranger-adds-to-the-log.md)
- [A stranger's refused CreateBuckets failed the owner's changes to that bucket](stranger-blocks-a-bucket.md)
- [A stranger could learn which roles exist](stranger-learns-the-roles.md)
- [Strangers took a gateway past its memory limit through STS](strangers-at-sts.md)
- [Strangers filled memory through the admin port, and blinded `/metrics`](strangers-at-the-admin-port.md)
- [Strangers filled memory through the ports for nodes](strangers-at-the-peer-port.md)
- [Silent strangers kept instances from reaching a gateway](strangers-block-the-link-port.md)
- [Failed TLS handshakes filled a gateway's disk](strangers-fill-the-log.md)
- [Strangers who never read their errors shut a gateway](strangers-who-never-read.md)
- [A node whose log was not being read stopped working, and such a member stopped all writes](stuck-log-stops-a-node.md)
- [A bucket that had fallen behind never caught up, and no write was acknowledged](swamped-bucket-never-catches-up.md)
- [If the catalog had lost a few objects, the sweep deleted their bytes](sweep-trusts-a-catalog-with-a-few-losses.md)
- [If the catalog lost the records of a few parts, the sweep deleted their bytes](sweep-trusts-the-catalog-for-parts.md)
- [`aws s3 sync` could not copy a large linked file that has no ETag](sync-fails-on-a-file-without-an-etag.md)
- [A short refusal by the bucket made systemd give a node up for good](systemd-gives-nodes-up.md)
- [Between gateways whose clocks were 20 minutes apart, no download could be resumed](ticket-is-born-expired.md)
- [A ticket still read a linked object after its user had been taken out of the link](ticket-outlasts-a-link.md)
- [A ticket, and an issued key, outlasted the rights that they came from](ticket-outlasts-its-rights.md)
- [A gateway that started while the bucket was away accepted and prolonged an expired ticket](ticket-revived-in-an-outage.md)
- [Where nothing shows when a write took effect, a condition with the client's own time can be misjudged](time-of-effect-is-unknown.md)
- [Tiny objects were judged by the wrong KMS key](tiny-object-outlasts-an-earlier-key.md)
- [Tiny objects take a gateway past its memory limit](tiny-objects-swell-the-cache.md)
- [An agent sent its web identity's token to whatever listened at a plain address](token-goes-to-a-stranger.md)
- [fsck and salvage failed on a bucket that queues its requests](tools-swamp-a-slow-bucket.md)
- [A second catalog opened beside members that had lost the bucket, and the first went on serving deleted keys](twin-beside-members-without-the-bucket.md)
- [A claim such as `"Exp": "senior"` got a token refused](twin-claim-spoils-a-token.md)
- [A paused agent's download of a deleted key broke off, because another agent had its name](two-agents-share-a-name.md)
- [Two gateways with one name both served, and bytes were collected under one's downloads](two-gateways-with-one-name.md)
- [A gateway and a leader whose clocks were both slow had the Go SDK's writes refused](two-slow-clocks-outvote-the-bucket.md)
- [A part that was refused for its encryption was listed, but could not be completed](unencrypted-part-is-listed.md)
- [Nodes that started on a copy of the bucket before it had ended served an earlier state](unfinished-copy-is-served.md)
- [A salvage that failed stopped later rebuilds, and one that was paused undid later writes](unfinished-salvage.md)
- [If the gateways were killed, nodes that started on a copy of the bucket during its second sync served the state of the first](unfinished-second-sync.md)
- [A write got 503 if the server could not read its entry, although the copy was sound](unreadable-entry-fails-its-write.md)
- [A label that its server could not read kept every restarted gateway unready](unreadable-label.md)
- [One object that the server listed but could not read stopped every rebuild, although its copy was sound](unreadable-object-stops-rebuilds.md)
- [A restart of `mayfly up` revived removed keys, and dropped added ones](up-resets-the-users-file.md)
- [On a server that ignores checksums, the upgrade left a store that no version served](upgrade-strands-the-store.md)
- [A gateway without the bucket kept the upkeep](upkeep-without-the-bucket.md)
- [An upload got 503 after its last byte if it outlasted the key that its agent had signed it with](upload-outlasts-its-agents-key.md)
- [An upload beside a flood shows no progress for over 30 s](upload-silent-while-read-back.md)
- [An upload whose key had a NUL hid another from a listing](upload-with-a-nul-hides-another.md)
- [Beside 64 uploads, a listing through an agent broke off at its gateway's death](uploads-leave-listings-unprotected.md)
- [`usage` billed copies as storage](usage-bills-copies-as-storage.md)
- [A Version 2 URL for one prefix listed the whole bucket](version-2-url-lists-everything.md)
- [Turning versions on in a linked bucket broke downloads of unchanged objects](versioning-breaks-a-linked-download.md)
- [A very slow bucket's bandwidth goes to writes that are then given up](very-slow-bucket-loses-the-first-writes.md)
- [`warm` reported 100 % while another zone held nothing](warm-passes-a-cold-zone.md)
- [With wide stripes, decoding takes a gateway past its memory limit](wide-stripes-swell-the-coder.md)
- [Without a scratch disk, a write that arrives amid a crowd of stalled uploads waits for those behind it](write-amid-stalled-uploads-without-a-disk.md)
- [On a busy member, a write to the catalog could conflict with its own first try](write-conflicts-with-itself.md)
- [An agent's writes hung on a gateway that was paused while it drained](write-hangs-on-a-paused-draining-gateway.md)
- [A write that was under way entered the log of a restored bucket, and its key had neither version](write-in-flight-enters-a-restored-bucket.md)
- [A key that may only write learnt whether it had guessed an object's bytes](write-only-key-reads-etags.md)
- [A write through an agent stalled for over 3 s when its gateway was cut off](write-stays-at-a-cut-gateway.md)
- [A write that gave way was told a date for which the other version was "not modified"](write-that-gives-way-is-told-a-wrong-date.md)
- [A write through an agent waited over 5 s at a gateway that had lost the bucket](write-waits-at-a-gateway-without-the-bucket.md)
- [A body that was cut short or changed on its way to the bucket was stored, and acknowledged](writes-without-checksums.md)
- [With another number of servers on every node, the store acknowledged writes that could not be read afterwards](wrong-list-on-every-node.md)
- [A write took effect though the bucket had not said whether its KMS key works](write-passes-an-unanswered-key-check.md)
- [A gateway whose name lies under its `--domain` issued no keys](name-under-the-domain-breaks-sts.md)
- [A virtual host in another spelling acted on another bucket](virtual-host-acts-on-another-bucket.md)
- [An entry that was moved out of the list kept its rights](parked-entry-keeps-its-rights.md)
- [s3fs's exclusive create raised EINVAL, and not FileExistsError](refused-write-names-no-condition.md)
- [No cold read succeeded if the bucket's GETs were over 4 s late](late-get-is-never-awaited.md)
- [A heading that ends in a colon, and a stray `[]`, end all keys](heading-passes-for-a-lists-name.md)
- [A clock that was 1 to 2 s behind was refused again and again](slightly-slow-clock-is-refused.md)
- [Two errors put secret keys into logs and `status`](errors-quote-secrets.md)
- [`usage` billed storage twice for a gateway's pause, and not at all for an outage](usage-bills-a-pause-twice.md)
- [Four slips: a password in errors, two losses of log lines, and a late keep-alive](four-slips-around-the-gateway.md)
- [A lost part of the checkpoint hid the last leader's verdicts from the next](lost-part-hides-the-verdicts.md)
- [A paused gateway took its instances for silent, and a test failed by chance](paused-gateway-calls-instances-silent.md)
- [The S3 server of the guide to hosts never synced](guides-server-never-syncs.md)
- [Slow readers of an appended or copied object took a gateway past its memory limit](readers-of-an-append-pass-the-memory-limit.md)
- [An upload whose Create had got 200 was lost](answered-upload-is-lost.md)
- [A mount repeated a change that had taken effect](mount-repeats-a-change.md)
- [A mount published a file that nobody had closed](mount-publishes-an-open-file.md)
- [A mount's close undid another machine's change that had kept the bytes](mount-knows-a-version-by-its-etag.md)
- [Changes on a mount dropped an object's KMS key, grants and tags](mount-drops-an-objects-properties.md)
- [SIGTERM to an old mount unmounted its successor](old-mount-unmounts-its-successor.md)
- [A change that a mount could not publish stayed in the open file, or cost it its locks](mount-keeps-a-failed-change.md)
- [A folder on a mount vanished with its last subfolder](mounts-folder-vanishes.md)
- [Calls on a mount hung or failed without need, and one open was not authorised](mount-hangs-and-failures.md)
- [An export of a running store missed an object that was renamed meanwhile](export-misses-a-renamed-object.md)
- [An export to a bucket replaced other people's objects, and forgot some of its own](export-replaces-anothers-object.md)
- [Backups that alternated with `--trust-target` never read some segments](trusting-runs-hide-rot.md)
- [A store under KMS could be backed up into one of its own buckets](kms-store-backs-up-into-itself.md)
- [A backup took nearly all of a slow bucket's bandwidth](backup-starves-writes.md)
- [Counts that a bug had spoilt stayed wrong, and `fsck` passed](counts-stay-wrong.md)
- [A backup could copy rotten bytes, if its server repeated a checksum that it had stored](backup-trusts-a-stored-checksum.md)
- [A close can succeed in a folder that a file hides](file-hides-a-later-close.md)
- [An abandoned upload, or a late listing, keeps a linked download from resuming](abandoned-upload-breaks-a-linked-download.md)
- [A backup's `"to"` failed `mayfly usage`, and a link's mistyped user got no warning](two-slips-in-settings.md)
- [Four seconds of 500 broke a linked download](failed-gets-break-a-linked-download.md)
- [Clients that hung up still raised `requests-failing`](hang-up-counts-as-a-failure.md)
- [Two mounts could make a file and a folder of one name](file-and-folder-of-one-name.md)
- [A mount's close in a linked bucket undid a grant, or an identical write](linked-close-undoes-a-grant.md)
- [A linked download that begins in its object's second can go on in a twin](resumed-young-download-joins-twins.md)
- [An export replaced an object of an earlier release that somebody had moved](export-replaces-an-earlier-releases-moved-object.md)
- [A successor without early parts listed an upload short](plain-successor-lists-short.md)
- [If a gateway started while the bucket's clock was minutes ahead, `aws s3 sync` could skip an edit](start-in-a-leap-hides-edits.md)
- [Two `mayfly expire` commands at once could lose or bring back a rule of one bucket](two-expire-commands-lose-a-rule.md)
- [`mayfly expire` previewed an upload in parts, or a renamed object, as due too early](expire-previews-too-early.md)
- [Putting a removed entry back revives the downloads that its expiring keys had begun](restored-user-revives-a-download.md)
- [Putting a removed entry back into the users file revived the expiring keys that it had issued](restored-user-revives-expiring-keys.md)
- [The admin port did not limit guesses at its password](logins-are-not-rate-limited.md)
- [A host could join a gateway under another host's id](host-joins-under-anothers-id.md)
- [Crowds of copies in parts, of Completes that store copied parts, or of HEADs of an object with thousands of parts take a small gateway past its memory limit](copies-and-lookups-pass-the-memory-limit.md)
- [On hosts, `mayfly evict` fails for 15 minutes after a gateway's restart](evict-fails-on-hosts-after-a-restart.md)
- [On hosts, one shard can take all the room, and pins can take all the memory](shares-ignore-the-hosts-room.md)
- [If a host answers but its instances cannot reach the gateways, their slots stay with it](slots-stay-with-useless-instances.md)
- [Three or four dead hosts of 14 can send reads to the bucket](dead-hosts-need-the-bucket.md)
- [The bytes that an append has left out, or an aborted append has added, stay in the bucket while the file has any reader](appends-garbage-stays-while-read.md)
- [An edit in place that adds or leaves out the first part stores the whole object anew](new-first-part-stores-the-whole-object.md)
- [Warming a copy of a pinned object ends or shortens the object's pin](warming-a-copy-ends-a-pin.md)
- [A salvage brought back a removed CORS rule, and did not say so](salvage-revives-a-cors-rule.md)
- [A repeated export kept a file whose successor collided with it in MD5](export-keeps-an-md5-twin.md)
- [A repeated backup kept a list of every blob that the last one named](second-backup-lists-every-blob.md)
- [A tag failed a mount's append, a close hid a folder, and another server's files were misnamed](mount-tags-folders-and-other-servers.md)
- [A mount published what its scratch disk gave back, unchecked](mounts-scratch-file-is-unchecked.md)
- [A leader that alone was throttled stopped all writes](throttled-leader-keeps-the-leadership.md)
- [Leaders handed a rebuild round and round](leaders-hand-a-rebuild-round.md)
- [A few 403s or 404s kept a rebuild from ending](stray-rejections-stop-a-rebuild.md)
- [A rebuild amid copies of a large object took minutes](rebuild-repeats-its-searches.md)
- [One user's bulk deletes, or appends to long files, got the other users' writes refused](one-user-fills-the-leaders-queue.md)
- [`fsck` and `export` reported a lost checkpoint on a sound store](view-keeps-to-replaced-tables.md)
- [Lifecycle rules deleted restored objects, in three ways](rules-run-on-a-restored-store.md)
- [A catalog that had only lost the bucket could be replaced, and served stale reads](replaced-catalog-within-reach.md)
- [A new key whose bytes were lost was a plain 404, although a late member had its claim](late-members-claim-is-ignored.md)
- [DeleteBucket was silent for a minute behind 250,000 open uploads](delete-bucket-waits-for-its-uploads.md)
- [versitygw 1.12 with `--sidecar` was not refused](later-sidecar-is-not-refused.md)
- [A gateway whose large segments hang, while small ones are stored, stays ready](gateway-whose-large-segments-hang-stays.md)
- [A gateway's death can fail the close of a new file in a linked bucket](linked-creation-is-not-repeated.md)
- [After a linked rename whose answer had no id, an open file's close gets ESTALE](linked-rename-loses-its-version.md)
- [Lifecycle rules ran on a plain copy of a store whose catalog this release had never rebuilt](copy-of-an-upgraded-store-runs-its-rules.md)
- [One user's many expiring keys can fill the leader's queue](scoped-keys-fill-the-leaders-queue.md)
- [A gateway whose listings alone fail keeps the upkeep](upkeep-stays-without-listings.md)
- [A leader whose links to the other members lost large packets stopped all writes](leader-that-loses-large-packets-stays.md)
- [What the fixes after 62376a93 left open, without a test](left-by-the-fixes.md)
