# Runs and reviews

Each of these records what was measured, checked or read at one commit. None describes today's product. [The decisions](../README.md) are listed apart.

| entry | the question |
| --- | --- |
| [baseline](baseline.md) | How fast was the first version that worked? |
| [first-round-results](first-round-results.md) | How fast was the first round's store on smooth traffic? |
| [failures-measured](failures-measured.md) | What did its clients see in a storm, beside zombies, and with a slow bucket? |
| [second-round-results](second-round-results.md) | How fast was the second round's store on pipeline traffic, over loopback? |
| [third-round-results](third-round-results.md) | What did the fixes for correctness cost, and how fast were whole pipelines before them? |
| [baseline-results](baseline-results.md) | What did `45033b0` measure, and the first runs of the whole peak? |
| [the-full-peak](the-full-peak.md) | What happens at the whole peak, on separate machines? |
| [final-figures](final-figures.md) | What did writes, neighbours and the catalog measure at the end? |
| [the-peak-in-one-zone](the-peak-in-one-zone.md) | What does the whole peak do with no cache, when no machine shares its cores? |
| [the-peak-in-three-zones](the-peak-in-three-zones.md) | And in three zones, one of which is lost? |
| [the-limits-on-separate-machines](the-limits-on-separate-machines.md) | Where does the whole peak break, under more load and through faults? |
| [whole-pipelines](whole-pipelines.md) | How do whole pipelines compare with other stores, and why do uploads still miss their goal? |
| [catalog-at-size](catalog-at-size.md) | What do lookups, listings and a lost member cost at 20 and 100 million objects? |
| [reading-for-losses](reading-for-losses.md) | Where can the newest code lose data, and where can it not? |
| [five-jobs-by-the-manual](five-jobs-by-the-manual.md) | Where does a reader who has not seen the code stop, with only the manual? |
| [scaling-out](scaling-out.md) | What broke on many machines, and at 5,000 instances? |
| [simulated-day](simulated-day.md) | What does a whole day at full size need, and cost? |
| [the-bill](the-bill.md) | What would Larkspur pay in all, why are the targets missed, and what should an autoscaler watch? |
| [newcomer-trial](newcomer-trial.md) | Can somebody who wrote none of it set it up from the documents alone? |
| [scaling-measurements](scaling-measurements.md) | What did the early runs on many machines, and with 5,000 instances, measure? |
| [soak](soak.md) | What did long runs under faults find? |
| [final-check](final-check.md) | Do the promises hold after the last fix? |
| [second-round-check](second-round-check.md) | Do the promises still hold after the second round's changes? |
| [third-round-check](third-round-check.md) | Do they hold after the third round's? |
| [fourth-round-check](fourth-round-check.md) | Do they hold for linked buckets and expiring keys, and after the fourth round? |
| [fourth-round-soak](fourth-round-soak.md) | Do they hold for 12 million operations, and on ten machines that lose power and are cut off? |
| [fifth-round-check](fifth-round-check.md) | Do they hold on the final design, after its last change? |
| [power-losses](power-losses.md) | Do the promises hold when machines lose power, and links fail one way? |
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
| [a-new-users-day](a-new-users-day.md) | What did the guides and bad input show of the new commands? |
| [promises-and-their-tests](promises-and-their-tests.md) | Which test stood behind each promise? |
| [promise-list](promise-list.md) | What does each P-number mean, and which of today's promises holds it? |
| [promises-at-505ead59](promises-at-505ead59.md) | What did the list of promises say before the fixes that followed that release? |
| [all-promises-at-505ead59](all-promises-at-505ead59.md) | What did the brief, the documents and `--help` promise then, and what does each Q-number mean? |
| [checks-that-can-fail](checks-that-can-fail.md) | Why did planted bugs escape, and how did the restored checks fare? |
| [promises-at-fc438469](promises-at-fc438469.md) | Which promises held for a tester with a checker of its own, which broke, and which were not judged? |
| [promises-at-57380a8b](promises-at-57380a8b.md) | And which held once every version was claimed? |
| [promises-at-beecf9ca](promises-at-beecf9ca.md) | And which after the last fix, with most of those that nobody had judged? |
| [what-the-fixes-cost](what-the-fixes-cost.md) | How much slower is the store for the fixes after 505ead59? |
| [aimed-faults-of-format-8](aimed-faults-of-format-8.md) | What held, and what broke, when a tester aimed faults at each change after b4d63ebe? |
| [promises-at-61f89ed2](promises-at-61f89ed2.md) | Which promises held with appends, hosts, mounts and Creates without a trip, and what broke on the way? |
| [promises-at-6c6cbab7](promises-at-6c6cbab7.md) | Did they hold after the last two changes, and do the programs of formats 1 to 6 upgrade to format 8? |
| [reproductions-at-21c38b79](reproductions-at-21c38b79.md) | Do the outside reproductions hold on format 8? |
| [reproductions-at-61f89ed2](reproductions-at-61f89ed2.md) | And after the last changes of that format's first round? |
| [the-soak-at-266d472c](the-soak-at-266d472c.md) | Does the whole soak pass on quiet cores? |
| [writes-at-6c6cbab7](writes-at-6c6cbab7.md) | What did writes and pipelines measure in their first run in turn with b4d63ebe? |
| [writes-at-a2702ca3](writes-at-a2702ca3.md) | What did writes and pipelines measure before they were timed in turn with b4d63ebe? |
| [overwrites-and-hot-keys](overwrites-and-hot-keys.md) | Did one trip for new keys slow overwrites or a hot key, and where does the leader spend its time? |
| [a-get-and-a-put-by-their-comments](a-get-and-a-put-by-their-comments.md) | Could a newcomer follow both paths by their comments, and which of those were no longer true? |
| [readable-to-a-newcomer](readable-to-a-newcomer.md) | Which of the goals for the code's shape, the manual and the tests hold? |
| [largest-sizes](largest-sizes.md) | Do 10,000 parts, an object of 52 GB and a folder of a million keys work? |
| [aimed-faults-after-f7dd1c64](aimed-faults-after-f7dd1c64.md) | What did reading and aimed faults find in the later changes, and how did the planted bugs and the soak fare on format 8? |
| [references-and-a-folder](references-and-a-folder.md) | Do the agent's disk cache and the mount meet their goals? |
| [running-without-lambda](running-without-lambda.md) | Do hosts, the report, real clients' cases and upkeep meet their goals? |
| [two-steady-hours](two-steady-hours.md) | Do memory, descriptors, disks or waits drift under steady load? |
| [promises-under-load](promises-under-load.md) | Which promises hold when faults meet a thousand requests a second and more? |
| [promises-at-b37724ed](promises-at-b37724ed.md) | How did the promises, the soak, the planted bugs, the upgrades and the outside reproductions fare after the last change? |
| [results-of-earlier-builds](results-of-earlier-builds.md) | What did the page of results say when it had the figures of some fifteen builds? |
| [figures-of-the-last-build](figures-of-the-last-build.md) | Which runs of the last build did the hypervisor spoil, and what did they give? |
| [promises-of-62376a93](promises-of-62376a93.md) | What did 62376a93 promise, row by row? |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What did the fixes after 62376a93 cost a PUT, an upload, a pipeline and a task on a mount? |
| [reproductions-at-ef360826](reproductions-at-ef360826.md) | Which of the testers' reproductions hold after the fixes of 62376a93's bugs? |
