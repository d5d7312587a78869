Stands

# Entries that can never be applied

## The problem

An entry in the bucket cannot be taken back, and nothing after it applies until it has. An outside test sent 400 aborts with
32 kB upload ids while the catalog was paused. They were logged together, the applier asked etcd for 128 of their keys at once, and
etcd refused a request of 4 MB, every time. All writes stopped, and `/readyz` said "ready".

Checking the id would have mended that request. The class is larger: batches were limited by counting keys, or by a guess at
what one command can add.

| way for an entry to be stuck | now |
| --- | --- |
| The keys of a read are too long together | `etcdkv` splits reads by bytes as well as by count. This is what lets a stuck log replay. |
| Small commands name records that are too large to arrive in time | A read that fails is tried again in 32 pieces, down to single keys. |
| One command writes more than a batch has room for | A command enters the log only within `catalog/limits.go`, and the room is computed from those limits. |

**Skipping an entry that fails** was rejected. Whether it fails depends on the etcd and the moment, so two replays could differ.

Working out the room found one more case. A Complete releases twice, the parts left out and the version that it replaces, and the
400 KiB that had been set aside did not cover both at their largest. S3's limits keep a client from building that command, but nothing in the
catalog did. `TestTheLargestCompleteFitsItsBatch` fails without the extra room.

`go test ./internal/metadata/catalog/etcdkv -fuzz Largest` pads a field of each command until it is as large as a command may be, and applies
whatever is let in both to an etcd with default limits and to the fake. 180 logs of 144 commands, in 60 s, found nothing. Without the limit on keys, the
first log fails.

What remains: the applier holds every record that a group of entries reads, so a thousand deletes of objects with 10,000 parts each can take
hundreds of megabytes for a moment.

## Telling the truth on /readyz

Failed commits alone are no reason to leave the load balancer: while the bucket is out, reads go on from memory. Commits count as
stuck if a trial commit fails and the log does not move, while both the catalog and the bucket answer (`upkeep/watchdog.go`).

Looking at the log all the time would cost requests on an idle store. So a gateway looks only after a request has failed, and then
leaves a note in etcd for gateways that have no writes. Each decides by its own trial, so one gateway's trouble cannot take the others out.

With junk put in the place of the next entry of a real cluster, the gateway that took the next write failed `/readyz` after 13 s and the other
after 19 s. Both were ready 1 s after the junk was removed (one run).

The price is that all gateways turn unready together, though they still serve reads. A load balancer that does not then fall back on all its
targets stops the reads too.

## Tombstones

Each Horizon command read every tombstone in order to drop a thousand, and all were committed at once. For 200,000 that is 20 million
keys read inside the applier. An outside test measured 86 s without a commit.

| 200,000 tombstones, on one embedded etcd (one run each, on a shared machine) | in all | longest command |
| --- | --- | --- |
| The old command, which now stops reading once it has its thousand | 5.5 s | 60 ms |
| **The collector reads them once, and each command names its thousand** | 3.3 s | 36 ms |

The first is kept only for old logs. It is still quadratic when young tombstones lie among the old, since each command passes over them again.
The second never reads one twice, and commits a page at a time, so users' writes pass in between.

Nobody had seen this because no test let a day go by. The tombstones' day now follows `--time-scale`, and
`mayfly check --days 3 --time-scale 2880` passes three of them in 90 s: 9,679 operations and 225 faults, without a violation.
That run leaves only 20 orphans on purpose. The cost of many is held by `TestDroppingTombstonesReadsEachAFewTimes`, which counts keys.
