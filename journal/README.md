# The journal

Why Mayfly is as it is: one entry for each decision, with the options tried, their figures, and the wrong guesses. Entries
were written as the work went, and a figure belongs to the commit and the machine on which it was taken. For how things
stand now, read [the architecture](../docs/architecture.md) and [the results](../docs/results.md).

An entry's first line says whether its decision still holds: `Stands`, `Replaced by …` or `Record`. This page lists the decisions that
stand, with a few records that belong beside them, and then [those that were replaced](#decisions-that-were-replaced). [Runs and reviews](runs/README.md) and [bugs](bugs/README.md) have indexes of their own.

## Twenty decisions that matter

Read these in order, and the rest when you need them.

1. [The one number](job-and-target.md) is the p99 of a read just after a write, against the bare bucket.
2. [The benchmark gives reads ages](ages-crowds-and-writes.md), or any small cache would win it.
3. [A log in the bucket is the only order](metadata-and-commits.md), and the catalog is just its index.
4. [The log holds outcomes](outcomes-in-the-log.md), so an operation's meaning can change without a new format.
5. [Members keep the records in Pebble](catalog-on-pebble.md), because etcd filled at 18 million objects.
6. [A checkpoint is Pebble's own files](checkpoints-of-tables.md), and serves before it has been downloaded.
7. [A member never trusts its old disk](catalog-members.md).
8. [A write's commit runs beside its bytes](staged-writes.md), so [a new key](one-trip-for-new-keys.md) waits for the bucket once. An overwrite [needs a second trip](bugs/one-trip-trusts-the-bucket.md).
9. [Only S3 itself needs no witness](direct-writes.md) that a write is in the right bucket. Elsewhere [a majority of the members must find it](majority-of-witnesses.md).
10. [A write that was given up undoes no later one](abandoned-writes.md).
11. [References go before bytes](garbage.md).
12. [Stripes are dealt in cells](stripe-layout.md), each with its own check.
13. [Instances dial in, and an invocation only wakes them](waking-instances.md).
14. [A shard's directory lives only in its owner's memory](shard-ownership.md).
15. [A sliding window decides what stays](window-policy.md), and lets an idle fleet go.
16. [An agent on each machine](agent.md) replaces the load balancer, and hides a gateway's death.
17. [Downloads are spread in blocks, and queue in the gateway](the-peak.md), not in the network.
18. [New bytes stay at their home, and reach instances in batches](young-generation.md).
19. [Agents relay blocks under the gateway's hashes](relays.md), so a crowd does not fill its link.
20. [Bytes cross zones only through the bucket](zones.md).

## The job

| entry | the question |
| --- | --- |
| [where-the-time-goes](where-the-time-goes.md) | What does the whole peak wait for, and how far is it from the limit? |
| [the-last-of-the-read-tail](the-last-of-the-read-tail.md) | Do fewer relays, or a second gateway for a slow block, shorten small reads? Where does each read goal stand? |
| [what-the-socket-waits-for](what-the-socket-waits-for.md) | What do the slowest small blocks wait for after the gateway's socket, and does any of six cures help? |
| [job-and-target](job-and-target.md) | What is the one number, and how could it be gamed? |
| [several-machines](several-machines.md) | Why is one machine not enough? |
| [pipeline-benchmark](pipeline-benchmark.md) | What traffic do real pipelines make, and how did the first store do on it? |
| [tuned-clients](tuned-clients.md) | How are whole workflows timed against tuned clients, and what is each row's floor? |
| [measuring-the-peak](measuring-the-peak.md) | How is the peak measured on one machine, with real links? |
| [ages-crowds-and-writes](ages-crowds-and-writes.md) | How does the benchmark keep a small cache from winning it, and time crowds, writes and neighbours? |
| [the-peak](the-peak.md) | Why was the tail worse than the bucket's at the peak, and which design cured it? |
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
| [upkeep-yields-to-writers](upkeep-yields-to-writers.md) | What else takes a slow bucket's bandwidth, and what can wait? |
| [write-cost](write-cost.md) | What does a written byte cost a gateway, and how do small calls get past it? |
| [datapath-in-four-parts](datapath-in-four-parts.md) | Where are the seams between writing, placing, reading and their limits? |
| [segments-of-a-part](segments-of-a-part.md) | Is a part one object in the bucket or two, and when does its PUT begin? |
| [the-goals-for-writes](the-goals-for-writes.md) | Which goals for writes hold, how far is each row from its measured floor, and which are out of reach? |
| [where-a-part-waits](where-a-part-waits.md) | Where does the time of a PUT or a part go, and what is the floor of this design? |
| [what-the-create-costs](what-the-create-costs.md) | Can an upload win back the trip of its Create, and what is its limit with that trip? |
| [early-parts](early-parts.md) | How can a part be answered before it is durable, and what does that gain? |
| [write-path-cores](write-path-cores.md) | Where does a write spend its processor time under TLS, and how low can that go? |
| [real-uploads](real-uploads.md) | Why were the AWS CLI and boto3 slower than their model, and why do their parts now arrive in order? |
| [read-path-cores](read-path-cores.md) | Where does a read spend its processor time, and can a byte be sealed only once? |
| [small-calls-first](small-calls-first.md) | How does a lookup get past downloads and uploads that fill the cores? |
| [slow-clients](slow-clients.md) | How do 1,000 slow clients leave room for the others? |
| [bucket-client](bucket-client.md) | When may a request be repeated, and when is a slow bucket dead? |
| [cold-reads](cold-reads.md) | How many bytes, requests and copies does a read of cold data need? |
| [one-trip-for-cold-reads](one-trip-for-cold-reads.md) | Which cold reads were slower than the bare bucket's, and what is left? |
| [small-reads](small-reads.md) | How many instances must a read of a few kilobytes wake? |
| [starts-in-gateways](starts-in-gateways.md) | Which bytes should a gateway's cache keep longest? |
| [lateness-adds-no-work](lateness-adds-no-work.md) | How do hedges and relays behave when every node is late? |
| [window-of-instances](window-of-instances.md) | What does a gateway do when all instances are slow, but none is silent? |
| [reads-in-real-time](reads-in-real-time.md) | Why are reads slower with no slow motion, and what holds up their last bytes? |
| [bursts-in-real-time](bursts-in-real-time.md) | Can the plan, the socket and the relay be given less to do in real time? |
| [own-time](own-time.md) | How does a node that is late itself avoid blaming its peers? |
| [silent-machines](silent-machines.md) | How is a paused gateway or leader passed by quickly, when a starved one must not be? |
| [gateway-without-bucket](gateway-without-bucket.md) | What should a gateway do when it alone has lost the bucket? |
| [bucket-hedging](bucket-hedging.md) | When is a slow request to the bucket sent again? |
| [gateway-resident-memory](gateway-resident-memory.md) | How does a gateway move 2 GB in under 512 MB? |

## What exists

| entry | the question |
| --- | --- |
| [metadata-and-commits](metadata-and-commits.md) | Where does metadata live, and how does a write commit? |
| [majority-of-witnesses](majority-of-witnesses.md) | Why two members must find each write on a server other than S3, why no setting turns that off, and what it costs |
| [direct-writes](direct-writes.md) | When a write needs a second node to see it in the bucket, and what it waits for otherwise |
| [staged-writes](staged-writes.md) | How can every write wait for the bucket only once? |
| [one-trip-for-new-keys](one-trip-for-new-keys.md) | How does a new key get back to one trip, without the loss that ended it? |
| [create-without-a-trip](create-without-a-trip.md) | How was a CreateMultipartUpload answered before its entry was stored, and why is it no longer? |
| [repeated-writes](repeated-writes.md) | How can an agent send a write again, so that it takes effect once? |
| [last-milliseconds](last-milliseconds.md) | What does a commit wait for beside its entry, and what capped commits at 8,000 a second? |
| [small-requests](small-requests.md) | Where do the milliseconds and the processor time of a small request go, and what is their floor? |
| [request-fees](request-fees.md) | Which requests make the bucket's bill, and which can go? |
| [write-stalls](write-stalls.md) | Why did writes stall for a second with no fault? |
| [abandoned-writes](abandoned-writes.md) | How is a write that its client gave up kept from undoing a later one? |
| [appender](appender.md) | Who appends to the log, and what does a full gateway then cost? |
| [log-hedge](log-hedge.md) | When is a slow PUT of the log sent again? |
| [leader-without-the-bucket](leader-without-the-bucket.md) | What happens when the catalog's leader alone loses the bucket? |
| [catalog-members](catalog-members.md) | Why does a catalog member never reuse its disk? |
| [no-outside-etcd](no-outside-etcd.md) | Why can the catalog no longer be an etcd of your own? |
| [store-identity](store-identity.md) | What stops a node with the wrong bucket, or a second catalog? |
| [lost-history](lost-history.md) | What if the bucket loses an entry of the log, or part of a checkpoint? |
| [members-note](members-note.md) | How do members know a bucket that was emptied or put back? |
| [salvage](salvage.md) | What may be served after an entry is lost? |
| [catalog-on-pebble](catalog-on-pebble.md) | How does the catalog hold more objects than etcd can? |
| [checkpoints-of-tables](checkpoints-of-tables.md) | How does a catalog of any size answer within seconds of losing every disk? |
| [quotas](quotas.md) | Who counts what a bucket or a user stores, and refuses more? |
| [sweeps-by-the-minute](sweeps-by-the-minute.md) | How does upkeep cost what was written, and not what is stored? |
| [outcomes-in-the-log](outcomes-in-the-log.md) | How does the log stop depending on what an operation means, and how do old stores get there? |
| [format-8](format-8.md) | Why does format 8 stop all nodes, and rewrite nothing? |
| [garbage](garbage.md) | When is it safe to delete bytes? |
| [cors-and-classes](cors-and-classes.md) | Where do CORS rules and storage classes live? |
| [slow-clocks](slow-clocks.md) | How is a client whose clock is behind told from a write that was held up? |
| [cutting-a-file-by-a-copy](cutting-a-file-by-a-copy.md) | Why does s3fs need an option to make a large file shorter? |
| [copies-in-parts](copies-in-parts.md) | How does a copy in parts, or a rename, store no bytes? |
| [publishing-to-a-link](publishing-to-a-link.md) | Why does a copy to a linked bucket take longer than one within that bucket? |
| [appends](appends.md) | How does an append store only its new bytes? |
| [leaders-queue](leaders-queue.md) | What keeps a bulk delete from stalling other writes? |
| [expiry-in-hours](expiry-in-hours.md) | How can a rule count hours, when S3 has only days? |
| [usage](usage.md) | Who has spent what, when one call serves many users? |
| [backup-and-export](backup-and-export.md) | How is a busy store copied whole, and left without a cluster? |
| [upkeep-rates](upkeep-rates.md) | How fast may a backup and the collector go, and what does a repeat read? |
| [lifecycle-pause](lifecycle-pause.md) | What keeps a restored store's lifecycle rules from erasing what it was restored for? |
| [unappliable-entries](unappliable-entries.md) | What keeps one command from stopping the log for good? |
| [last-modified](last-modified.md) | Whose clock dates an object, and what can a client's own time prove? |
| [one-rule-for-dates](one-rule-for-dates.md) | What does a date promise, if it cannot name a version? |

## The fleet

| entry | the question |
| --- | --- |
| [shard-ownership](shard-ownership.md) | Who owns an instance, and how does that change hands? |
| [window-policy](window-policy.md) | What stays in memory, and is that better than LRU? |
| [shares-of-memory](shares-of-memory.md) | Whose data leaves a full fleet? |
| [misses](misses.md) | Which bytes keep their memory when it is short, and how are the others read quickly? |
| [recovery-source](recovery-source.md) | Are lost chunks rebuilt from the bucket or from parity? |
| [busy-links](busy-links.md) | What goes wrong when a gateway's own link is full? |
| [the-tail-at-the-peak](the-tail-at-the-peak.md) | Which reads are the slowest at the peak, and why? |
| [function-budget](function-budget.md) | How is the bill for instances capped? |
| [fewer-invocations](fewer-invocations.md) | How does a day written in parts fit Lambda's rate limit? |
| [instances-bill](instances-bill.md) | What are instances awake for at the peak, and how much of that can go? |
| [processor-time](processor-time.md) | Where do gateways, instances and agents spend their cores, and what is the floor? |
| [instance-processor-time](instance-processor-time.md) | What does talking to instances cost the processors, and which of its mechanisms earn their place? |
| [platform-as-documented](platform-as-documented.md) | What did a limit on calls, resets and vanishing flows break? |
| [hosts](hosts.md) | How do instances run on lent machines, in place of Lambda? |

## Load, slow nodes and zones

| entry | the question |
| --- | --- |
| [slow-nodes](slow-nodes.md) | How does a node find out that it is slow, without flapping? |
| [fair-shares](fair-shares.md) | How does a quiet user get past a flood? |
| [spilled-reads](spilled-reads.md) | How does a read get past a gateway that is full? |
| [past-the-peak](past-the-peak.md) | What gives way when an overload lasts, and why were some spilled blocks slow? |
| [full-cores-traced](full-cores-traced.md) | Why did writes stall for seconds on full cores, and on a full link? |
| [credits](credits.md) | How much does a full gateway let in, and where does the rest wait? |
| [places](places.md) | Where do requests wait when the cores are full, and what does a refusal cost? |
| [writes-wait-in-agents](writes-wait-in-agents.md) | How long does a write wait for a full gateway, and what still fails on full cores? |
| [a-crowd-takes-turns](a-crowd-takes-turns.md) | How do 1,000 downloads on three cores leave room for the others? |
| [cheaper-refusals](cheaper-refusals.md) | Why did a flood of small reads wait for its refusals? |
| [a-megabyte-for-each-wait](a-megabyte-for-each-wait.md) | Why did a few large reads on a full core take four times as long as the rest? |
| [overload](overload.md) | What does a full gateway refuse, and when? |
| [slow-invocations](slow-invocations.md) | When does a read stop waiting for instances? |
| [homes](homes.md) | Which gateway is a stripe's home, and how does the load stay even? |
| [without-agents](without-agents.md) | Why were reads through DNS slower than the bucket, and what is their floor? |
| [zones](zones.md) | How do bytes stay in their zone, and when is another zone filled? |
| [other-zones-copies](other-zones-copies.md) | Must every zone put every new byte into its instances? |
| [control-traffic](control-traffic.md) | How do polls and sockets scale to 5,000 agents and 20,000 instances? |

## Clients and security

| entry | the question |
| --- | --- |
| [agent](agent.md) | How do pipelines reach the gateways for nothing, and outlive one's death? |
| [mount](mount.md) | How does a bucket become a folder that tools can trust? |
| [mount-contest](mount-contest.md) | How are two mounts tested against a model, and what did their fixes cost? |
| [agents-table](agents-table.md) | How do the downloads on one machine share their bytes? |
| [agents-disk-cache](agents-disk-cache.md) | How does a reference cross a machine's link once, and never be stale? |
| [lost-packets](lost-packets.md) | Why do small reads take 300 ms at p99, and what shortens that? |
| [agents-link](agents-link.md) | How do many senders share one machine's link without losing packets? |
| [linked-plans](linked-plans.md) | How does a linked object that can be replaced come in blocks? |
| [relays](relays.md) | How does a crowd avoid the gateways' links, when no agent is trusted? |
| [strangers](strangers.md) | How does an agent know a gateway, and what may a ticket or a caller with no key hold? |
| [s3-front-end](s3-front-end.md) | Why is the S3 front end our own? |
| [handlers](handlers.md) | How is the front end divided, so that an operation never asks what kind its bucket is? |
| [linked-buckets](linked-buckets.md) | How is an existing bucket read from memory, and never stale? |
| [links-only-on-s3](links-only-on-s3.md) | Why is only S3 linked for writing, or for objects that change? |
| [links-as-on-s3](links-as-on-s3.md) | How do links change while gateways run, and who agrees to pay for a Requester Pays bucket? |
| [linked-write-trips](linked-write-trips.md) | How does a linked write keep its lock and its condition in about one more trip? |
| [s3-conformance](s3-conformance.md) | Whose S3 is it faithful to? |
| [understood-requests](understood-requests.md) | What happens to a request that is only half understood? |
| [expiring-keys](expiring-keys.md) | How does any gateway know a key that another issued, and how is it limited and revoked? |
| [audit-and-encryption](audit-and-encryption.md) | What can an auditor be told, truthfully? |
| [their-account](their-account.md) | How does a team put Mayfly into its own AWS account, and what can be held without one? |
| [aws-mismatches](aws-mismatches.md) | Where does AWS differ from what the code assumed? |
| [kubernetes-and-nextflow](kubernetes-and-nextflow.md) | How does a pod, or a task on AWS Batch, reach the agent on its machine? |
| [health](health.md) | How does an operator learn what the store hides from its clients? |
| [report](report.md) | Where are a run's waits counted, and how is plain S3 estimated? |
| [encryption-cost](encryption-cost.md) | What does TLS cost a read, and how much of that can be saved? |
| [internal-tls](internal-tls.md) | How are links encrypted with no certificate authority to run? |

## The code and the manual

| entry | the question |
| --- | --- |
| [constants](constants.md) | Which constants were measured, and what bounds the others? |
| [one-of-each](one-of-each.md) | Which copies of one idea were joined, and where does a library not do the job? |
| [layout](layout.md) | Where did each package and each word of the earlier entries go? |
| [a-short-manual](a-short-manual.md) | What left the manual, and where did it go? |

## The lab, and the proof

| entry | the question |
| --- | --- |
| [object-server](object-server.md) | How is the stand-in for S3 slow only on purpose? |
| [network-card](network-card.md) | How is a stand-in instance's traffic capped, cut and corrupted? |
| [cutting-nodes-off](cutting-nodes-off.md) | How is a node cut off, with and without root? |
| [slow-nodes-and-zones](slow-nodes-and-zones.md) | How are nodes slowed, and the borders of zones delayed, counted and cut? |
| [test-suite](test-suite.md) | Does the suite pass on two cores, and on a busy machine? |
| [strict-checks](strict-checks.md) | Which weak checks were made strict, and which are still weak? |
| [exact-simulation](exact-simulation.md) | How does one seed of the simulation come to give one trace? |
| [test-changes](test-changes.md) | Which tests were changed, and was that right? |

## Decisions that were replaced

| entry | the question | replaced by |
| --- | --- | --- |
| [hand-over-by-expected-end](hand-over-by-expected-end.md) | When could the bucket take over from instances that are slow, but not silent? | [window-of-instances](window-of-instances.md) |
| [parts-beside-their-commit](parts-beside-their-commit.md) | How can an upload in parts be as quick as on the bare bucket? | [staged-writes](staged-writes.md) |
| [what-a-write-waits-for](what-a-write-waits-for.md) | What else does an upload wait for, and why did writes stall for a second? | [staged-writes](staged-writes.md) |
| [rival-appenders](rival-appenders.md) | While gateways appended, how did two commit when they could not reach each other? | [appender](appender.md) |
| [checkpoints](checkpoints.md) | How does the log stay short, and a rebuild quick? | [checkpoints-of-tables](checkpoints-of-tables.md) |
| [full-catalog](full-catalog.md) | Do ten million objects fit in etcd? | [catalog-on-pebble](catalog-on-pebble.md) |
| [full-cores](full-cores.md) | Why did a commit take seconds when a gateway's cores were full? | [small-calls-first](small-calls-first.md) |
| [writer-as-source](writer-as-source.md) | Should a new file be read from the machine that wrote it? | [young-generation](young-generation.md) |
