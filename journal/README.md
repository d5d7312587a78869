# The journal

Why Mayfly is as it is: one entry for each decision, with the options tried, their figures, and the wrong guesses. Entries
were written as the work went, and a figure belongs to the commit and the machine on which it was taken. For how things
stand now, read [the architecture](../docs/architecture.md) and [the results](../docs/results.md).

## The job

| entry | the question |
| --- | --- |
| [job-and-target](job-and-target.md) | What is the one number, and how could it be gamed? Start here. |
| [several-machines](several-machines.md) | Why is one machine not enough? |
| [baseline](baseline.md) | How fast was the first version that worked? |
| [first-round-results](first-round-results.md) | How fast was the first round's store on smooth traffic? |
| [failures-measured](failures-measured.md) | What did its clients see in a storm, beside zombies, and with a slow bucket? |
| [second-round-results](second-round-results.md) | How fast was the second round's store on pipeline traffic, over loopback? |
| [third-round-results](third-round-results.md) | What did the fixes for correctness cost, and how fast were whole pipelines before them? |
| [pipeline-benchmark](pipeline-benchmark.md) | What traffic do real pipelines make, and how did the first store do on it? |
| [measuring-the-peak](measuring-the-peak.md) | How is the peak measured on one machine, with real links? |
| [ages-crowds-and-writes](ages-crowds-and-writes.md) | How does the benchmark keep a small cache from winning it, and time crowds, writes and neighbours? |
| [the-peak](the-peak.md) | Why was the tail worse than the bucket's at the peak, and which design cured it? |
| [the-full-peak](the-full-peak.md) | What happens at the whole peak, on separate machines? |
| [benchmark-method](benchmark-method.md) | How does the benchmark avoid flattering the store? |

## Moving bytes

| entry | the question |
| --- | --- |
| [stripe-layout](stripe-layout.md) | How do bytes lie in memory and in the bucket? |
| [stripe-shape-and-linger](stripe-shape-and-linger.md) | How wide is a stripe, and how long does an instance stay awake? |
| [waking-instances](waking-instances.md) | How does a gateway reach an instance that sleeps and cannot listen? |
| [read-path](read-path.md) | What made reads faster, and what did not? |
| [bursts](bursts.md) | Why was the tail no better than the bucket's on pipeline traffic? |
| [young-generation](young-generation.md) | Where do new bytes live until they are in instances, and how do they get there cheaply? |
| [sharing-between-gateways](sharing-between-gateways.md) | How do many gateways read one file without queueing at its holders? |
| [before-the-first-byte](before-the-first-byte.md) | Can the wake-up and the lookup be hidden? |
| [what-earns-its-place](what-earns-its-place.md) | Which mechanisms of the read and commit paths show a gain when each is switched off? |
| [admission-control](admission-control.md) | What happens when the bucket is slower than the writers? |
| [write-cost](write-cost.md) | What does a written byte cost a gateway, and how do small calls get past it? |
| [small-calls-first](small-calls-first.md) | How does a lookup get past downloads and uploads that fill the cores? |
| [slow-clients](slow-clients.md) | How do 1,000 slow clients leave room for the others? |
| [bucket-client](bucket-client.md) | When may a request be repeated, and when is a slow bucket dead? |
| [gateway-without-bucket](gateway-without-bucket.md) | What should a gateway do when it alone has lost the bucket? |
| [bucket-hedging](bucket-hedging.md) | When is a slow request to the bucket sent again? |
| [gateway-resident-memory](gateway-resident-memory.md) | How does a gateway move 2 GB in under 512 MB? |

## What exists

| entry | the question |
| --- | --- |
| [metadata-and-commits](metadata-and-commits.md) | Where does metadata live, and how does a write commit? |
| [parts-beside-their-commit](parts-beside-their-commit.md) | How can an upload in parts be as quick as on the bare bucket? |
| [what-a-write-waits-for](what-a-write-waits-for.md) | What else does an upload wait for, and why did writes stall for a second? |
| [direct-writes](direct-writes.md) | When a write needs a second node to see it in the bucket, and what it waits for otherwise |
| [staged-writes](staged-writes.md) | How can every write wait for the bucket only once? |
| [repeated-writes](repeated-writes.md) | How can an agent send a write again, so that it takes effect once? |
| [abandoned-writes](abandoned-writes.md) | How is a write that its client gave up kept from undoing a later one? |
| [appender](appender.md) | Who appends to the log, and what does a full gateway then cost? |
| [log-hedge](log-hedge.md) | When is a slow PUT of the log sent again? |
| [leader-without-the-bucket](leader-without-the-bucket.md) | What happens when the catalog's leader alone loses the bucket? |
| [rival-appenders](rival-appenders.md) | While gateways appended, how did two commit when they could not reach each other? |
| [checkpoints](checkpoints.md) | How does the log stay short, and a rebuild quick? |
| [catalog-members](catalog-members.md) | Why does a catalog member never reuse its disk? |
| [no-outside-etcd](no-outside-etcd.md) | Why can the catalog no longer be an etcd of your own? |
| [store-identity](store-identity.md) | What stops a node with the wrong bucket, or a second catalog? |
| [lost-history](lost-history.md) | What if the bucket loses an entry of the log, or part of a checkpoint? |
| [members-note](members-note.md) | How do members know a bucket that was emptied or put back? |
| [salvage](salvage.md) | What may be served after an entry is lost? |
| [full-catalog](full-catalog.md) | Do ten million objects fit in etcd? |
| [catalog-on-pebble](catalog-on-pebble.md) | How does the catalog hold more objects than etcd can? |
| [checkpoints-of-tables](checkpoints-of-tables.md) | How does a catalog of any size answer within seconds of losing every disk? |
| [sweeps-by-the-minute](sweeps-by-the-minute.md) | How does upkeep cost what was written, and not what is stored? |
| [outcomes-in-the-log](outcomes-in-the-log.md) | How does the log stop depending on what an operation means, and how do old stores get there? |
| [garbage](garbage.md) | When is it safe to delete bytes? |
| [expiry-in-hours](expiry-in-hours.md) | How can a rule count hours, when S3 has only days? |
| [unappliable-entries](unappliable-entries.md) | What keeps one command from stopping the log for good? |
| [last-modified](last-modified.md) | How does a date stay right when clocks are wrong? |

## The fleet

| entry | the question |
| --- | --- |
| [shard-ownership](shard-ownership.md) | Who owns an instance, and how does that change hands? |
| [window-policy](window-policy.md) | What stays in memory, and is that better than LRU? |
| [shares-of-memory](shares-of-memory.md) | Whose data leaves a full fleet? |
| [misses](misses.md) | Which bytes keep their memory when it is short, and how are the others read quickly? |
| [recovery-source](recovery-source.md) | Are lost chunks rebuilt from the bucket or from parity? |
| [scaling-out](scaling-out.md) | What broke on many machines, and at 5,000 instances? |
| [busy-links](busy-links.md) | What goes wrong when a gateway's own link is full? |
| [full-cores](full-cores.md) | Why did a commit take seconds when a gateway's cores were full? |
| [simulated-day](simulated-day.md) | What does a whole day at full size need, and cost? |
| [the-bill](the-bill.md) | What would Larkspur pay in all, why are the targets missed, and what should an autoscaler watch? |
| [the-tail-at-the-peak](the-tail-at-the-peak.md) | Which reads are the slowest at the peak, and why? |
| [function-budget](function-budget.md) | How is the bill for instances capped? |
| [fewer-invocations](fewer-invocations.md) | How does a day written in parts fit Lambda's rate limit? |
| [instance-processor-time](instance-processor-time.md) | What does talking to instances cost the processors, and which of its mechanisms earn their place? |
| [platform-as-documented](platform-as-documented.md) | What did a limit on calls, resets and vanishing flows break? |

## Clients and security

| entry | the question |
| --- | --- |
| [agent](agent.md) | How do pipelines reach the gateways for nothing, and outlive one's death? |
| [agents-table](agents-table.md) | How do the downloads on one machine share their bytes? |
| [lost-packets](lost-packets.md) | Why do small reads take 300 ms at p99, and what shortens that? |
| [agents-link](agents-link.md) | How do many senders share one machine's link without losing packets? |
| [linked-plans](linked-plans.md) | How does a linked object that can be replaced come in blocks? |
| [relays](relays.md) | How does a crowd avoid the gateways' links, when no agent is trusted? |
| [strangers](strangers.md) | How does an agent know a gateway, and what may a ticket or a caller with no key hold? |
| [s3-front-end](s3-front-end.md) | Why is the S3 front end our own? |
| [linked-buckets](linked-buckets.md) | How is an existing bucket read from memory, and never stale? |
| [links-only-on-s3](links-only-on-s3.md) | Why is only S3 linked for writing, or for objects that change? |
| [links-as-on-s3](links-as-on-s3.md) | How do links change while gateways run, and who agrees to pay for a Requester Pays bucket? |
| [linked-write-trips](linked-write-trips.md) | How does a linked write keep its lock and its condition in about one more trip? |
| [s3-conformance](s3-conformance.md) | Whose S3 is it faithful to? |
| [understood-requests](understood-requests.md) | What happens to a request that is only half understood? |
| [expiring-keys](expiring-keys.md) | How does any gateway know a key that another issued, and how is it limited and revoked? |
| [audit-and-encryption](audit-and-encryption.md) | What can an auditor be told, truthfully? |
| [their-account](their-account.md) | How does a team put Mayfly into its own AWS account, and what can be held without one? |
| [kubernetes-and-nextflow](kubernetes-and-nextflow.md) | How does a pod, or a task on AWS Batch, reach the agent on its machine? |
| [newcomer-trial](newcomer-trial.md) | Can somebody who wrote none of it set it up from the documents alone? |
| [health](health.md) | How does an operator learn what the store hides from its clients? |
| [encryption-cost](encryption-cost.md) | What does TLS cost a read, and how much of that can be saved? |
| [internal-tls](internal-tls.md) | How are links encrypted with no certificate authority to run? |

## The lab, and the proof

| entry | the question |
| --- | --- |
| [object-server](object-server.md) | How is the stand-in for S3 slow only on purpose? |
| [network-card](network-card.md) | How is a stand-in instance's traffic capped, cut and corrupted? |
| [cutting-nodes-off](cutting-nodes-off.md) | How is a node cut off, with and without root? |
| [slow-invocations](slow-invocations.md) | When does a read stop waiting for instances? |
| [slow-nodes](slow-nodes.md) | How does a node find out that it is slow, without flapping? |
| [fair-shares](fair-shares.md) | How does a quiet user get past a flood? |
| [overload](overload.md) | What does a full gateway refuse, and when? |
| [slow-nodes-and-zones](slow-nodes-and-zones.md) | How are nodes slowed, and the borders of zones delayed, counted and cut? |
| [homes](homes.md) | Which gateway is a stripe's home, and how does the load stay even? |
| [zones](zones.md) | How do bytes stay in their zone, and when is another zone filled? |
| [control-traffic](control-traffic.md) | How do polls and sockets scale to 5,000 agents and 20,000 instances? |
| [scaling-measurements](scaling-measurements.md) | What did the early runs on many machines, and with 5,000 instances, measure? |
| [soak](soak.md) | What did long runs under faults find? |
| [final-check](final-check.md) | Do the promises hold after the last fix? |
| [second-round-check](second-round-check.md) | Do the promises still hold after the second round's changes? |
| [third-round-check](third-round-check.md) | Do they hold after the third round's? |
| [fourth-round-check](fourth-round-check.md) | Do they hold for linked buckets and expiring keys, and after the fourth round? |
| [fourth-round-soak](fourth-round-soak.md) | Do they hold for 12 million operations, and on ten machines that lose power and are cut off? |
| [promise-checks](promise-checks.md) | Which promises of the numbered list do real clients see broken, at which commit? |
| [four-failed-runs](four-failed-runs.md) | Why did four runs of that check fail, and what mended them? |
| [review](review.md) | What did reading the code find that the tests had missed? |
| [third-review](third-review.md) | What was wrong with the fixes for abandoned writes, salvage, the leader and strangers? |
| [fourth-review](fourth-review.md) | What was wrong with blocks and turns? |
| [fifth-review](fifth-review.md) | What was wrong with expiring keys, the access log, encryption and linked buckets? |
| [sixth-review](sixth-review.md) | What was wrong with the fixes for correctness? |
| [seventh-review](seventh-review.md) | What was wrong with format 4, the confirmation of writes, and the fixes that followed? |
| [eighth-review](eighth-review.md) | What was wrong with 20a6b0f, with format 5, and with the fixes that followed? |
| [ninth-review](ninth-review.md) | What was wrong with 32b5cf1, with format 6, and with the last fixes? |
| [constants](constants.md) | Which constants were measured, and what bounds the others? |
| [one-of-each](one-of-each.md) | Which copies of one idea were joined, and where does a library not do the job? |
| [layout](layout.md) | Where did each package and each word of the earlier entries go? |
| [test-suite](test-suite.md) | Does the suite pass on two cores, and on a busy machine? |
| [strict-checks](strict-checks.md) | Which weak checks were made strict, and which are still weak? |
| [test-changes](test-changes.md) | Which tests were changed, and was that right? |

## Bugs that are open

| entry | what happens |
| --- | --- |
| [commit-behind-an-election-is-not-found](bugs/commit-behind-an-election-is-not-found.md) | Just after an election, a write that had taken effect could get 503 |
| [complete-overtakes-a-confirmation](bugs/complete-overtakes-a-confirmation.md) | Completing an upload right behind its last part can take four trips to the bucket, and not one |
| [full-cores-fail-requests](bugs/full-cores-fail-requests.md) | On overloaded cores, requests can fail with no node at fault |
| [full-cores-stall-requests](bugs/full-cores-stall-requests.md) | On full cores, requests stall for longer than the promised 3 s |
| [gateway-that-stores-only-small-segments-stays](bugs/gateway-that-stores-only-small-segments-stays.md) | A gateway that can store only small segments stays ready |
| [hung-upload-delays-the-recovery](bugs/hung-upload-delays-the-recovery.md) | After large uploads alone have hung for 30 s, large writes fail for 25 s more |
| [key-taken-but-absent](bugs/key-taken-but-absent.md) | A key that the server had taken, but did not have, stopped the log for good |
| [last-member-with-a-wrong-list-stays](bugs/last-member-with-a-wrong-list-stays.md) | Of three members that are given another number of servers, the last does not exit |
| [lease-lost-in-a-pause](bugs/lease-lost-in-a-pause.md) | The download of a deleted key broke off if its gateways restarted while its agent was paused |
| [linked-large-put-loses-a-race](bugs/linked-large-put-loses-a-race.md) | Of racing PUTs of over 256 MiB to one linked key, the losers get SlowDown |
| [linked-name-outlasts-an-upgrade](bugs/linked-name-outlasts-an-upgrade.md) | A link that is dropped in the very upgrade from 11bfd11 keeps its name |
| [linked-read-stalls-across-an-overwrite](bugs/linked-read-stalls-across-an-overwrite.md) | A linked read that loses a race with an overwrite can stall for over 3 s |
| [linked-wait-adds-to-an-election](bugs/linked-wait-adds-to-an-election.md) | A linked change behind a holder that has just been cut off can stall for over 3 s |
| [many-stalled-reads-hold-up-others](bugs/many-stalled-reads-hold-up-others.md) | If the bucket stalls on dozens of objects that are being read, other cold reads wait too |
| [move-keeps-a-claim-of-encryption](bugs/move-keeps-a-claim-of-encryption.md) | After a move to a bucket that encrypts otherwise, objects claimed their old encryption |
| [not-modified-since-a-time-of-the-clients-own](bugs/not-modified-since-a-time-of-the-clients-own.md) | A client that quotes the time of its download can get a stale 304 |
| [old-kernel-stalls-a-reader](bugs/old-kernel-stalls-a-reader.md) | Before Linux 6.15, a reader beside a crowd of slow ones can wait 5 s |
| [reads-beyond-a-very-slow-bucket](bugs/reads-beyond-a-very-slow-bucket.md) | Reads get SlowDown if the bucket cannot send each of them one row within 28 s |
| [repair-lists-every-object](bugs/repair-lists-every-object.md) | After the loss of an entry with its copy, writes waited for a look at every recent object in turn |
| [restart-after-the-return-from-a-copy](bugs/restart-after-the-return-from-a-copy.md) | If all members restart just after they have returned from a copy of the bucket, the rebuild waits for the operator |
| [restart-ends-a-pin](bugs/restart-ends-a-pin.md) | A restart of the gateways ended every pin |
| [slow-clock-behind-a-proxy](bugs/slow-clock-behind-a-proxy.md) | A client whose clock is behind can be refused a key that another machine has just written |
| [slow-listings-fail-completes](bugs/slow-listings-fail-completes.md) | While the bucket's listings take over 3 s, a Complete or a copy may get 503 at every try |
| [starved-election-stalls-too-long](bugs/starved-election-stalls-too-long.md) | On a starved cluster, the loss of the leader can stall a write for just over 3 s |
| [time-of-effect-is-unknown](bugs/time-of-effect-is-unknown.md) | Where nothing shows when a write took effect, a condition with the client's own time can be misjudged |
| [very-slow-bucket-loses-the-first-writes](bugs/very-slow-bucket-loses-the-first-writes.md) | A very slow bucket's bandwidth goes to writes that are then given up |
| [write-amid-stalled-uploads-without-a-disk](bugs/write-amid-stalled-uploads-without-a-disk.md) | Without a scratch disk, a write that arrives amid a crowd of stalled uploads waits for those behind it |

## Bugs that were fixed

| entry | what happened |
| --- | --- |
| [abort-outlives-its-rule](bugs/abort-outlives-its-rule.md) | The abort of an old upload outlived its lifecycle rule |
| [acknowledged-beyond-a-gap](bugs/acknowledged-beyond-a-gap.md) | A write was acknowledged beyond a gap in the log, and no rebuild applied it |
| [agent-hedges-too-late-for-a-linked-read](bugs/agent-hedges-too-late-for-a-linked-read.md) | Through an agent, a linked read stalled for over 3 s when its gateway lost the bucket |
| [agent-keeps-each-ticket-twice](bugs/agent-keeps-each-ticket-twice.md) | An agent kept each ticket twice, and passed its memory limit |
| [agent-swallows-a-key](bugs/agent-swallows-a-key.md) | An agent answered 200 to a PUT of the key `_mayfly/ready`, and stored nothing |
| [batch-delete-without-a-scratch-disk](bugs/batch-delete-without-a-scratch-disk.md) | Without a scratch disk, a prompt DeleteObjects of 1,000 keys fails |
| [batch-deletes-fill-a-small-catalog](bugs/batch-deletes-fill-a-small-catalog.md) | After batches of deletes, a small catalog stayed full for good |
| [bucket-changes-under-running-nodes](bugs/bucket-changes-under-running-nodes.md) | Running nodes followed the bucket's address to an empty bucket, or to another store |
| [bucket-put-back](bugs/bucket-put-back.md) | When the bucket was put back to an earlier state, gateways that had seen later entries served the earlier ones |
| [bucket-settings-fill-the-catalog](bugs/bucket-settings-fill-the-catalog.md) | Any user could fill the catalog for good with lifecycle rules |
| [burst-fills-a-small-catalog](bugs/burst-fills-a-small-catalog.md) | A burst of large settings could fill a catalog with a very small `--quota` |
| [busy-gateways-break-a-download](bugs/busy-gateways-break-a-download.md) | A download through an agent broke off if the gateways were busy for 5 s |
| [bytes-collected-under-a-paused-gateway](bugs/bytes-collected-under-a-paused-gateway.md) | A deleted key's bytes were collected under the download of a paused gateway |
| [bytes-collected-under-an-agent](bugs/bytes-collected-under-an-agent.md) | A deleted key's bytes were collected under an agent's download |
| [checker-drowns-in-failed-expiring-puts](bugs/checker-drowns-in-failed-expiring-puts.md) | The checker calls a right history not linearizable, because its search runs out of time |
| [checkpoint-at-a-slow-bucket](bugs/checkpoint-at-a-slow-bucket.md) | At a slow bucket, a write failed once a checkpoint had truncated the last entry found |
| [closed-log-ends-a-node](bugs/closed-log-ends-a-node.md) | A node died when the reader of its log did |
| [cold-reads-fail-hot-ones](bugs/cold-reads-fail-hot-ones.md) | While the bucket is down or slow, reads of cold objects fail the reads of what is in memory |
| [commands-crowd-out-probes](bugs/commands-crowd-out-probes.md) | 256 operator's commands at once shut the admin port to its probes |
| [complete-beside-a-repeated-part](bugs/complete-beside-a-repeated-part.md) | A right Complete got InvalidPart while a part was being sent again |
| [condition-by-date-takes-a-later-version](bugs/condition-by-date-takes-a-later-version.md) | A condition by date matched a later version |
| [confirmations-crowd-out-reads](bugs/confirmations-crowd-out-reads.md) | At the bucket's rate limits, the leader's look for segments made cold reads fail |
| [contrary-advice](bugs/contrary-advice.md) | `status` advised both to start a member and not to restart nodes |
| [contrived-policy](bugs/contrived-policy.md) | A contrived policy stalled other users' deletes for 9 s |
| [copied-bucket-makes-versions-late](bugs/copied-bucket-makes-versions-late.md) | In a copied bucket, untouched objects counted as modified |
| [copy-in-parts-revives-a-delete](bugs/copy-in-parts-revives-a-delete.md) | A copy onto itself in parts revived a key that was deleted meanwhile |
| [copy-is-refused-late](bugs/copy-is-refused-late.md) | With the bucket cut off, a copy that moves bytes got its 503 after 18 s |
| [copy-of-the-bucket](bugs/copy-of-the-bucket.md) | A node with a replica of the bucket, or another list of servers, passed for a right one |
| [damaged-entry-goes-unnoticed](bugs/damaged-entry-goes-unnoticed.md) | A damaged entry was not noticed while the catalog ran |
| [damaged-epoch-record](bugs/damaged-epoch-record.md) | One damaged epoch record kept every catalog from opening |
| [damaged-scratch-disk-breaks-downloads](bugs/damaged-scratch-disk-breaks-downloads.md) | A scratch disk that lost bytes broke off slow downloads |
| [date-of-a-signature-refuses-honest-writes](bugs/date-of-a-signature-refuses-honest-writes.md) | The date of a signature refused writes that nobody had given up |
| [dead-link-fails-a-sound-one](bugs/dead-link-fails-a-sound-one.md) | One linked bucket that was cut off failed the cold reads of all others |
| [delayed-write-is-not-modified](bugs/delayed-write-is-not-modified.md) | A write that took effect long after its date was "not modified" since a download in between |
| [deletes-without-a-line](bugs/deletes-without-a-line.md) | A user could delete objects and leave no line in the access log |
| [download-outlasts-its-ticket](bugs/download-outlasts-its-ticket.md) | A very slow download through an agent broke if its gateway failed |
| [drain-drops-kept-connections](bugs/drain-drops-kept-connections.md) | A drain failed requests on kept connections |
| [drifting-bucket-is-seconded-by-an-echo](bugs/drifting-bucket-is-seconded-by-an-echo.md) | A bucket whose clock drifted ahead was seconded by a client that only echoed it |
| [empty-and-expires-everything](bugs/empty-and-expires-everything.md) | A lifecycle rule with an empty `And` was accepted, and would expire every object |
| [empty-condition-in-a-batch](bugs/empty-condition-in-a-batch.md) | DeleteObjects took an empty condition for none |
| [empty-page-of-a-listing](bugs/empty-page-of-a-listing.md) | An empty page of the bucket's listing looped for ever, or was taken for an empty folder |
| [empty-second-server-is-not-reported](bugs/empty-second-server-is-not-reported.md) | When the second of two servers came back on an empty disk, nothing said why writes failed |
| [evict-misses-unknown-instances](bugs/evict-misses-unknown-instances.md) | `evict` reported success while instances that the owner did not know of still held the bytes |
| [evict-never-ends](bugs/evict-never-ends.md) | After a gateway's restart, `evict` of all that a shard held never succeeded |
| [evict-succeeds-with-bytes-in-memory](bugs/evict-succeeds-with-bytes-in-memory.md) | `evict` exited with 0 although it found bytes in memory |
| [evicted-bytes-come-back](bugs/evicted-bytes-come-back.md) | Evicted objects were served from memory again after a restart |
| [failed-commits-stop-the-sweep](bugs/failed-commits-stop-the-sweep.md) | Writes that failed in an outage of the catalog stopped the sweep |
| [failed-copy-is-taken-for-a-success](bugs/failed-copy-is-taken-for-a-success.md) | A client took a copy that failed after 10 s for a success, and deleted its source |
| [failing-collector-goes-unreported](bugs/failing-collector-goes-unreported.md) | Without the right to delete, nothing was collected and nothing was reported |
| [fast-bucket-after-a-restart](bugs/fast-bucket-after-a-restart.md) | A gateway that had just started dated writes by a fast bucket |
| [fast-clock-of-the-bucket](bugs/fast-clock-of-the-bucket.md) | If the object server's clock was fast, Last-Modified was in the future |
| [faulty-node-holds-linked-keys](bugs/faulty-node-holds-linked-keys.md) | A paused agent, or a gateway without the bucket, held up others' changes of the linked keys that it was changing |
| [files-drop-a-limit](bugs/files-drop-a-limit.md) | The users and links files dropped a limit that was null or given twice |
| [first-download-has-no-ticket](bugs/first-download-has-no-ticket.md) | A new agent's first download broke off when its gateway died |
| [first-release-lifts-the-fence](bugs/first-release-lifts-the-fence.md) | One start of the first release let other old releases into an upgraded store |
| [first-release-runs-on-beside-its-successor](bugs/first-release-runs-on-beside-its-successor.md) | A catalog of the first release that was left running served old data beside its successor, and acknowledged writes that were lost |
| [first-release-takes-the-id](bugs/first-release-takes-the-id.md) | Members of the first release that were started on an upgraded store took its id |
| [first-write-after-a-snapshot](bugs/first-write-after-a-snapshot.md) | The first write after a snapshot was acknowledged by the restored store, without its bytes |
| [first-write-to-a-slow-bucket](bugs/first-write-to-a-slow-bucket.md) | With a bucket that took over 2 s a request, a write on a new connection could get 503 |
| [flag-is-not-a-number](bugs/flag-is-not-a-number.md) | `--network-gbit NaN` was accepted, and broke the status |
| [flipped-bit-in-an-epoch-record](bugs/flipped-bit-in-an-epoch-record.md) | A flipped bit in an epoch record gave the store another id, or kept it from opening |
| [foreign-object-stops-rebuilds](bugs/foreign-object-stops-rebuilds.md) | One foreign object beside the checkpoints stopped every rebuild |
| [forged-copy-source](bugs/forged-copy-source.md) | The access log could name another source than the one that was copied |
| [founders-in-other-words-wait-in-silence](bugs/founders-in-other-words-wait-in-silence.md) | Members that spelt the bucket's endpoint differently formed no store, and logged no reason |
| [fsck-hides-the-lost-writes](bugs/fsck-hides-the-lost-writes.md) | After salvage nothing named the lost writes' bytes, and `fsck --repair --skip-rebuild` did nothing in silence |
| [fsck-passes-spoilt-segments](bugs/fsck-passes-spoilt-segments.md) | fsck passed an object whose segment was cut short, or had changed bytes |
| [full-pool-serves-less-from-memory](bugs/full-pool-serves-less-from-memory.md) | A full pool served 94 % of a simulated day's bytes from memory, where the goal is 95 % |
| [gateway-led-to-a-copy](bugs/gateway-led-to-a-copy.md) | If a proxy sent one running node to a copy of the bucket, writes were acknowledged there for up to 10 s |
| [gateway-may-not-read-the-log](bugs/gateway-may-not-read-the-log.md) | A gateway that was refused only its reads of the log stayed ready, and acknowledged nothing |
| [gateway-that-stores-no-segment-stays](bugs/gateway-that-stores-no-segment-stays.md) | A gateway that could store no segment stayed ready, if its small probe got through |
| [gateway-whose-writes-vanish](bugs/gateway-whose-writes-vanish.md) | A gateway whose writes to the bucket vanished stayed ready |
| [gateways-disagree-in-silence](bugs/gateways-disagree-in-silence.md) | Gateways with different `--max-instances` were no problem to `status` |
| [guard-gives-up-on-a-slow-bucket](bugs/guard-gives-up-on-a-slow-bucket.md) | With a bucket that took over 2 s a request, no gateway became ready |
| [guest-keeps-a-ticket](bugs/guest-keeps-a-ticket.md) | A guest who was taken out of an object's ACL could still read it with a ticket |
| [guest-ticket-revived](bugs/guest-ticket-revived.md) | A guest's ticket that had ended with its grant worked again once the key was deleted or replaced |
| [hostile-instance-changes-the-bucket](bugs/hostile-instance-changes-the-bucket.md) | A hostile instance changed an object in the bucket, through a copy |
| [hostile-instance-deceives-readers](bugs/hostile-instance-deceives-readers.md) | A hostile instance could give a reader wrong bytes |
| [hot-tail-stays-in-the-bucket](bugs/hot-tail-stays-in-the-bucket.md) | In a full fleet, the tail of a hot object stayed in the bucket |
| [hung-read-of-the-users-file](bugs/hung-read-of-the-users-file.md) | After one hung read of the users file, nothing was revoked or reported |
| [hung-scratch-disk-hangs-requests](bugs/hung-scratch-disk-hangs-requests.md) | A scratch disk that hung made some writes hang for as long |
| [inventory-swells-the-directory](bugs/inventory-swells-the-directory.md) | One instance's inventory swelled the directory without bound |
| [large-completes-keep-small-copies-out](bugs/large-completes-keep-small-copies-out.md) | At a slow bucket, two large Completes made small copies fail |
| [large-download-has-no-ticket](bugs/large-download-has-no-ticket.md) | Through a crowded agent, a download of an object of many parts ended with its gateway |
| [last-entry-lost-without-a-mark](bugs/last-entry-lost-without-a-mark.md) | If the log's last entry was lost before it had a mark, an acknowledged delete reappeared |
| [late-copy-and-late-delete-bucket](bugs/late-copy-and-late-delete-bucket.md) | A copy that was given up took a later source, and a DeleteBucket took a bucket that was emptied since |
| [late-copy-error-is-not-retried](bugs/late-copy-error-is-not-retried.md) | boto3 and the AWS CLI crashed on the late error of a long copy, and did not try again |
| [late-write-behind-a-growing-queue](bugs/late-write-behind-a-growing-queue.md) | A write that a proxy had held undid a delete, if the delay had grown in small steps |
| [late-write-beside-a-slow-clock](bugs/late-write-beside-a-slow-clock.md) | A write that was as late as a clock was slow got a stale 304 |
| [late-write-of-a-direct-client](bugs/late-write-of-a-direct-client.md) | A write that a direct client gave up undid a later one |
| [late-write-on-a-prompt-connection](bugs/late-write-on-a-prompt-connection.md) | A write that a proxy had held undid a delete, although its connection had carried writes on time |
| [late-writes-share-a-connection](bugs/late-writes-share-a-connection.md) | A write that a proxy had held undid a delete, because another late write had just used its connection |
| [leader-refused-only-the-log](bugs/leader-refused-only-the-log.md) | A leader that was refused only `log/` stopped all writes, and kept leading |
| [leader-without-the-segments](bugs/leader-without-the-segments.md) | A leader that reached the log but not the segments went on leading, and writes got 503 |
| [lifecycle-filter-ignored](bugs/lifecycle-filter-ignored.md) | A lifecycle rule with a misplaced filter expired the whole bucket |
| [linked-304-for-success](bugs/linked-304-for-success.md) | A copy that a linked bucket answered with 304 got 200 |
| [linked-404-during-a-rollout](bugs/linked-404-during-a-rollout.md) | While a link was rolled out, a gateway that lacked it answered 404 for objects that exist |
| [linked-attributes-tell-an-open-date](bugs/linked-attributes-tell-an-open-date.md) | GetObjectAttributes told a linked date that a later version could get |
| [linked-backslash-hides-a-way-out](bugs/linked-backslash-hides-a-way-out.md) | On versitygw, a key with a backslash changed an immutable object |
| [linked-batch-leaves-deletes](bugs/linked-batch-leaves-deletes.md) | DeleteObjects was answered while some of its deletes were still on their way to a linked bucket |
| [linked-batch-tries-twice](bugs/linked-batch-tries-twice.md) | A linked DeleteObjects got 503 as a whole when a second of its keys was stuck |
| [linked-batches-swamp-the-catalog](bugs/linked-batches-swamp-the-catalog.md) | A crowd of large batch deletes in a linked bucket failed other writes |
| [linked-change-hangs-in-sum](bugs/linked-change-hangs-in-sum.md) | A linked write that waited for its key and then met a hung request got no answer for over 30 s |
| [linked-chunked-label](bugs/linked-chunked-label.md) | An object was stored in a linked bucket with `Content-Encoding: aws-chunked` |
| [linked-complete-fails-late](bugs/linked-complete-fails-late.md) | A linked Complete that failed after the bucket's 200 was logged as a success |
| [linked-complete-ignores-its-checksum](bugs/linked-complete-ignores-its-checksum.md) | On versitygw, a Complete with a wrong checksum was accepted |
| [linked-complete-outlasts-the-handover](bugs/linked-complete-outlasts-the-handover.md) | A gateway served a linked object that a long Complete had replaced under a new immutable prefix |
| [linked-complete-that-made-nothing](bugs/linked-complete-that-made-nothing.md) | On versitygw, a linked Complete was acknowledged although it had made no object |
| [linked-condition-never-holds](bugs/linked-condition-never-holds.md) | On versitygw, some linked keys could never be written again |
| [linked-conditions-over-a-marker](bugs/linked-conditions-over-a-marker.md) | On versitygw, a deleted version met a client's conditions, and a copy onto itself revived it |
| [linked-copy-drops-checksum](bugs/linked-copy-drops-checksum.md) | A copy to or from a linked bucket lost its source's checksum |
| [linked-copy-drops-the-redirect](bugs/linked-copy-drops-the-redirect.md) | A copy into a linked bucket dropped its source's redirect |
| [linked-copy-gets-403-or-405](bugs/linked-copy-gets-403-or-405.md) | A copy from a linked bucket got 403 after a passing denial, or 405 if its source had just been deleted |
| [linked-copy-mixes-tags](bugs/linked-copy-mixes-tags.md) | A copy of a linked object had the bytes of one version and the tags of another |
| [linked-copy-onto-itself](bugs/linked-copy-onto-itself.md) | A copy onto itself in a linked bucket brought back old bytes or old tags |
| [linked-copy-precedes-the-tags](bugs/linked-copy-precedes-the-tags.md) | On versitygw, a copy of a key that was being written got its bytes and no tags |
| [linked-copy-tells-an-open-date](bugs/linked-copy-tells-an-open-date.md) | A linked copy told a date that a later version could get |
| [linked-delete-outwaits-an-outage](bugs/linked-delete-outwaits-an-outage.md) | A linked DELETE waited out a cut of the bucket, where it should have been refused within 10 s |
| [linked-early-refusal](bugs/linked-early-refusal.md) | A linked PUT that the bucket refused early got 503 in place of the refusal |
| [linked-empty-page](bugs/linked-empty-page.md) | `mayfly warm` never ended after an empty page of a linked bucket's listing |
| [linked-endpoints-differ-in-a-rollout](bugs/linked-endpoints-differ-in-a-rollout.md) | When a link was pointed at a copy of its bucket in a rolling restart, writes through the old gateways stayed behind |
| [linked-equal-changes-meet-a-snapshot](bugs/linked-equal-changes-meet-a-snapshot.md) | Equal changes of a large versioned key got SlowDown at once |
| [linked-etag-of-another-version](bugs/linked-etag-of-another-version.md) | On versitygw, a read of a busy linked key could have one version's bytes and another's ETag |
| [linked-expired-credentials](bugs/linked-expired-credentials.md) | A HEAD or a copy got 400 or 403 when a link's credentials had expired |
| [linked-file-without-etag](bugs/linked-file-without-etag.md) | A file that versitygw gives no ETag could not be read through a link |
| [linked-folder-stays](bugs/linked-folder-stays.md) | An acknowledged delete of an empty folder in a linked bucket was never sent |
| [linked-gateway-shut-out](bugs/linked-gateway-shut-out.md) | A gateway that its linked bucket refused answered 403, also through agents |
| [linked-head-and-wait-add-up](bugs/linked-head-and-wait-add-up.md) | A change of a locked linked key stalled for over 3 s if its HEAD was held up |
| [linked-headers-only](bugs/linked-headers-only.md) | A linked read hung if the bucket sent headers and no body |
| [linked-if-none-match-replaces-a-plain-file](bugs/linked-if-none-match-replaces-a-plain-file.md) | On versitygw, a write with `If-None-Match: *` replaced a file that a program had put there |
| [linked-interrupted-declaration](bugs/linked-interrupted-declaration.md) | A change of immutable prefixes that was interrupted skipped its wait, and a gateway served a stale object |
| [linked-join-outlasts-its-lock](bugs/linked-join-outlasts-its-lock.md) | On versitygw, a slow Complete whose gateway had died revived a key that was deleted since |
| [linked-large-version-holds-up-other-keys](bugs/linked-large-version-holds-up-other-keys.md) | While versitygw saved a large version, a failed PUT of another key waited, and revived that key |
| [linked-large-version-outlasts-its-lock](bugs/linked-large-version-outlasts-its-lock.md) | On versitygw, a failed change of a large versioned object undid a later one |
| [linked-last-byte-outlives-a-pause](bugs/linked-last-byte-outlives-a-pause.md) | A gateway that was paused for longer than its lock could still complete a linked PUT |
| [linked-late-abort](bugs/linked-late-abort.md) | A linked Abort or Complete that had failed took away a later, acknowledged part |
| [linked-late-write](bugs/linked-late-write.md) | In a linked bucket, a write that failed undid a later, acknowledged one |
| [linked-listing-tells-an-access-key](bugs/linked-listing-tells-an-access-key.md) | On versitygw, a linked listing told the link's access key |
| [linked-lock-call-is-lost](bugs/linked-lock-call-is-lost.md) | After a majority's cut, changes of linked keys were refused for up to 15 s more |
| [linked-lock-fails-a-batch](bugs/linked-lock-fails-a-batch.md) | One locked key failed a whole DeleteObjects in a linked bucket |
| [linked-lock-outlasts-its-minute](bugs/linked-lock-outlasts-its-minute.md) | A linked key was refused for over 60 s after a write that its client had given up |
| [linked-lock-outlasts-restarts](bugs/linked-lock-outlasts-restarts.md) | Restarting the gateways began a linked lock's 45 s anew |
| [linked-lock-outlives-its-change](bugs/linked-lock-outlives-its-change.md) | After one member's pause, a linked key was refused for 45 s, though no write of it had failed |
| [linked-lost-by-one-gateway](bugs/linked-lost-by-one-gateway.md) | A gateway that alone had lost a linked bucket kept getting agents' writes |
| [linked-lost-complete-keeps-a-key-unremembered](bugs/linked-lost-complete-keeps-a-key-unremembered.md) | After a Complete had lost its answer, its linked key was never remembered under an immutable prefix |
| [linked-lost-complete-locks-for-minutes](bugs/linked-lost-complete-locks-for-minutes.md) | On a server other than S3, a Complete that is never answered locks its key for almost six minutes |
| [linked-malformed-tags](bugs/linked-malformed-tags.md) | On versitygw, a malformed document of tags removed a linked object's tags |
| [linked-missing-bucket](bugs/linked-missing-bucket.md) | A linked bucket that was missing gave NoSuchKey for its objects |
| [linked-move-behind-one-address](bugs/linked-move-behind-one-address.md) | When a link was given another tenant's credentials in a rolling restart, writes through the old gateways stayed behind |
| [linked-move-through-a-symbolic-link](bugs/linked-move-through-a-symbolic-link.md) | On versitygw, a move of a linked object into a folder that is a symbolic link to its own lost it |
| [linked-move-to-another-spelling](bugs/linked-move-to-another-spelling.md) | On versitygw, a move of a linked object to another spelling of its key lost it |
| [linked-name-is-created-during-a-rollout](bugs/linked-name-is-created-during-a-rollout.md) | While a link was rolled out, a gateway that lacked it created a bucket of that name |
| [linked-name-is-freed-too-soon](bugs/linked-name-is-freed-too-soon.md) | A linked name was freed while every gateway that linked it was down |
| [linked-name-is-reused-beside-an-absent-gateway](bugs/linked-name-is-reused-beside-an-absent-gateway.md) | A gateway that was paused served a link whose name had been freed and reused |
| [linked-not-modified](bugs/linked-not-modified.md) | If-Modified-Since gave 304 for a linked object that had been replaced within the second |
| [linked-outdated-spelling-takes-the-link](bugs/linked-outdated-spelling-takes-the-link.md) | After a move, a gateway with another spelling of the old endpoint took the link back for all |
| [linked-overwrite-breaks-download](bugs/linked-overwrite-breaks-download.md) | An overwrite broke off a linked download that the bucket itself would have finished |
| [linked-part-copy-lists-all-parts](bugs/linked-part-copy-lists-all-parts.md) | On versitygw with a slow disk, a large copy into a linked bucket could never finish |
| [linked-passed-on-read](bugs/linked-passed-on-read.md) | A linked read that was passed on did not outlive its gateway, or its connection to the bucket |
| [linked-plain-file-is-reported-absent](bugs/linked-plain-file-is-reported-absent.md) | On versitygw with `--default-etag`, a copy of a plain file onto itself got 404 |
| [linked-plain-file-unprotected](bugs/linked-plain-file-unprotected.md) | Over a linked file without an ETag, a copy onto itself or a late PUT undid an acknowledged write |
| [linked-prefixes-differ-in-a-rollout](bugs/linked-prefixes-differ-in-a-rollout.md) | While a change of immutable prefixes was rolled out, a gateway served an object that another had replaced |
| [linked-proxy-with-a-slow-clock](bugs/linked-proxy-with-a-slow-clock.md) | A proxy whose clock was 30 s behind stopped all writes to a linked bucket |
| [linked-put-over-a-marker](bugs/linked-put-over-a-marker.md) | On versitygw, a PUT over a delete marker was sent with no condition |
| [linked-quick-answer-is-hung-up-on](bugs/linked-quick-answer-is-hung-up-on.md) | A gateway could hang up on a linked Complete whose answer began at once |
| [linked-refusal-taken-for-a-race](bugs/linked-refusal-taken-for-a-race.md) | A linked change that the bucket rightly refused got 503 for ever |
| [linked-refused-gateway-holds-keys](bugs/linked-refused-gateway-holds-keys.md) | A gateway that its linked bucket refused kept contested keys from the others for over 4 s |
| [linked-repeat-with-checksum-etags](bugs/linked-repeat-with-checksum-etags.md) | With versitygw's `--data-integrity-etag`, the repeat of a successful Complete got NoSuchUpload |
| [linked-resets-drop-the-condition](bugs/linked-resets-drop-the-condition.md) | Two broken connections cost a linked PUT its condition |
| [linked-s3cmd-mv](bugs/linked-s3cmd-mv.md) | `s3cmd mv` into a linked bucket reported a failure |
| [linked-server-applies-a-change-late](bugs/linked-server-applies-a-change-late.md) | On versitygw, a failed change can undo a later one if the server's disk stalls, or it waits behind a direct writer's large version |
| [linked-sidecar-etag-before-bytes](bugs/linked-sidecar-etag-before-bytes.md) | With versitygw's `--sidecar`, a linked read can give the old bytes under the new ETag |
| [linked-silent-batch](bugs/linked-silent-batch.md) | A batch of deletes in a slow linked bucket was silent for over 30 s |
| [linked-slash-passes-a-policy](bugs/linked-slash-passes-a-policy.md) | On versitygw, a slash at the end of a key got round a policy on its tags |
| [linked-slow-file-clock](bugs/linked-slow-file-clock.md) | If a linked server's files were dated by a clock that was behind its own, memory could keep a replaced version |
| [linked-slow-upload](bugs/linked-slow-upload.md) | A linked upload failed if its client was slow, or the server joined its parts in silence |
| [linked-stale-alias-hides-a-move](bugs/linked-stale-alias-hides-a-move.md) | A name that a link had once used, and that had followed the data, hid its move |
| [linked-truncated-object](bugs/linked-truncated-object.md) | A write that Mayfly refused left a truncated object in a linked bucket |
| [linked-twin-in-a-large-folder](bugs/linked-twin-in-a-large-folder.md) | On versitygw, a copy over an equal file in a large folder was refused |
| [linked-unmodified-since](bugs/linked-unmodified-since.md) | `If-Unmodified-Since` let a later linked version of the same second pass |
| [linked-unread-answers](bugs/linked-unread-answers.md) | Clients that did not read their answers took every place for linked requests |
| [linked-unreadable-condition](bugs/linked-unreadable-condition.md) | A condition that could not be read deleted or replaced a linked object |
| [linked-upload-id-is-a-path](bugs/linked-upload-id-is-a-path.md) | An upload's id reached files outside a linked bucket |
| [linked-versions-of-one-second](bugs/linked-versions-of-one-second.md) | A linked read mixed two versions of one second, or stayed stale |
| [linked-wait-and-election-add-up](bugs/linked-wait-and-election-add-up.md) | A change of a locked linked key stalled for a little over 3 s across an election |
| [linked-write-drops-its-guards](bugs/linked-write-drops-its-guards.md) | A linked write dropped its condition or its short signature if the server objected |
| [linked-write-held-for-minutes](bugs/linked-write-held-for-minutes.md) | On a server that never ends a silent upload, a PUT that a proxy holds for longer than its lock can still undo a later change |
| [linked-young-read-differs](bugs/linked-young-read-differs.md) | A read of a linked object under two seconds old got other answers than a later one |
| [listing-keeps-its-turn](bugs/listing-keeps-its-turn.md) | After six listings of buckets that had been made anew, a gateway refused all listings |
| [listing-renames-a-key](bugs/listing-renames-a-key.md) | A listing renamed a key with a control character, and its next page skipped others |
| [listing-waits-behind-its-own-prefix](bugs/listing-waits-behind-its-own-prefix.md) | A listing waited behind a crowd that listed the same prefix |
| [listings-exhaust-memory](bugs/listings-exhaust-memory.md) | Many listings at once take a gateway or a member past any memory limit |
| [listings-wait-behind-a-crowd](bugs/listings-wait-behind-a-crowd.md) | A crowd that listed one prefix held up every other listing of its bucket |
| [locked-key-crashes-gateways](bugs/locked-key-crashes-gateways.md) | A PUT of a linked key that was locked crashed its gateway |
| [many-parts-exhaust-memory](bugs/many-parts-exhaust-memory.md) | Slow readers of an object of many parts take a gateway or an agent past its memory limit |
| [many-rules-exhaust-memory](bugs/many-rules-exhaust-memory.md) | Readers of a bucket with many lifecycle rules took a gateway past its memory limit |
| [many-rules-stall-the-log](bugs/many-rules-stall-the-log.md) | In a bucket with many lifecycle rules, batches of deletes held up everybody's writes |
| [member-listens-on-every-interface](bugs/member-listens-on-every-interface.md) | A member with `--client-listen :2379` never voted again after a restart |
| [member-reads-a-group-at-once](bugs/member-reads-a-group-at-once.md) | A member read the records of a whole group of entries at once, without a bound |
| [member-whose-disk-hangs](bugs/member-whose-disk-hangs.md) | A member whose disk had frozen said that it was led, and kept the others from founding an epoch |
| [mixed-versions](bugs/mixed-versions.md) | Nodes of different versions worked together, and the older ones ignored what they did not know |
| [move-strands-agents](bugs/move-strands-agents.md) | After the guide's move of a store, agents answered 503 for good |
| [new-connection-leads-to-a-copy](bugs/new-connection-leads-to-a-copy.md) | A running gateway whose bucket's name came to lead to a copy acknowledged writes for up to 10 s |
| [new-store-on-an-unfinished-copy](bugs/new-store-on-an-unfinished-copy.md) | Members founded a new, empty store on a copy of a bucket that was not finished |
| [no-break-space-spoils-a-signature](bugs/no-break-space-spoils-a-signature.md) | A PUT whose metadata ended in a no-break space got 403 |
| [object-stalls-in-mid-answer](bugs/object-stalls-in-mid-answer.md) | While the bucket stalled in mid-answer on one object, cold reads of all others waited for 26 s |
| [old-gateway-leads](bugs/old-gateway-leads.md) | An old gateway that was left running through an upgrade could stop all collection |
| [old-objects-count-as-late](bugs/old-objects-count-as-late.md) | After an upgrade, or beside one fast clock, untouched objects counted as modified |
| [older-agent-passes-on-421](bugs/older-agent-passes-on-421.md) | After an upgrade, old agents gave their clients 421, or ignored the upgraded gateways |
| [one-key-takes-every-connection](bugs/one-key-takes-every-connection.md) | One key's stalled requests shut a gateway |
| [one-wrong-address-ends-a-starting-gateway](bugs/one-wrong-address-ends-a-starting-gateway.md) | A starting gateway exited if one of its catalog addresses was wrong |
| [one-wrong-clock](bugs/one-wrong-clock.md) | One gateway's wrong clock expired fresh objects, and hid a new version from If-Modified-Since |
| [pause-of-an-agent-ends-its-searches](bugs/pause-of-an-agent-ends-its-searches.md) | A pause of an agent broke its downloads |
| [plus-in-a-copy-source](bugs/plus-in-a-copy-source.md) | A copy took another object if its source had a bare plus |
| [pool-does-not-converge](bugs/pool-does-not-converge.md) | In some histories a pool left a stripe degraded for good |
| [presigned-type-altered](bugs/presigned-type-altered.md) | A Version 2 URL that was signed for one type stored another |
| [presigned-upload-empties-the-bucket](bugs/presigned-upload-empties-the-bucket.md) | One presigned upload could be turned into a lifecycle rule or an ACL |
| [put-back-during-a-checkpoint](bugs/put-back-during-a-checkpoint.md) | A bucket that was put back while a checkpoint was being written lost its restored log |
| [racing-writers-are-refused](bugs/racing-writers-are-refused.md) | Among many writers of one key, copies and taggings got 503 |
| [rate-limit-starves-the-log](bugs/rate-limit-starves-the-log.md) | At the bucket's rate limit the commit log starves |
| [read-ahead-is-kept-in-a-stall](bugs/read-ahead-is-kept-in-a-stall.md) | An agent kept its read-ahead for as long as a gateway stalled the download |
| [readers-get-writes-refused](bugs/readers-get-writes-refused.md) | While readers fill the cores, writes get SlowDown from an idle bucket |
| [reads-fail-at-the-rate-limit](bugs/reads-fail-at-the-rate-limit.md) | After instances are lost, reads fail if the bucket is at its rate limit or slow |
| [recovery-passes-its-budget](bugs/recovery-passes-its-budget.md) | At the start of a storm, recovery could send the bucket more reads than its budget |
| [refusal-is-not-logged](bugs/refusal-is-not-logged.md) | A request that got 503 was in no log with its cause |
| [refused-completes-stall-the-log](bugs/refused-completes-stall-the-log.md) | Refused Completes of an upload with 10,000 parts held up everybody's writes |
| [refused-deletes-pin-memory](bugs/refused-deletes-pin-memory.md) | A key that may only read pinned 3 GB with refused deletes |
| [refused-empty-put-hangs-the-next](bugs/refused-empty-put-hangs-the-next.md) | After an empty PUT was refused, boto3's next PUT hung |
| [refused-only-what-exists](bugs/refused-only-what-exists.md) | A node that was refused only the objects that exist did not stand aside |
| [refused-part-is-found-in-the-copy](bugs/refused-part-is-found-in-the-copy.md) | A part that had gone to a copy of the bucket was refused, but then listed and completed |
| [refused-polls-are-logged-as-reads](bugs/refused-polls-are-logged-as-reads.md) | A revoked agent's polls were logged as GetObject |
| [rejected-gateway-is-taken-for-dead](bugs/rejected-gateway-is-taken-for-dead.md) | A gateway that a firewall cut off with rejections was taken for dead, and bytes were collected under its reads |
| [repair-destroys-a-backup](bugs/repair-destroys-a-backup.md) | `fsck --repair`, given the live catalog and a backup of the bucket, destroyed the backup |
| [repeated-complete-with-other-parts](bugs/repeated-complete-with-other-parts.md) | A Complete that named other parts than the object was made of got 200 |
| [replaced-catalog-acknowledges-a-write](bugs/replaced-catalog-acknowledges-a-write.md) | A catalog that had been replaced acknowledged a write that was lost |
| [replaced-member-leaves-a-dead-voter](bugs/replaced-member-leaves-a-dead-voter.md) | A member that was replaced at a new address left a dead voter, so that one more death stopped the store |
| [restart-revives-an-ended-pin](bugs/restart-revives-an-ended-pin.md) | A restart right after `warm` brought back the pins that it had ended |
| [restart-revives-an-evicted-pin](bugs/restart-revives-an-evicted-pin.md) | A restart right after `evict` pinned the objects again |
| [restarted-leader-testifies](bugs/restarted-leader-testifies.md) | A killed leader that restarted at once with another bucket made writes fail |
| [restarts-prolong-a-lease](bugs/restarts-prolong-a-lease.md) | Restarts of the gateways could keep a vanished agent's garbage for ever |
| [restore-ends-a-gateway-that-knew](bugs/restore-ends-a-gateway-that-knew.md) | After a restore, a gateway that had seen later entries exited, and its successor served the earlier state |
| [restore-keeps-a-claim-of-encryption](bugs/restore-keeps-a-claim-of-encryption.md) | After a restore, an object claimed a KMS key that its segments no longer had |
| [restore-leaves-memory-cold](bugs/restore-leaves-memory-cold.md) | After a restore from a backup, nothing got into memory |
| [restore-undoes-an-eviction](bugs/restore-undoes-an-eviction.md) | A restore that was under way brought an evicted object back |
| [resumed-member-is-flooded](bugs/resumed-member-is-flooded.md) | A member that had been paused was flooded with the same entries, and writes stalled if another was paused meanwhile |
| [rights-outlast-their-removal](bugs/rights-outlast-their-removal.md) | A removed guest, and an expired or narrowed key, could still change things |
| [restore-under-running-members](bugs/restore-under-running-members.md) | A bucket that was put back under running members was repaired and swept, so that a replaced key had neither version |
| [salvage-carries-out-a-refused-complete](bugs/salvage-carries-out-a-refused-complete.md) | Salvage carried out a Complete that had been refused just behind a checkpoint, and so lost an object or its part |
| [salvage-guesses-in-an-older-log](bugs/salvage-guesses-in-an-older-log.md) | In an earlier release's log, salvage can make a copy that had been refused |
| [salvage-mixes-two-histories](bugs/salvage-mixes-two-histories.md) | Where a restore has mixed the logs of two histories, salvage can give a key the wrong one's version, or undo a delete |
| [live-copy-opens-with-holes](bugs/live-copy-opens-with-holes.md) | A copy of a running store opened with objects that had no bytes, and `status` found no problem |
| [salvage-admits-a-former-owner](bugs/salvage-admits-a-former-owner.md) | After a salvage, a gateway that had run on let a bucket's former owner list it |
| [salvage-carries-out-what-never-happened](bugs/salvage-carries-out-what-never-happened.md) | Salvage carried out a copy that had got 412, and gave another bytes that it never had |
| [salvage-copies-a-replaced-version](bugs/salvage-copies-a-replaced-version.md) | Salvage could carry out a copy with bytes that its key never had |
| [salvage-drops-the-log-before-a-foreign-entry](bugs/salvage-drops-the-log-before-a-foreign-entry.md) | If one entry had another in its place, salvage threw away every sound entry before it |
| [salvage-gives-a-bucket-to-a-stranger](bugs/salvage-gives-a-bucket-to-a-stranger.md) | Salvage gave a bucket to a user whose CreateBucket had been refused |
| [salvage-ignores-an-older-checkpoint](bugs/salvage-ignores-an-older-checkpoint.md) | Salvage gave up keys that an older checkpoint and the log still held |
| [salvage-keeps-a-version-collected-in-part](bugs/salvage-keeps-a-version-collected-in-part.md) | Salvage kept a version whose later segments had been collected |
| [salvage-leaves-out-a-right-copy](bugs/salvage-leaves-out-a-right-copy.md) | Salvage left out copies and conditional requests that were right |
| [salvage-names-a-thousand](bugs/salvage-names-a-thousand.md) | Salvage named at most 1,000 of the lost writes' blobs, and the sweep deleted the others unannounced |
| [salvage-of-a-lost-move](bugs/salvage-of-a-lost-move.md) | Salvage of a lost move let the sweep delete the object's bytes |
| [salvage-of-a-part-replaces-a-bucket](bugs/salvage-of-a-part-replaces-a-bucket.md) | After the loss of a checkpoint's part, salvage let a refused CreateBucket replace the bucket |
| [salvage-revives-a-lifecycle-rule](bugs/salvage-revives-a-lifecycle-rule.md) | Salvage brought back a lifecycle rule, which then expired objects whose own entries all survived |
| [salvage-writes-no-barrier](bugs/salvage-writes-no-barrier.md) | If salvage came before an old store's first rebuild, nothing stopped an appender of format 1 or 2 |
| [silent-connection-holds-up-a-rebuild](bugs/silent-connection-holds-up-a-rebuild.md) | One silent connection to a member's client port held up a rebuild for two minutes |
| [silent-source-of-credentials](bugs/silent-source-of-credentials.md) | One unanswered renewal of credentials stopped a gateway for good |
| [slow-bucket-acknowledges-nothing](bugs/slow-bucket-acknowledges-nothing.md) | With eight gateways and a slow bucket, no write is acknowledged |
| [slow-scan-stops-the-log](bugs/slow-scan-stops-the-log.md) | A DeleteBucket of a very large bucket stopped all writes, or every later rebuild |
| [slow-segments-turn-idle-gateways-away](bugs/slow-segments-turn-idle-gateways-away.md) | When segments were slow for everybody, the idle gateways stood aside |
| [slow-upload-starves](bugs/slow-upload-starves.md) | A slow upload fails while faster ones keep the gateway busy |
| [small-store-is-upgraded-with-one-server](bugs/small-store-is-upgraded-with-one-server.md) | A very small store from before format 3 could be upgraded with its first server alone |
| [some-broken-functions-go-unreported](bugs/some-broken-functions-go-unreported.md) | `status` missed functions of which only some were broken |
| [stack-forgets-the-earlier-key](bugs/stack-forgets-the-earlier-key.md) | Changing the stack's `kmsKey` made all earlier data unreadable |
| [stack-hides-broken-users](bugs/stack-hides-broken-users.md) | In the CDK stack, a users file with a slip revoked nothing and reported nothing |
| [stalled-object-fails-other-reads](bugs/stalled-object-fails-other-reads.md) | While the bucket stalled on one object, cold reads of all others waited or failed |
| [stalled-readers-book-the-link](bugs/stalled-readers-book-the-link.md) | Stalled readers stall everyone, although they take next to nothing |
| [stalled-uploads-hold-up-writes](bugs/stalled-uploads-hold-up-writes.md) | Stalled uploads fail other writes, or delay them by 6 to 18 s |
| [stalled-uploads-pass-the-memory-limit](bugs/stalled-uploads-pass-the-memory-limit.md) | Stalled uploads take a gateway past its memory limit |
| [starting-gateway-writes-to-an-empty-server](bugs/starting-gateway-writes-to-an-empty-server.md) | A starting gateway acknowledged writes to a further server that had come up empty |
| [stat-hangs-on-a-paused-gateway](bugs/stat-hangs-on-a-paused-gateway.md) | `mayfly stat`, `warm` and `evict` hung on a paused gateway |
| [stranger-blocks-a-bucket](bugs/stranger-blocks-a-bucket.md) | A stranger's refused CreateBuckets failed the owner's changes to that bucket |
| [stranger-learns-the-roles](bugs/stranger-learns-the-roles.md) | A stranger could learn which roles exist |
| [strangers-at-sts](bugs/strangers-at-sts.md) | Strangers took a gateway past its memory limit through STS |
| [strangers-at-the-admin-port](bugs/strangers-at-the-admin-port.md) | Strangers filled memory through the admin port, and blinded `/metrics` |
| [strangers-at-the-peer-port](bugs/strangers-at-the-peer-port.md) | Strangers filled memory through the ports for nodes |
| [strangers-block-the-link-port](bugs/strangers-block-the-link-port.md) | Silent strangers kept instances from reaching a gateway |
| [strangers-fill-the-log](bugs/strangers-fill-the-log.md) | Failed TLS handshakes filled a gateway's disk |
| [strangers-who-never-read](bugs/strangers-who-never-read.md) | Strangers who never read their errors shut a gateway |
| [stuck-log-stops-a-node](bugs/stuck-log-stops-a-node.md) | A node whose log was not being read stopped working, and such a member stopped all writes |
| [swamped-bucket-never-catches-up](bugs/swamped-bucket-never-catches-up.md) | A bucket that had fallen behind never caught up, and no write was acknowledged |
| [sweep-trusts-a-catalog-with-a-few-losses](bugs/sweep-trusts-a-catalog-with-a-few-losses.md) | If the catalog had lost a few objects, the sweep deleted their bytes |
| [sweep-trusts-the-catalog-for-parts](bugs/sweep-trusts-the-catalog-for-parts.md) | If the catalog lost the records of a few parts, the sweep deleted their bytes |
| [systemd-gives-nodes-up](bugs/systemd-gives-nodes-up.md) | A short refusal by the bucket made systemd give a node up for good |
| [ticket-is-born-expired](bugs/ticket-is-born-expired.md) | Between gateways whose clocks were 20 minutes apart, no download could be resumed |
| [ticket-outlasts-a-link](bugs/ticket-outlasts-a-link.md) | A ticket still read a linked object after its user had been taken out of the link |
| [ticket-outlasts-its-rights](bugs/ticket-outlasts-its-rights.md) | A ticket, and an issued key, outlasted the rights that they came from |
| [ticket-revived-in-an-outage](bugs/ticket-revived-in-an-outage.md) | A gateway that started while the bucket was away accepted and prolonged an expired ticket |
| [tiny-objects-swell-the-cache](bugs/tiny-objects-swell-the-cache.md) | Tiny objects take a gateway past its memory limit |
| [token-goes-to-a-stranger](bugs/token-goes-to-a-stranger.md) | An agent sent its web identity's token to whatever listened at a plain address |
| [twin-beside-members-without-the-bucket](bugs/twin-beside-members-without-the-bucket.md) | A second catalog opened beside members that had lost the bucket, and the first went on serving deleted keys |
| [two-agents-share-a-name](bugs/two-agents-share-a-name.md) | A paused agent's download of a deleted key broke off, because another agent had its name |
| [two-gateways-with-one-name](bugs/two-gateways-with-one-name.md) | Two gateways with one name both served, and bytes were collected under one's downloads |
| [two-slow-clocks-outvote-the-bucket](bugs/two-slow-clocks-outvote-the-bucket.md) | A gateway and a leader whose clocks were both slow had the Go SDK's writes refused |
| [unencrypted-part-is-listed](bugs/unencrypted-part-is-listed.md) | A part that was refused for its encryption was listed, but could not be completed |
| [unfinished-copy-is-served](bugs/unfinished-copy-is-served.md) | Nodes that started on a copy of the bucket before it had ended served an earlier state |
| [unfinished-salvage](bugs/unfinished-salvage.md) | A salvage that failed stopped later rebuilds, and one that was paused undid later writes |
| [unfinished-second-sync](bugs/unfinished-second-sync.md) | If the gateways were killed, nodes that started on a copy of the bucket during its second sync served the state of the first |
| [unreadable-entry-fails-its-write](bugs/unreadable-entry-fails-its-write.md) | A write got 503 if the server could not read its entry, although the copy was sound |
| [unreadable-label](bugs/unreadable-label.md) | A label that its server could not read kept every restarted gateway unready |
| [unreadable-object-stops-rebuilds](bugs/unreadable-object-stops-rebuilds.md) | One object that the server listed but could not read stopped every rebuild, although its copy was sound |
| [up-resets-the-users-file](bugs/up-resets-the-users-file.md) | A restart of `mayfly up` revived removed keys, and dropped added ones |
| [upgrade-strands-the-store](bugs/upgrade-strands-the-store.md) | On a server that ignores checksums, the upgrade left a store that no version served |
| [upkeep-without-the-bucket](bugs/upkeep-without-the-bucket.md) | A gateway without the bucket kept the upkeep |
| [wide-stripes-swell-the-coder](bugs/wide-stripes-swell-the-coder.md) | With wide stripes, decoding takes a gateway past its memory limit |
| [write-conflicts-with-itself](bugs/write-conflicts-with-itself.md) | On a busy member, a write to the catalog could conflict with its own first try |
| [write-hangs-on-a-paused-draining-gateway](bugs/write-hangs-on-a-paused-draining-gateway.md) | An agent's writes hung on a gateway that was paused while it drained |
| [write-in-flight-enters-a-restored-bucket](bugs/write-in-flight-enters-a-restored-bucket.md) | A write that was under way entered the log of a restored bucket, and its key had neither version |
| [write-only-key-reads-etags](bugs/write-only-key-reads-etags.md) | A key that may only write learnt whether it had guessed an object's bytes |
| [write-that-gives-way-is-told-a-wrong-date](bugs/write-that-gives-way-is-told-a-wrong-date.md) | A write that gave way was told a date for which the other version was "not modified" |
| [writes-without-checksums](bugs/writes-without-checksums.md) | A body that was cut short or changed on its way to the bucket was stored, and acknowledged |
| [wrong-list-on-every-node](bugs/wrong-list-on-every-node.md) | With another number of servers on every node, the store acknowledged writes that could not be read afterwards |
| [rebuild-right-behind-batch-deletes](bugs/rebuild-right-behind-batch-deletes.md) | Right behind many batch deletes, a rebuild takes longer than the promised 20 s |
