Record

# Aimed faults on format 8, and on the ways that came with it

A tester who wrote none of the changes since b4d63ebe read each, and then aimed faults at it on real processes.
A proxy in front of the bucket knew each node by its address. It could lose a chosen request, deliver it late, hold its answer, or send it to a copy of the bucket.
The machine's load was 100 to 180 on 32 cores, so no time is judged here. Where the commit is "before", the tester built the author's draft of that commit.

## What held

| subject | commit | what was tried |
| --- | --- | --- |
| paused lifecycle rules | 817f488a | Backups of b4d63ebe, opened with and without `restore`, kept their overdue objects through restarts of gateways and the bucket, wiped members, and a gateway of b4d63ebe beside them. So did a backup of a paused store. Objects expired after `resume`, which outlasted a rebuild. An upgraded store was not paused |
| other programs' keys, and nulls | d7ef99ed | Eight foreign keys under the store's prefixes stayed. Five files with a null were refused, each with its place |
| the upgrade | 817f488a | Three times, the members of b4d63ebe were killed under 24 writers, and the new ones four times within 0.9 s of their epoch record, with the old ones started in between. Each key had an allowed value after 1,959 acknowledged writes, and `fsck` passed. The old gateway acknowledged nothing |
| dates | 265f730e, before | 567 times, a date of an earlier version was tried in five conditions, through gateways and an agent, in an own bucket and a link. None passed, and each got the status of the guide's table. Some records were by b4d63ebe, and the bucket's clock leapt by 120 and 300 s. `aws s3 sync` sent an edit that was made during its upload, and expiry counted from the Complete |
| witnesses | dfbbfd23, before | The leader and a gateway, or the leader and a follower, were led to a copy under load. No write was acknowledged meanwhile |
| one trip for a new key | dd757b74, before | A PUT, a copy and a Complete were each answered while the next entry was withheld, and all nodes were killed. The key was whole after wiped disks. With its segment lost it got 403 if notes were left, and otherwise 404 and a line in `status`. A backup and an export that began just after the answer had it. No overwrite was answered before its claim. A deposed leader's late entries changed no answer. A segment that arrived after its plug got no 200 |
| the same, at random | | 2,123 acknowledged new keys and their deletes outlasted 18 pauses, kills and wipes, each beside late entries and segments |
| early parts | 027a3a37, before | 352 uploads were completed through faults of gateways, the catalog, the bucket and the agent. After two of the agent's eight deaths a Complete got `InvalidPart`. None made wrong bytes |
| spilled reads | 93a5252f, before | 1,079 reads, with over 800 spills, were right and current beside overwrites, a quick collector and kills. Some of them paused for 6 s |
| the agent's disk | 611cda57, before | 2,087 reads were right and current, while 80 of its files were flipped, cut, swapped or removed, and a link was written directly. `evict` emptied it. A stranger and a revoked key got no new read |
| the mount | 6ed35f5a | 283 sessions of random writes, truncations, syncs and renames agreed with a model, through five kills of the mount and faults of nodes. The store held only states that had been closed or synced. tar, git, SQLite, `sed -i` and odd names worked. Of 24 appends through two mounts, 18 were acknowledged, and the file had just those |
| copies in parts by reference, and renames | a draft | 303 copies, aborts and renames were right, though their sources were deleted during or after them. Whole, partial, reordered and mixed copies had true ETags. No segment was left in two runs |
| the same, with open uploads | 49574a45 | An upload that was all that kept its deleted source outlasted the collector, wiped members, a backup, and gateways that were killed during its Complete |
| the write path, and short ranges | 49574a45 | 796 bodies of odd sizes, at uneven paces and with three kinds of checksum, came back whole, with TLS and without. All 230 that had a flipped bit got 400, and left nothing. 11,497 ranges were right, while instances were killed, paused and corrupted |
| the mount, again | 49574a45 | `msync` and `munmap` published. An `fsync` in an outage got EIO after 43 s, and the later close published the whole file |
| later storms | 6ed35f5a | 2,096 more new keys outlasted 21 faults, half of them in the witnessed way. A backup that was opened through eight kills after its epoch record was paused. An agent of b4d63ebe read and wrote |

## The recorder

[The list of promises](promise-list.md) was the measure. Each run had 28 clients and the agents' disk cache. The first two had eight cores, and the last twelve.

| commit, and seed | requests, and faults | verdict |
| --- | --- | --- |
| 6ed35f5a, 7 | 8,296, and 24 | **Failed** for two linked batches that got SlowDown as a whole. [The judge's rule was stale](../test-changes.md#the-recorders-judge-and-a-linked-batch), and the same record holds with the new one |
| 49574a45, 11, `--wide` | 16,700, and 43 | **Failed** for 13 writes that took 3.1 to 4.5 s, where 3 are promised. All were in the first 26 s, with only 4 to 7 % of the cores idle, and twelve were on contested linked keys. That fits [the known stalls on full cores](../bugs/full-cores-stall-requests.md), but was not traced further |
| ecd051d5, 11, `--wide` | 14,308, and 38 | Holds. It had the same seed, 100 s of faults in place of 170, and more cores. It does not undo the failure above |

In all three, no byte, order, date, listing or status was wrong, no acknowledged write was lost through the two rebuilds at the end, and no node crashed.
Of 24 slow downloads of a deleted key, five broke off, which the judge excused by their faults.
The recorder sends no rename, uses no mount or early parts, and does not force a spill. Only the trials above judge those.

## What broke

- **Writes were acknowledged beyond a gap in the log**, when only some requests of the leader and of a gateway went to a copy. It takes the death of all members within the next seconds to matter, and nothing is lost in silence. It has been [fixed since](../bugs/only-the-gateway-searched-for-gaps.md).
- **With early parts, a restarted agent's ListParts left out a part that had been answered.** A client that builds its Complete from that list would have published a short object. The agent now refuses such a listing.
- By reading, the mount spelt a rename's source in a way that the gateway took for another key. That was mended before either was committed.

## Runs that failed for other reasons

- After three runs that read through an agent and then restarted the cluster, 79 to 193 segments of deleted objects were still there after 45 to 150 s. One of them had no copies by reference. Without the agent or the restart, none was left.
  That was traced later to saved leases, which outlive their agent until its tickets end: 15 minutes, and a second for each 100 kB of the read. At 1a3612a1, ten objects of 6 MiB were read through an agent, and deleted after a restart. Their 20 segments were all there after 974 s, and gone after 1,004 s, with the lease's record.
- A run of copies in parts at 49574a45 reached the tester's own time limit before it printed a verdict, most likely in that same wait.
- A salvage after a detour put up to four acknowledged keys in doubt, whose settling entries had gone to the copy. That is how salvage is meant to work.
- The tester's own mistakes: members that named the bucket differently and so never met, a condition that its SDK lacks, a segment that was released before its plug, a misspelt flag, and programs that were started before they were built.

## Not judged

A real loss of power, since every kill left the kernel's pages. KMS, zones, CORS and storage classes. The lab's flag on versitygw, which only the project's own test tries.
A rebuild that is killed between a backup's pause and its start: the kills all came earlier. A salvage with an open loan.
The promises of speed, cost, memory, access and deployment, and the recorder's other trials.
