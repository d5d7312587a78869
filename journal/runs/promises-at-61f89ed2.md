Record

# The promises at 61f89ed2, and faults aimed at the changes before it

A tester who wrote none of the changes since 1a3612a1 read those that could lose data or answer wrongly, and aimed faults at them on real processes.
It wrote two small fixes itself, which are named below. The measure was the list of promises, to which it added P250 to P256 from the manual. The brief's five are P1 to P5, P19 and P28.

Every cluster had four cores of a machine whose load was 30 to 120, and the last runs had the lowest priority. So the load was light: about 35 requests a second from 20 clients.

## On the last product, 61f89ed2

| run | what it did | verdict |
| --- | --- | --- |
| the recorder, seed 41, `--wide`, with TLS and the agents' caches | 8,230 requests, of which 67 renames succeeded, under 45 faults | holds |
| the recorder, seed 42, on 14 hosts, witnessed, with TLS | 7,112 requests under 39 faults. Hosts died, paused, were cut off and lied, and the leader and gateways paused for moments | holds |
| `files.py mounts`, seed 43 | Two mounts and S3 clients published 237 states of four files, and made 31 copies, while nodes and mounts were killed | holds |
| `relays.py cached`, seed 45 | 2,203 reads, 960 of them from disks in which 198 files were damaged | holds |
| `relays.py spilled`, seed 44 | 1,084 reads beside overwrites and faults, with 329 spills | holds |
| Creates | The bucket was killed just before each of six, and then the gateways, the leader, the catalog or both. Every upload took its part. None of 14 came back after its end, or after a rebuild | holds. A listing lacked the upload only when gateways and catalog were both lost, [as the limit says](../../docs/limits.md#a-new-upload-on-s3) |
| the outside reproduction `salvage-refuses-a-damaged-part` | once | holds |

So no acknowledged write was lost through two rebuilds (P1, P2), and no read, listing or rename was out of order or mixed (P3 to P15, P194, P230, P231, P250 to P254).
No fault of instances or hosts failed a request (P17, P19, P255), no write passed without the bucket (P28), and the times of P21 to P33 were kept. No node crashed.
Of 24 slow downloads of a deleted key, six broke off, which the judge excused by their faults. It did report the first record once a stale read, a loss, a byte or a rename was planted in it.

## What broke

| what | commit | now |
| --- | --- | --- |
| **A mount's failed read looked like the end of its file.** The mount's author found it with the new trial, on a seed that the tester had not run. The tester's own first run of that trial had held | 900ebe61 | [fixed](../bugs/a-failed-read-ended-a-mounted-file.md). Its seed holds at aa24c10d, and so do reads, listings and lookups in an outage |
| **Writes were acknowledged beyond an entry that only a copy of the bucket had** (P123) | 1a3612a1 | [fixed by the tester](../bugs/only-the-gateway-searched-for-gaps.md) |
| A gateway became ready just after a salvage, and then answered 503 | 1a3612a1 | [fixed by the tester](../bugs/salvage-ends-before-the-members-notice.md) |
| The recorder, seed 31, with early parts, **failed** for one line of the access log (P87). A part had its early 200, and its gateway was then cut off. The log has 503 under that id, and the upload succeeded. Nothing else was wrong in 7,280 requests under 48 faults | 4ef218b2 | **not fixed**. The manual now says so, and the judge still reports it |

## Aimed faults that held

| subject | commit | what was tried |
| --- | --- | --- |
| appends and salvage | 1fe0fbe3 | The lost entries were a PUT, an append's Complete, and the delete of a copy. Every candidate was a true state, also after its siblings were deleted and collected |
| chains of syncs | 35cb3d2f | Two mounts synced 213 times through 14 faults, among them two losses of the catalog. No sync failed, and 149 reads and five copies were right |
| the agent's disk | 1fe0fbe3 | 576 short, skimming and whole reads followed overwrites of the same size, appends and direct writes of a link. All were current, and 348 came from the disk. A revoked key's download broke off after 9 s |
| first reads of a link | 35cb3d2f | 144 first reads, with odd ranges and conditions, had the status and headers of later ones. Eight that were replaced in mid-stream kept their version |
| gathered ranges, sealed chunks | 35cb3d2f | 825 cold ranges, 322 of which hung up, were right under TLS while instances died, lied and were cut off |
| skims that read on | d3494bf1 | 622 reads of objects with odd parts and appends were right, with 276 spills and seven faults |
| the checker | 0d4003e2 | It passed `renames`, `amnesia`, `power-all`, `backing-cut` and `wipe-behind-a-write`, with `--chores` |
| repeated backups | 0d4003e2 | A spoilt segment among 2,300 was mended. It had a later date, so this does not show that rot is found in its turn |
| earlier trials | 0d4003e2, aa24c10d | `astray`, `outpaced`, `repeated`, `withdrawn`, `vanishing`, `copies` and `limits` |

## The new planted bugs

The recorder caught seven: a rename that leaves its source, a Complete before early parts, a host's unchecked bytes, a disk cache and a spill that take one version for another, an append that frees what it keeps, and a mount that overwrites.
The checker caught the append, the disk cache and the host. Each was caught once. `make planted` was not run whole.

## Runs that failed for other reasons

- The recorder's first run with early parts sent one shared upload through every way in, which the guide forbids. The judge reported 38 refused listings and two parts out of order. That upload now keeps to gateways.
- The planted append first showed only in one copy, since agents' leases kept the collector from the files. The trial now has a file that no agent reads.
- The checker's planted bug of the disk cache first had too few agents to start.
- `writes.py staged` reached the tester's limit of 280 s, with nine demands met and none broken. An export of the repeated backup had a wrong flag, and was not run again.
- Three drafts of the fix for gaps failed a test of the simulation, and one hung it. The fix still lowered `TestSeeds`' ratio of answered to unknown calls from 2.17 to 2.04, which is a cost of that fix.

## Not judged

Heavy load, and so every promise of speed, cost and memory. The soak, and two hours of steady load. An upload of 10,000 full parts, 100 GB, a million keys, and a cut-off zone at the peak.
The other outside reproductions, and upgrades from earlier formats, which were not run again. A real loss of power. KMS, zones, CORS, `mayfly report` (P256), and access rights but for revocations.
