Record

# The promises under load, from a975bb06 to 266d472c

A tester who wrote none of the product, but for one constant, recorded clients while nodes failed. [The last record](promises-at-6c6cbab7.md) had 70 requests a second, so the recorder now has `--rate`.
That adds light clients which put, get, head and delete, beside boto3 and the AWS CLI. The judge checks their requests with all the others. A fifth of them are writes, and most objects are under 70 kB.

**In 1.7 million requests no acknowledged write was lost, and no answer was stale, mixed or wrong.** Five of the seven runs drew some other complaint from the judge.
Between a975bb06 and 266d472c the product changed in two places: a spilled read's TCP timer went back to the default, and the leader's full queue drops commands that were given up. The second was read, and found sound.

## The runs

All had `--wide` and the agents' caches, and each ran once. The rate is that of the median second before an episode. The first run had four full cores. The next four had 10 to 14, and the last two shared six with the test suite.

| commit | seed | further flags | requests | a second | faults | the judge |
| --- | --- | --- | --- | --- | --- | --- |
| 72b23313 | 102 | early parts | 141,545 | 965 | 19 | **one line of the access log** |
| a975bb06 | 11292 | early parts, TLS | 322,348 | 1,850 | 36 | **12 lines of the log, and two Creates** |
| a975bb06 | 19160 | 15 hosts, three zones, no gateway cache | 363,606 | 1,863 | 53 | **one linked stall** |
| cc526782 | 24521 | witnessed | 266,197 | 1,818 | 42 | nothing |
| 4308de4b | 17965 | early parts | 324,718 | 2,591 | 38 | **two HEADs** |
| e8739df1 | 25022 | early parts | 157,567 | 1,468 | 26 | nothing |
| 266d472c | 28629 | early parts | 138,279 | 956 | 15 | **three linked stalls, and slow reads** |

The judge reported the last record once a stale read or a loss was planted in it. A first trial of `--rate`, beside two other clusters, failed for having only 44 linked PUTs.

Mounts and spills have trials of their own. They ran at a975bb06, with `mayfly check --endpoints` as their load, which passed too.

| trial | its load | verdict |
| --- | --- | --- |
| `files.py mounts`, seed 29330 | 116,565 operations in 90 s | holds, for 284 published states and 38 copies |
| `relays.py spilled`, seed 3729 | 18,962 operations in 70 s, all that the narrowed links let through | holds, with 76 spills. It held at e8739df1 too, with 262 and no further load |

## What the judge reported

- **The log's lines** are all of early parts. The client had 200, and the line has the 503 of the part's first try. That is known, and is not fixed.
- **The Creates** succeeded 0.04 and 0.24 s into an outage. The manual allows that, and [the judge now knows it](../test-changes.md#the-recorders-judge-and-a-new-upload).
- **The HEADs** were of a copy's linked source while the bucket was dead, so 503 is right. The judge goes by the bucket of the copy's target. That is not mended.
- **The linked stall** was a delete of 3.3 s, just as a gateway's pause ended. Its key had been refused during that pause, which fits [a known issue](../bugs/linked-wait-adds-to-an-election.md).
- **In the last run**, three linked Completes took 3.0 to 5.5 s on cores that were 1 % idle, and half of the small reads took over 200 ms beside a slow member. `status` did name that member.
  On the same cores two minutes later, no read was that slow beside a slow leader. That points to the test suite's load, but was not shown. So **the times are not established at 266d472c**.

## Each promise

The numbers are those of [the promises](../../docs/design/promises.md), whose first five are the brief's.

| promise | verdict |
| --- | --- |
| 1, 3: durable, and deleted for good | held. Each run ended by losing every node and disk twice, and then read every key. 84,000 keys had been written only once |
| 2, 6, 7, 8: one order, whole versions, conditions, renames and copies | held, through gateways, agents and their caches |
| 4, 12: instances and hosts | held. No request failed when they died, paused, were cut off or lied |
| 5, 21: no write without the bucket | held, with the stated exception for a Create. The share of a slow bucket held in [the soak](aimed-faults-after-f7dd1c64.md#the-soak) |
| 9: uploads, and early parts | held |
| 10: S3's operations | held for those that the recorder makes, and [for 10,000 parts](largest-sizes.md) |
| 11: mounts | held |
| 13 to 17: one node's or zone's fault | held in own buckets, but for the slow reads of the last run. **Broken by four linked stalls**, and by the stalls of two clusters of the soak |
| 18: slow clients | held at 10083495, with no load beside them |
| 19: a full gateway | spilled bytes were right. [One write was refused](aimed-faults-after-f7dd1c64.md#spills) where the checker wants none |
| 20, 22: rebuilds, hangs and crashes | held here, with service back within 14.1 s. **Broken once** [behind a slow proxy](aimed-faults-after-f7dd1c64.md#a-rebuild-of-110-seconds) |
| 25: no growth | [partly shown](two-steady-hours.md), at f7dd1c64 |
| 28, 30: a lost entry, and garbage | held. Of 96 slow downloads of a deleted key 27 broke off, which the judge excused by their faults |
| 32, 33: linked reads and writes | held |
| 40, 41: upgrades from formats 1 to 6, and backups | held at 10083495, under light load. So did a drain, in the last run |
| 43: the access log and `fsck` | held, **but for early parts** |

## Not judged

Promises 23, 24, 26, 27, 29, 31, 34 to 39, 42 and 44, except as the soak touches lifecycle rules and expiring keys. Heavy load by bytes, and by real SDKs, which sent only a few requests in a hundred.
A leader's queue that is full. Upgrades from format 7, which `make e2e` runs. The outside reproductions, which were not run again. A real loss of power.
