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
| [second-round-results](second-round-results.md) | How fast was the second round's store on pipeline traffic, over loopback? |
| [pipeline-benchmark](pipeline-benchmark.md) | What traffic do real pipelines make, and how did the first store do on it? |
| [measuring-the-peak](measuring-the-peak.md) | How is the peak measured on one machine, with real links? |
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
| [salvage](salvage.md) | How does losing one entry cost only the writes in it? |
| [full-catalog](full-catalog.md) | Do ten million objects fit in etcd? |
| [garbage](garbage.md) | When is it safe to delete bytes? |
| [unappliable-entries](unappliable-entries.md) | What keeps one command from stopping the log for good? |
| [last-modified](last-modified.md) | How does a date stay right when clocks are wrong? |

## The fleet

| entry | the question |
| --- | --- |
| [shard-ownership](shard-ownership.md) | Who owns an instance, and how does that change hands? |
| [window-policy](window-policy.md) | What stays in memory, and is that better than LRU? |
| [misses](misses.md) | Which bytes keep their memory when it is short, and how are the others read quickly? |
| [recovery-source](recovery-source.md) | Are lost chunks rebuilt from the bucket or from parity? |
| [scaling-out](scaling-out.md) | What broke on many machines, and at 5,000 instances? |
| [busy-links](busy-links.md) | What goes wrong when a gateway's own link is full? |
| [full-cores](full-cores.md) | Why did a commit take seconds when a gateway's cores were full? |
| [simulated-day](simulated-day.md) | What does a whole day at full size need, and cost? |
| [the-bill](the-bill.md) | What would Larkspur pay in all, why are the targets missed, and what should an autoscaler watch? |
| [fewer-invocations](fewer-invocations.md) | How does a day written in parts fit Lambda's rate limit? |
| [instance-processor-time](instance-processor-time.md) | What does talking to instances cost the processors, and which of its mechanisms earn their place? |
| [platform-as-documented](platform-as-documented.md) | What did a limit on calls, resets and vanishing flows break? |

## Clients and security

| entry | the question |
| --- | --- |
| [agent](agent.md) | How do pipelines reach the gateways for nothing, and outlive one's death? |
| [strangers](strangers.md) | How does an agent know a gateway, and what may a ticket or a caller with no key hold? |
| [s3-front-end](s3-front-end.md) | Why is the S3 front end our own? |
| [linked-buckets](linked-buckets.md) | How is an existing bucket read from memory, and never stale? |
| [s3-conformance](s3-conformance.md) | Whose S3 is it faithful to? |
| [understood-requests](understood-requests.md) | What happens to a request that is only half understood? |
| [expiring-keys](expiring-keys.md) | How does any gateway know a key that another issued, and how is it limited and revoked? |
| [audit-and-encryption](audit-and-encryption.md) | What can an auditor be told, truthfully? |
| [their-account](their-account.md) | How does a team put Mayfly into its own AWS account, and what can be held without one? |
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
| [constants](constants.md) | Which constants were measured, and what bounds the others? |
| [one-of-each](one-of-each.md) | Which copies of one idea were joined, and where does a library not do the job? |
| [layout](layout.md) | Where did each package and each word of the earlier entries go? |
| [test-suite](test-suite.md) | Does the suite pass on two cores, and on a busy machine? |
| [test-changes](test-changes.md) | Which tests were changed, and was that right? |
