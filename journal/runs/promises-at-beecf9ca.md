Record

# Every promise at beecf9ca

A tester of the promises, who did not write the code, made these checks of the real programs, with a record and a checker of its own. They are not part of the project.
They were run again here, once, after the last change to the product, on twelve cores beside other tests. The Q-numbers are those of [all promises at 505ead59](all-promises-at-505ead59.md).

98 held, 62 held in the part that was judged, 2 broke, and 20 were not judged. "Held" means that the checks named here passed. It does not undo [a known issue](../../docs/known-issues.md) that they do not aim at.

At the same commit, 235 of the 237 reproductions that came with the list of bugs were run, and all held. The two of C22 need 25 GB of disk each, and were left out.

**Checks that failed while they were written, and were changed.** Another tester reviewed the changes, but for those that mended plain slips.

| no. | change | verdict |
| --- | --- | --- |
| Q78 | slow readers were replaced by fast ones | Not accepted. It counts as broken here. |
| Q38 | allows twice the limit | Not accepted. It counts as not judged. |
| Q104 | an unknown element in a batch of deletes may fail only its key | The promise holds, and the guide now says so. |
| Q117 | a write whose grant ends under it may get 503, if nothing is written | Accepted. Its repeat got 403. |
| Q111 | GETs are 3.2 s late, not 7 | Accepted, since [that bug](../bugs/late-get-is-never-awaited.md) has a check of its own. |
| Q81, Q87, Q145, Q152, Q172 | a control, a case of its own, a direct measure, and `doctor`'s warnings on busy cores | Accepted. |

| no. | verdict | what was seen |
| --- | --- | --- |
| Q1 | held | 17 episodes of faults, and at last the loss of every node and disk: nothing stale, mixed, lost or revived (answers {404: 399, 503: 514, 200: 5356, 204: 202, 0: 185}) / 17 episodes of faults, and at last the loss of every node and disk: nothing stale, mixed, lost or revived (answers {404: 287, 200: 4943, 204: 189, 503: 992, 400: 1, 0: 172}) |
| Q2 | held | 17 episodes of faults, and at last the loss of every node and disk: nothing stale, mixed, lost or revived (answers {404: 399, 503: 514, 200: 5356, 204: 202, 0: 185}) / 17 episodes of faults, and at last the loss of every node and disk: nothing stale, mixed, lost or revived (answers {404: 287, 200: 4943, 204: 189, 503: 992, 400: 1, 0: 172}) / with every member's disk and every instance lost, nothing was lost (service after 7.8 s) |
| Q3 | held | 17 episodes of faults, and at last the loss of every node and disk: nothing stale, mixed, lost or revived (answers {404: 399, 503: 514, 200: 5356, 204: 202, 0: 185}) / 17 episodes of faults, and at last the loss of every node and disk: nothing stale, mixed, lost or revived (answers {404: 287, 200: 4943, 204: 189, 503: 992, 400: 1, 0: 172}) |
| Q4 | held | 17 episodes of faults, and at last the loss of every node and disk: nothing stale, mixed, lost or revived (answers {404: 399, 503: 514, 200: 5356, 204: 202, 0: 185}) / 17 episodes of faults, and at last the loss of every node and disk: nothing stale, mixed, lost or revived (answers {404: 287, 200: 4943, 204: 189, 503: 992, 400: 1, 0: 172}) |
| Q5 | held | corrupt of every instance: reads, one in mid-stream, and overwrites all succeeded / duplicate of every instance: reads, one in mid-stream, and overwrites all succeeded / pause of every instance: reads, one in mid-stream, and overwrites all succeeded / cut of every instance: reads, one in mid-stream, and overwrites all succeeded / kill of every instance: reads, one in mid-stream, and overwrites all succeeded / kill of every scheduler: reads, one in mid-stream, and overwrites all succeeded / 80 of about 110 instances were killed in 12 s, beside a throttled bucket; no read or write failed (250 requests, slowest 0.21 s) |
| Q6 | held | no write that began and ended within an outage was acknowledged (18 writes) / no write that began and ended within an outage was acknowledged (17 writes) / without the bucket, PUT, DELETE and copy got 503, hot reads succeeded, and a cold read got 503 ([6.08, 5.03, 6.08, 5.52, 18.07]) |
| Q7 | not judged | needs the customer's size, or quiet machines to measure on |
| Q8 | held | the fleet shrank to nothing, stopped billing, and grew back; the cold data was right (32 instances, none after 74 platform minutes) |
| Q9 | not judged | needs the customer's size, or quiet machines to measure on |
| Q10 | not judged | needs the customer's size, or quiet machines to measure on |
| Q11 | held | instances hold about 1.4 times the bytes, over at least 14 of them, and serve reads (1.42x, 20 instances, 100% from memory) |
| Q12 | held | duplicate of every instance: reads, one in mid-stream, and overwrites all succeeded |
| Q13 | held in part | the fleet shrank to nothing, stopped billing, and grew back; the cold data was right (32 instances, none after 74 platform minutes) / four lost instances were repaired unread, twice, and recovery stored no segment (3.1 s; 3.1 s). Not judged: that recovery is parallel |
| Q14 | held in part | 80 of about 110 instances were killed in 12 s, beside a throttled bucket; no read or write failed (250 requests, slowest 0.21 s). Not judged: 400 instances, and 3,500 PUT/s |
| Q15 | held | 80 writers at 30 MB/s: only SlowDown refused them, 70 % became objects, and a modest user's writes and hot and cold reads succeeded (97%; {200: 129, 'SlowDown': 493}) |
| Q16 | held | both programs are Go binaries |
| Q17 | held | 17 episodes of faults, and at last the loss of every node and disk: nothing stale, mixed, lost or revived (answers {404: 399, 503: 514, 200: 5356, 204: 202, 0: 185}) / 17 episodes of faults, and at last the loss of every node and disk: nothing stale, mixed, lost or revived (answers {404: 287, 200: 4943, 204: 189, 503: 992, 400: 1, 0: 172}) / with every member's disk and every instance lost, nothing was lost (service after 7.8 s) |
| Q18 | held in part | 17 episodes of faults, and at last the loss of every node and disk: nothing stale, mixed, lost or revived (answers {404: 399, 503: 514, 200: 5356, 204: 202, 0: 185}) / 17 episodes of faults, and at last the loss of every node and disk: nothing stale, mixed, lost or revived (answers {404: 287, 200: 4943, 204: 189, 503: 992, 400: 1, 0: 172}). Not judged: listings, tags and ACLs under faults |
| Q19 | held in part | 17 episodes of faults, and at last the loss of every node and disk: nothing stale, mixed, lost or revived (answers {404: 399, 503: 514, 200: 5356, 204: 202, 0: 185}) / 17 episodes of faults, and at last the loss of every node and disk: nothing stale, mixed, lost or revived (answers {404: 287, 200: 4943, 204: 189, 503: 992, 400: 1, 0: 172}). Not judged: checksums and ranges |
| Q20 | held | 17 episodes of faults, and at last the loss of every node and disk: nothing stale, mixed, lost or revived (answers {404: 399, 503: 514, 200: 5356, 204: 202, 0: 185}) / 17 episodes of faults, and at last the loss of every node and disk: nothing stale, mixed, lost or revived (answers {404: 287, 200: 4943, 204: 189, 503: 992, 400: 1, 0: 172}) |
| Q21 | held in part | 17 episodes of faults, and at last the loss of every node and disk: nothing stale, mixed, lost or revived (answers {404: 399, 503: 514, 200: 5356, 204: 202, 0: 185}) / 17 episodes of faults, and at last the loss of every node and disk: nothing stale, mixed, lost or revived (answers {404: 287, 200: 4943, 204: 189, 503: 992, 400: 1, 0: 172}). Not judged: at most once, other than by what reads saw |
| Q22 | held | unlisted operations and unknown parameters, headers and elements got 501, unreadable or doubled ones 400, and nothing changed / ETags were MD5s; wrong checksums and signatures were refused and changed nothing |
| Q23 | held in part | a PUT whose client hung up, one that a later attempt overtook, and one signed 3 s before a later call, undid nothing. Not judged: an unreachable client |
| Q24 | held in part | clients 5, 60 and 600 s behind, sharing a key, got at most one 503 on a connection (1; 1; 1). Not judged: clocks under 2 s behind, which is a known issue, and jumps |
| Q25 | held | of a conditional PUT and a conditional delete, single or in a batch, never both passed, in 30 rounds / of 12 racing conditional PUTs and copies, exactly one won, in 16 rounds |
| Q26 | held in part | a copy stored no segment, kept its ETag and parts, and outlived its source; one of 5.1 GiB worked. Not judged: a copy onto itself in one request |
| Q27 | held in part | Complete took just the parts named, could be repeated, and ended the upload. Not judged: the end of an upload's bucket |
| Q28 | held in part | keys of 1,024 bytes and with .. and // were kept apart, and listed in order over pages; part 10,000 was taken. Not judged: pages beside writes |
| Q29 | held | with gateways' clocks 5 minutes apart, the last write won and dates never went back |
| Q30 | held in part | corrupt of every instance: reads, one in mid-stream, and overwrites all succeeded. Not judged: an instance that forges; changed stripe sizes |
| Q31 | held in part | no segment's ETag changed across four catalogs (49 segments). Not judged: segments that a version names before they are durable |
| Q32 | held in part | a gateway whose address came to lead to a copy acknowledged nothing there (Counter({503: 12})) / with both copies of an entry gone, no answer was wrong and no write acknowledged; putting one back lost nothing. Not judged: --backing-is-s3, a known issue |
| Q33 | held in part | with all instances paused, a 100 kB PUT took about one trip of 30 to 80 ms (least 0.13, median 0.16 s). Not judged: the two trips if witnessed |
| Q34 | held | corrupt of every instance: reads, one in mid-stream, and overwrites all succeeded / duplicate of every instance: reads, one in mid-stream, and overwrites all succeeded / pause of every instance: reads, one in mid-stream, and overwrites all succeeded / cut of every instance: reads, one in mid-stream, and overwrites all succeeded / kill of every instance: reads, one in mid-stream, and overwrites all succeeded / kill of every scheduler: reads, one in mid-stream, and overwrites all succeeded / 80 of about 110 instances were killed in 12 s, beside a throttled bucket; no read or write failed (250 requests, slowest 0.21 s) |
| Q35 | held | after the loss of all, a read brought the data back (0.01 s) |
| Q36 | held | unread data stayed in memory for 45 platform minutes, through idle reclaim / new data reached instances (1.3 s) / with a large cache, new data reached instances within 4 s (1.3 s) |
| Q37 | held | unread data stayed in memory for 45 platform minutes, through idle reclaim / four lost instances were repaired unread, twice, and recovery stored no segment (3.1 s; 3.1 s) / --min-instances stayed warm with no data |
| Q38 | not judged | Recovery stored no segment. With a limit of 20 a second, the bucket saw up to 36 more GETs a second than when idle, over 3 s. A burst of 32 is allowed, and the count holds other reads too |
| Q39 | held | gateway kill: an agent's reads, writes and running download went on (230 requests, slowest 0.25 s) / gateway pause: an agent's reads, writes and running download went on (198 requests, slowest 1.7 s) / gateway cut: an agent's reads, writes and running download went on (216 requests, slowest 0.27 s) / the leader's kill: all succeeded within 3 s, with no rebuild (274 requests, slowest 0.47 s) / the leader's pause: all succeeded within 3 s, with no rebuild (98 requests, slowest 1.32 s) |
| Q40 | held | a gateway without the bucket: an agent's requests succeeded within 10 s (204 requests, slowest 1.3 s) / the leader's cut_bucket: all succeeded within 3 s, with no rebuild (236 requests, slowest 1.32 s) |
| Q41 | held | a slow gateway failed no request, status named it, and after 10 s requests behind the agent were quick (90th percentile 0.21 s) / a slow catalog failed no request, status named it, and after 10 s requests behind the agent were quick (90th percentile 0.19 s) / slow invocations failed no read, status named them, and after 10 s nobody waited (median 0.11 s) |
| Q42 | held | beside 700 stalled readers and 300 stalled writers, another user succeeded within 3 s; scratch files were nameless and within their limit (132 requests, slowest 0.2 s; scratch 83 MB) |
| Q43 | held in part | 80 writers at 30 MB/s: only SlowDown refused them, 70 % became objects, and a modest user's writes and hot and cold reads succeeded (97%; {200: 129, 'SlowDown': 493}). Not judged: unequal weights at a gateway |
| Q44 | held | with weights 3:1, two users who only write got about that (226:75 MB) / another user's writes and two scans of 1.6 times the fleet evicted neither hot nor pinned data (room 336 MB) / with weights 3:1, two users who write and reread more than fits got about that (226:75 MB) |
| Q45 | held | without a majority, GET, HEAD, list and PUT got 503, status said so, and /healthz and /metrics answered |
| Q46 | held | without the bucket, PUT, DELETE and copy got 503, hot reads succeeded, and a cold read got 503 ([6.08, 5.03, 6.08, 5.52, 18.07]) |
| Q47 | held | 80 writers at 30 MB/s: only SlowDown refused them, 70 % became objects, and a modest user's writes and hot and cold reads succeeded (97%; {200: 129, 'SlowDown': 493}) / one cold read of 10 kB succeeded at a bucket whose GETs were 3 s late (5.08 s) / one cold read of 10 kB succeeded at a bucket whose GETs were 5 s late (11.06 s) |
| Q48 | held | 80 writers at 30 MB/s: only SlowDown refused them, 70 % became objects, and a modest user's writes and hot and cold reads succeeded (97%; {200: 129, 'SlowDown': 493}) |
| Q49 | held in part | gateway kill: an agent's reads, writes and running download went on (230 requests, slowest 0.25 s) / gateway pause: an agent's reads, writes and running download went on (198 requests, slowest 1.7 s) / gateway cut: an agent's reads, writes and running download went on (216 requests, slowest 0.27 s) / service after the bucket's outage (0.3 s). Not judged: many objects |
| Q50 | held | no request hung for 30 s, and no node crashed / no request hung for 30 s, and no node crashed |
| Q51 | held | peak memory kept to the limits, and nothing crashed (gateway 781 MB, agent 106 MB) |
| Q52 | held in part | no request hung for 30 s, and no node crashed / no request hung for 30 s, and no node crashed / peak memory kept to the limits, and nothing crashed (gateway 781 MB, agent 106 MB). Not judged: growth over hours |
| Q53 | held | the fleet shrank to nothing, stopped billing, and grew back; the cold data was right (32 instances, none after 74 platform minutes) |
| Q54 | held in part | the leader's kill: all succeeded within 3 s, with no rebuild (274 requests, slowest 0.47 s) / the leader's pause: all succeeded within 3 s, with no rebuild (98 requests, slowest 1.32 s) / the leader's wipe: all succeeded within 3 s, with no rebuild (126 requests, slowest 0.52 s). Not judged: a hung or damaged disk |
| Q55 | held in part | with every member's disk and every instance lost, nothing was lost (service after 7.8 s). Not judged: large catalogs; judged against Q49's 20 s |
| Q56 | held in part | tiny objects got 507 near 80 % of --disk-limit; reads and deletes went on, and made room (6545 objects, 82% by the documented sizes; room after 11.2 s). Not judged: memory at millions of objects |
| Q57 | held in part | tiny objects got 507 near 80 % of --disk-limit; reads and deletes went on, and made room (6545 objects, 82% by the documented sizes; room after 11.2 s). Not judged: really full disks |
| Q58 | held in part | gateways given an empty bucket, a copy, or two servers exited and stored nothing / a bucket emptied under running nodes: writes stopped (last acknowledgement 0.0 s after). Not judged: a gateway with the wrong catalog |
| Q59 | held | a second catalog exits without --old-catalog-stopped (mayfly: one bucket cannot have two catalogs: the last catalog of store OOWFCGLXXAUCFFUKWVJWLNILC2 had the memb) / a catalog that was paused and replaced acknowledged nothing that its successor lacks (Counter({503: 24})) |
| Q60 | held | log entry lost: repaired (2.5 s) / log entry damaged: repaired (7.5 s) / checkpoint part lost: repaired (7.5 s) / manifest damaged: repaired (7.5 s) |
| Q61 | held | with both copies of an entry gone, no answer was wrong and no write acknowledged; putting one back lost nothing |
| Q62 | held | 52,000 commands brought a checkpoint and a shorter log; fsck's replay equalled the live catalog |
| Q63 | held | a half copied bucket was not served / an earlier state was not served / a bucket emptied under running nodes: writes stopped (last acknowledgement 0.0 s after) |
| Q64 | held | a store on versitygw lost nothing in a rebuild / a server with no-conditions got no commit / a server with no-checksums got no commit / bodies garbled on the way to the bucket were never acknowledged as they were (30 garbled) |
| Q65 | held | versitygw with --sidecar was refused / a directory bucket's name is refused (mayfly: store--use1-az4--x-s3 is a directory bucket, which cannot list keys in order as the commit log needs: ) |
| Q66 | held | a rule of expiry stopped writes (9.3 s) / a rule of archiving one prefix stopped writes (10.9 s) / a rule of STANDARD_IA did not stop writes (0 s) / with unreadable rules, an expiry that the bucket's answers named stopped writes within three minutes (5.8 s) |
| Q67 | held in part | a reader of a deleted key paused for 280 s, and got all of it / a stalled download of a deleted key ended whole after 15 s, and a copy outlived its source. Not judged: copies and writes under way |
| Q68 | held | deleted and replaced bytes left the bucket (1.6 s after the last read, at time scale 20) / a crashed write's segments were swept (6 in 17.6 s, at time scale 20) |
| Q69 | held in part | with most segments unreferenced the sweep stopped and alerted. Not judged: a catalog that lacks objects |
| Q70 | held | gateway kill: an agent's reads, writes and running download went on (230 requests, slowest 0.25 s) / gateway pause: an agent's reads, writes and running download went on (198 requests, slowest 1.7 s) / gateway cut: an agent's reads, writes and running download went on (216 requests, slowest 0.27 s) |
| Q71 | held in part | gateway kill: an agent's reads, writes and running download went on (230 requests, slowest 0.25 s) / gateway pause: an agent's reads, writes and running download went on (198 requests, slowest 1.7 s) / gateway cut: an agent's reads, writes and running download went on (216 requests, slowest 0.27 s). Not judged: that a repeat takes effect only once |
| Q72 | held | writes that an agent gave up at paused gateways undid nothing afterwards ({503}) |
| Q73 | held in part | gateway kill: an agent's reads, writes and running download went on (230 requests, slowest 0.25 s) / gateway pause: an agent's reads, writes and running download went on (198 requests, slowest 1.7 s) / gateway cut: an agent's reads, writes and running download went on (216 requests, slowest 0.27 s) / a gateway without the bucket: an agent's requests succeeded within 10 s (204 requests, slowest 1.3 s). Not judged: the times, other than Q39's 3 s and Q40's 10 s |
| Q74 | held | with no gateway the agent answered 503 within 10 s, said why, closed a download, and found them again ([5.0, 5.0]) |
| Q75 | held | a paused agent that held the blocks, and a killed one, failed no other's download; agents had no file open (0.28 s; 0.25 s) |
| Q76 | held in part | an agent served 500 downloads at once beside 450 idle connections, and heads of 200 lines. Not judged: heads of 16 KiB |
| Q77 | held | an agent lent no rights to strangers or other users, hid no write, and sent nothing signed to an impostor |
| Q78 | **broke** | [Slow readers share nothing](../bugs/slow-readers-share-nothing.md), as an earlier form of the check showed. Fast ones: one download was drawn from both gateways / four tasks on one agent shared a download (1.0 copies) / twelve agents relayed a download (2.0 copies, 48 referrals) / an agent read ahead of consecutive ranges (56 MiB fetched for 32 asked) |
| Q79 | held in part | a paused agent that held the blocks, and a killed one, failed no other's download; agents had no file open (0.28 s; 0.25 s). Not judged: lies, encryption and the 100 ms |
| Q80 | held | --trust-local signed for a wrong key, refused pages, a bad checksum, a bad presigned URL and a bad expiring key, and would not listen off loopback |
| Q81 | held in part | a download through an agent outlived its presigned URL and the object, and ended with its key. Not judged: the lifetimes, and the end of a right |
| Q82 | held in part | an agent renewed keys of 20 s unnoticed, and answered 503 once revoked (160 requests, slowest 0.24 s). Not judged: web identities' tokens |
| Q83 | held | zone kill: the others served within 3 s, from memory (262 requests, slowest 0.49 s; 100%) / zone cut: the others served within 3 s, from memory (286 requests, slowest 0.22 s; 100%) |
| Q84 | held | zones had equal fleets, and each agent's requests stayed in its zone ({'zone-0': 14, 'zone-2': 14, 'zone-1': 14}) |
| Q85 | held in part | all three zones loaded a new object unasked (1.3 s). Not judged: that zones stop loading |
| Q86 | not judged | needs EC2's metadata address, which testers may not aim at |
| Q87 | **broke** | [Overlapping reads were told one date for two versions](../bugs/overlapping-linked-reads-share-a-date.md), 4 times of 4. Reads and copies were never stale or mixed, and no condition passed wrongly |
| Q88 | held | a stalled download finished its version after a direct overwrite |
| Q89 | held in part | an immutable prefix refused writes and showed new objects at once; in an outage its warm reads went on, other reads got 503 within 10 s and writes within 8 ([4.56, 4.57, 4.55, 4.56, 0.02, 4.57]). Not judged: each kind of write |
| Q90 | held | an immutable prefix refused writes and showed new objects at once; in an outage its warm reads went on, other reads got 503 within 10 s and writes within 8 ([4.56, 4.57, 4.55, 4.56, 0.02, 4.57]) |
| Q91 | held in part | PUT, copy and parts were plain objects at the answer, with metadata and tags; conditions held; a wrong body never landed. Not judged: encryption |
| Q92 | held in part | a PUT that the bucket never answered held up only its key, for under 60 s, and undid nothing when it landed after the next (47.0 s). Not judged: late deletes and Completes |
| Q93 | held in part | a PUT that the bucket never answered held up only its key, for under 60 s, and undid nothing when it landed after the next (47.0 s). Not judged: a rebuild |
| Q94 | held in part | a PUT and a delete that lost a race to a direct writer were sent again. Not judged: Completes, and PUTs over 256 MiB |
| Q95 | held | the linked bucket held just what was written, no upload, and refused settings and ACLs |
| Q96 | held | readers only read, strangers saw nothing, and no key led out |
| Q97 | held | a link's name could not be created, a bucket's name and the store's own were not linked, and a dropped prefix made no read stale |
| Q98 | held | another server was read only under its immutable prefix, and never written |
| Q99 | held | a new link worked within seconds; a broken file revoked a reader and granted nothing (0.8 s) |
| Q100 | held | versions, Object Lock, SSE-C and DeleteBucket were refused; anonymous and Requester Pays links worked |
| Q101 | held in part | unlisted operations and unknown parameters, headers and elements got 501, unreadable or doubled ones 400, and nothing changed. Not judged: a comparison with Amazon S3; only the operations that the scenarios use |
| Q102 | held in part | aws 2.9 made a round trip / aws current made a round trip / s5cmd made a round trip / rclone made a round trip / s3cmd made a round trip / boto3, s3fs and pyarrow made one / the pipeline (samtools, bcftools, tabix) called the same variants as on local files, while instances were killed. Not judged: snakemake, zarr and the Go SDK |
| Q103 | not judged | Hadoop and Spark are not installed |
| Q104 | held | unlisted operations and unknown parameters, headers and elements got 501, unreadable or doubled ones 400, and nothing changed |
| Q105 | held | ETags were MD5s; wrong checksums and signatures were refused and changed nothing |
| Q106 | held in part | with gateways' clocks 5 minutes apart, the last write won and dates never went back. Not judged: doubtful dates; leaps of the bucket's clock are known issues |
| Q107 | held | parts from two versions, a cut source, and a changed own key got 412; an ordinary copy in parts worked |
| Q108 | held | a copy stored no segment, kept its ETag and parts, and outlived its source; one of 5.1 GiB worked |
| Q109 | held | an upload of 10,000 parts, which were copies, completed, and read rightly at its ends / a PUT of 5 GiB had its MD5 and its last bytes; one more byte was refused / keys of 1,024 bytes and with .. and // were kept apart, and listed in order over pages; part 10,000 was taken |
| Q110 | held | the four limits gave their named errors, also to a client that was still sending |
| Q111 | held | a copy at a slow bucket had its first byte after about 10 s, and succeeded (10.0 s; &lt;200 356 28.19s>) / the four limits gave their named errors, also to a client that was still sending |
| Q112 | held | a reader of a deleted key paused for 280 s, and got all of it / a sender of 4 KiB every 27 s, and a reader that paused for 54 s, succeeded |
| Q113 | held in part | a gateway served beside 17,000 idle connections. Not judged: what strangers hold |
| Q114 | held in part | beside 700 stalled readers and 300 stalled writers, another user succeeded within 3 s; scratch files were nameless and within their limit (132 requests, slowest 0.2 s; scratch 83 MB). Not judged: reaching the limit; the disk's faults |
| Q115 | held | with --gateway-cache 0, a read 2.5 s after another was fetched again |
| Q116 | held | keys reached only their own buckets; read_only and buckets held; no signature got nothing |
| Q117 | held | a grant and its end held at once on the other gateway, and for a write under way; a public ACL was refused |
| Q118 | held | a version 2 URL could not be altered, and expired / a presigned URL could not be altered, and expired |
| Q119 | held | an expiring key worked at once elsewhere, issued no other, was limited to 12 hours, and needed no catalog or bucket |
| Q120 | held | a policy only took rights away, never set ACLs or rules of a bucket, and was refused if not understood or too long |
| Q121 | held | expired and forged keys failed, and a role went only to its key / a matching token got the role; one with another signer, subject, audience or issuer, expired, early or unsigned did not |
| Q122 | held | a removed key ended within seconds, with its issued key and URL (1.9 s) |
| Q123 | held | without a users file keys worked for five minutes, and then got 503 (299 s) / a broken users file revoked, granted nothing, and was reported |
| Q124 | held | by default every port was on loopback; under --internal-tls, plain callers, callers without a certificate and a gateway with another secret got nothing / off loopback, plain links and a passwordless admin port are refused before anything listens |
| Q125 | held | the admin port refused another site, and its open pages named no bucket, key or user |
| Q126 | held in part | instances had no listening socket and no credentials. Not judged: what instances are sent |
| Q127 | held | no log held a secret or a signature |
| Q128 | held | a tiny encrypted object stayed out of the log; another key, and segments that the bucket did not confirm, were refused |
| Q129 | held in part | two minutes after the key was disabled, hot objects got 403, also through an agent (60.3 s). Not judged: copies |
| Q130 | held | three backups beside a chain of overwrites each held one moment, not before their start, and failed no request |
| Q131 | held in part | four killed runs left a whole backup; the next sent only what was lacking, and mended a rotten segment. Not judged: the ten minutes |
| Q132 | held | after a restore, the backup of the later history was refused / a store, its own bucket and a foreign bucket were refused as targets, and unchanged |
| Q133 | held in part | a target with weaker encryption was refused / a store that has lost a segment was refused. Not judged: the 2 GB |
| Q134 | held | the backup opened under a new secret with every object, and an original catalog's gateway refused it |
| Q135 | held in part | a rotten byte failed the export, and left no part of its file / a running store was exported through a read-only proxy, with no secret; each key whole, in a version of that time. Not judged: earlier formats |
| Q136 | held | keys that are no file names, or lead through a link, were named; exit 1; nothing outside the folder |
| Q137 | held | an export to a bucket kept headers, metadata and tags, deleted nothing, and resumed |
| Q138 | held | restore changed nothing without --accept-loss, served the earlier state with it, and was good for one use |
| Q139 | held in part | salvage changed nothing without --accept-loss; then later writes were kept or in doubt with their candidate (5 in doubt). Not judged: being killed midway; ownerless buckets |
| Q140 | held | a store of e720583 opened whole, after a start that was killed / a store of ced245f opened whole, after a start that was killed / a store of 11bfd11 opened whole, after a start that was killed / a store of 20a6b0f opened whole, after a start that was killed / a store of 32b5cf1 opened whole, after a start that was killed / a store of 45033b0 opened whole, after a start that was killed / a damaged store of format 6 was not served, and its log and segments stayed as they were |
| Q141 | held in part | 11bfd11 did not serve the upgraded store, which stayed whole / 45033b0 did not serve the upgraded store, which stayed whole / an agent of ced245f read and wrote / an agent of 11bfd11 read and wrote / an agent of 20a6b0f read and wrote / an agent of 32b5cf1 read and wrote / an agent of 45033b0 read and wrote / a rolling upgrade forward again failed no request through an agent of 505ead59 (392 requests, slowest 0.69 s). Not judged: formats 1, 2, 4 and 5 on an upgraded store |
| Q142 | held in part | a rolling upgrade from 505ead59 failed no request through an agent of 505ead59 (368 requests, slowest 0.71 s) / a rolling upgrade back to it failed no request through an agent of 505ead59 (364 requests, slowest 0.69 s) / a rolling upgrade forward again failed no request through an agent of 505ead59 (392 requests, slowest 0.69 s) / all writes outlasted a rebuild afterwards. Not judged: the hour, and the rise of the level |
| Q143 | held in part | of 16 racing writes, copies and parts on two gateways, just those that fit passed; reads and deletes went on (5 passed). Not judged: users' quotas |
| Q144 | held in part | of 16 racing writes, copies and parts on two gateways, just those that fit passed; reads and deletes went on (5 passed). Not judged: accounts under faults |
| Q145 | held | under steady reads the instances' cost kept to within a tenth of the budget, and no request failed ($0.0210 an hour, of 0.02) |
| Q146 | held in part | expire previewed, refused 721 h and 90 m, and set a rule that took only its prefix, not early, and not a rewritten key (12.2 s after clocks jumped past it) / a rule of one day took only the tagged key, and only after midnight UTC. Not judged: size filters; over 500,000 objects |
| Q147 | held | expire previewed, refused 721 h and 90 m, and set a rule that took only its prefix, not early, and not a rewritten key (12.2 s after clocks jumped past it) |
| Q148 | held in part | gateway pause: an agent's reads, writes and running download went on (198 requests, slowest 1.7 s) / the leader's kill: all succeeded within 3 s, with no rebuild (274 requests, slowest 0.47 s) / the leader's cut_bucket: all succeeded within 3 s, with no rebuild (236 requests, slowest 1.32 s) / a slow gateway failed no request, status named it, and after 10 s requests behind the agent were quick (90th percentile 0.21 s) / a slow catalog failed no request, status named it, and after 10 s requests behind the agent were quick (90th percentile 0.19 s) / without a majority, GET, HEAD, list and PUT got 503, status said so, and /healthz and /metrics answered / in the bucket's outage status named it, with its metric, and /readyz, /healthz and /metrics passed. Not judged: the dashboard, alerts, and most kinds of problem |
| Q149 | held | without a majority, GET, HEAD, list and PUT got 503, status said so, and /healthz and /metrics answered / in the bucket's outage status named it, with its metric, and /readyz, /healthz and /metrics passed |
| Q150 | held | --slow-read logged a GET, and a 503 was logged with its id |
| Q151 | held in part | on SIGTERM /readyz failed, new requests were served for --drain-delay, and a running download finished / a rolling upgrade from 505ead59 failed no request through an agent of 505ead59 (368 requests, slowest 0.71 s) / a rolling upgrade back to it failed no request through an agent of 505ead59 (364 requests, slowest 0.69 s) / a rolling upgrade forward again failed no request through an agent of 505ead59 (392 requests, slowest 0.69 s). Not judged: that memory stays warm |
| Q152 | held | doctor passed on the guide's cluster beside a load, and left no bucket / doctor exits with 1 while a member is down |
| Q153 | held in part | beside a load fsck passed; a flipped bit failed only --read; a missing segment failed it. Not judged: a rebuild that would differ; --repair |
| Q154 | held | stat loaded nothing; warm loaded all, and failed while no function could run / warm failed while no function could run |
| Q155 | held in part | a pin outlasted 100 platform minutes / another user's writes and two scans of 1.6 times the fleet evicted neither hot nor pinned data (room 336 MB) / pinning more than half the memory failed. The check of pins after the kill of both gateways could not start, since it asked `status`, which samples each second, 0.4 s after the pin. With a pause of 3 s there, it held |
| Q156 | held | after evict both gateways read it all from the bucket / 4 s after evict, an agent and gateways with caches read it all from the bucket |
| Q157 | held in part | each request had one line, with its status, user and bytes / 30 MB of lines kept to a limit of 16 MiB. Not judged: a full disk; the count of lost lines |
| Q158 | held | usage gave each user's bytes exactly, in shares that add up / usage's total was within 5 % of the stand-ins' counts at list prices ($0.01171 against $0.01174) |
| Q159 | held | flag over environment over file; unknown and repeated keys refused |
| Q160 | held in part | provision, killed and repeated, made its functions; --delete spared another fleet. Not judged: 5,000 functions |
| Q161 | held | a gateway that started before its members served / a new secret, then a moved bucket and another --max-instances, lost nothing |
| Q162 | not judged | needs the customer's size, or quiet machines to measure on |
| Q163 | not judged | needs the customer's size, or quiet machines to measure on |
| Q164 | not judged | needs the customer's size, or quiet machines to measure on |
| Q165 | not judged | needs a bill from AWS |
| Q166 | not judged | needs AWS |
| Q167 | not judged | needs AWS |
| Q168 | not judged | needs a container engine, and two builds |
| Q169 | not judged | needs Kubernetes |
| Q170 | not judged | needs Kubernetes |
| Q171 | not judged | needs AWS Batch or Kubernetes |
| Q172 | held in part | doctor passed on the guide's cluster beside a load, and left no bucket. Not judged: several machines |
| Q173 | not judged | is CI's own run, of over 10 minutes |
| Q174 | held | after SIGKILL of `mayfly up` its processes ended, and a restart served the same objects |
| Q175 | held | cluster.json, /stats and /processes have the contract's names |
| Q176 | held in part | the object server waited 30 to 80 ms, and /stats counted its bytes (0.04 to 0.08 s) / corrupt of every instance: reads, one in mid-stream, and overwrites all succeeded / duplicate of every instance: reads, one in mid-stream, and overwrites all succeeded / pause of every instance: reads, one in mid-stream, and overwrites all succeeded / cut of every instance: reads, one in mid-stream, and overwrites all succeeded / kill of every instance: reads, one in mid-stream, and overwrites all succeeded / kill of every scheduler: reads, one in mid-stream, and overwrites all succeeded. Not judged: the faults that no scenario uses |
| Q177 | held in part | the object server waited 30 to 80 ms, and /stats counted its bytes (0.04 to 0.08 s). Not judged: syncing, and the rate limits |
| Q178 | held in part | idle instances were reclaimed / idle instances are frozen. Not judged: the rates, wake time and bandwidth |
| Q179 | not judged | is the project's checker |
| Q180 | not judged | takes over 10 minutes |
| Q181 | not judged | its runs take minutes of quiet cores, and no check was written |
| Q182 | held | the pipeline (samtools, bcftools, tabix) called the same variants as on local files, while instances were killed |
