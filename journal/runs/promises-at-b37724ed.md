Record

# The promises at b37724ed

A tester who wrote none of the product read each change since 62376a93, and then checked b37724ed, with one later mend of the recorder's judge. Each run was made once, and but for the planted bugs on a fresh seed.

**No acknowledged write was lost, and no answer was stale, mixed or wrong**, in 3.0 million operations of the soak and 806,000 recorded requests.
**The soak failed, and so did three of the four records.** Between them seven requests stalled for over 3 s, one of which broke off, and four linked Completes got 409. All but two of those requests were in linked buckets.

## The soak

`make soak` ran with its scratch folder in memory, on 32 cores. A compiler ran beside it at the lowest priority for two minutes, in which the last three violations fall.

| cluster | seed | operations | faults | a slow bucket's share for writes | violations |
| --- | --- | --- | --- | --- | --- |
| `direct` | 748531305 | 1,230,436 | 209 | 75 % | none |
| `crowd` | 528328715 | 116,358 | 794 | | none |
| `linked` | 597819994 | 555,785 | 211 | 85 % | **two stalls** |
| `witnessed` | 774172060 | 1,139,333 | 306 | 80 % | **two stalls** |

- **A linked PUT took 3.07 s**, a few seconds after a fault's end. It waited for a PUT of 16 MB to the same key, which took 2.8 s while another program wrote that key directly four times.
- **A linked download through an agent was silent for 7.1 s, and then broke off.** Its object was replaced 0.2 s after it began, and its gateway was cut off from the other nodes and the bucket just after that.
  Another gateway answered 410 within a second, so the break is [the known one](../bugs/linked-overwrite-breaks-download.md). The silence is new to the list. An agent waits for the last gateway that may have the bytes while that still answers probes, and this one gave up only after 7.3 s.
  By reading, the agent waited in the same way before a502ffea. That change does have a gateway try its spare GET first. With a bucket that hung, four direct downloads then broke off after 9 to 15 s of silence, where four had taken 6 to 8.
- **Two writes in `witnessed` took 3.01 and 3.10 s** by the checker's clock, and 0.93 and 1.15 s by their gateways' access logs. No request reached any gateway for 2.1 s, while the `linked` cluster's clients went on. So this checker itself stood still.
  It had just recorded 1.09 million operations, in one slice that grows under the lock that every client needs. That cause is inferred, and is not mended.

## The recorder

These are the runs of `test/recorder/tour.sh`, each on eight cores of its own. The four records met about 1,100 requests a second before each episode, through gateways and agents, in an own and a linked bucket.

| run | seed | what it adds | requests | faults | the judge |
| --- | --- | --- | --- | --- | --- |
| `early` | 1020 | early parts, agents' caches | 211,710 | 67 | nothing |
| `hosts` | 22490 | 15 hosts, three zones, no gateway cache | 215,280 | 36 | **two linked PUTs of 3.1 and 3.6 s**, of one key, as a zone's cut ended |
| `witnessed` | 2811 | TLS, agents' caches | 204,582 | 25 | **a linked Complete of 3.05 s**, while one gateway had lost the bucket and a member was cut off |
| `bucket` | 8391 | mostly faults of the bucket and of staged writes | 174,574 | 48 | **four linked Completes got 409**, while the bucket gave conflicts to a fifth of its writes |

The cores were 4 to 11 % idle during those stalls. Two of the three came after a SlowDown for the same key, which fits [a known issue](../bugs/linked-wait-adds-to-an-election.md). [The 409 is known too](../bugs/linked-complete-conflicts.md).

Seven of the eight trials held: `mounts` (seed 30110), `spilled` (14103), `cached` (27346), `vanishing` (7571), `overwritten` (15009), `forsaken` (17716) and `backup` (23754). They have no load but their own.

**`merge` failed**, with seed 6531, and called 39 replaced files wrong. The trial took a short read for wrong bytes, but the kernel gives the pages that it has before it reports ESTALE. That run did not keep what it had read.
So the same seed was run three times with a reader that compares each piece and reads on. Those runs had 202 short reads. Each had the right bytes, and no file ended early without an error.

## Upgrades, and the outside reproductions

`make upgrades` passed, from the real programs of formats 1 to 6. CI passed on this commit, with the upgrades from format 7.

Of the outside reproductions, **235 of 239 held**, ten at a time on twelve cores. The later runs in this table were made to find causes, and change no verdict.

| case | what happened | what followed |
| --- | --- | --- |
| C28, stalled uploads beside a long write | **Eight of twelve PUTs got 503** | On four cores it failed with stalls of up to 4.5 s and no 503, and 62376a93 failed alike. Alone on twelve cores it held. So it needs spare cores, and the 503s were not traced |
| W11, a linked copy's date | A read with that date got 501 | That is [the rule for dates](../one-rule-for-dates.md), as in every run on format 8 |
| C30, tiny objects | It made too few PUTs to prove anything | Alone on twelve cores it held |
| C35, 800 writers of one key | Its script broke, since some of its threads had sent nothing in 20 s | Alone on four cores it held, as on 62376a93 |

The two cases of C22 were not judged. The smaller was stopped when it had filled 16 GB, since the disk was running out.

## The planted bugs

**`make planted` passed twice in three runs, so three in a row are not shown.** Each run has 67 bugs, and the store without a bug passed in all three.

| commit | cores | minutes | result |
| --- | --- | --- | --- |
| 62376a93 | 6 | 39 | passed |
| d0f3801a | 6 | 36 | **failed**. Under "a host's bytes that are not checked", [the recorder's judge crashed](../test-changes.md#the-recorders-judge-and-an-etag-that-nobody-wrote) before it could report the bytes. The other 66 were caught |
| b37724ed, with the mended judge | 8 | 32 | passed |

## Each promise

The numbers are those of [the promises](../../docs/design/promises.md), whose first five are the brief's. [The brief's other demands](all-promises-at-505ead59.md) are speed, growing and shrinking, storms, duplicates and a backlog, which are 23, 26, 12, 4 and 21 here.

| promise | verdict |
| --- | --- |
| 1, 3: durable, and deleted for good | held. Each record ended by losing every node and disk twice, and then read every key. 38,800 keys had been written only once |
| 2, 6, 7, 8: one order, whole versions, conditions, renames and copies | held, through gateways, agents, their caches, relays and spills |
| 4, 12: instances and hosts | held. No request failed when they died, paused, ran twice, were cut off or lied |
| 5, 21: no write without the bucket, and a slow bucket's share | held, with 75 to 85 % where 70 are promised |
| 9: uploads, and early parts | held |
| 10: S3's operations | held for those that were made, **but for the four linked Completes** |
| 11: mounts | held, once `merge` told a short read from a wrong one |
| 13, 14: one node's or zone's fault | held in own buckets, if the checker's own pause is left out. **Broken in linked buckets by five stalls, one of which ended a download** |
| 15, 16, 17: a node without the bucket, a slow node, an agent's fault | held. None of 3,951 small reads waited for a slow gateway or leader after 10 s |
| 18: slow clients | **broken once on busy cores**, by C28. The other outside cases held |
| 19: a full gateway | spilled bytes were right, also for 17,912 blocks in the soak. Shares by weight were not judged |
| 20, 22: rebuilds, hangs and crashes | held, with service back within 10.6 s |
| 28, 30: a lost entry, and garbage | held. Of 64 slow downloads of a deleted key 15 broke off, which the judge excused by their faults |
| 32, 33: linked reads and writes | never stale or mixed, and no failed write undid a later one |
| 35: expiring keys | held in the soak, for 1,289 keys |
| 40, 41: upgrades, a drain and backups | held |
| 43: the access log and `fsck` | held, now for early parts too |

**Not judged**, beyond what the outside cases and CI touch: promises 23 to 27, 29, 31, 34, 36 to 39, 42 and 44. Nor were a real loss of power, AWS, or faults at the peak's rates.

## Faults aimed at the changes

| subject | commit | what was tried | result |
| --- | --- | --- | --- |
| given-up batches in the leader's queue | 62376a93 | `members.py forsaken`: 305 batches were given up in four kinds of outage, and 1,285 found no room | none undid a later write, and no single write got SlowDown |
| a mount's open files | 62376a93 | `files.py merge`: 3,200 files were open through one agent, while a quarter changed and nodes died | each was read whole or, if it had changed, got ESTALE. Other tasks did not notice |
| a conditional PUT that is refused at its turn | e95fee2c | 351 racing PUTs met a bucket of 25 MB/s, two rebuilds and two gateways' faults | each race had one winner at most, and no refused write was seen |
| a busy agent that asks before it sends | 404155e4 | clients without `Expect` met refusals, a killed and a paused gateway, and an outage | every answer was right. 777 refusals in an outage took 9.14 s at most |

Two of the tester's own trials failed first, by its own mistakes. One took a key that `--trust-local` replaces for a wrong one. One timed its own hashing, and so saw refusals after 11.4 s on both builds.
Two short records that were made to try the judge failed for proving too little.
