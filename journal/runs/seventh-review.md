Record

# What was wrong with format 4, the confirmation of writes, and the fixes that followed?

Testers who had written none of it read each fix since 11bfd11, and attacked it on the real programs. They began at 322a426. Each find has [its own entry](../README.md#bugs-that-are-open), which says whether it is fixed.
The verdicts on changed tests are in [test-changes.md](../test-changes.md), and the recorded runs in [promise-checks.md](promise-checks.md). **Again many finds were in the newest code, and about ten were caused by a fix.**

## The write path, memory and agents

| fix | attack | result |
| --- | --- | --- |
| confirming a write | The members were switched to a copy of the bucket under load. | **Lost data** in 12 of 24 runs: an entry went to the copy, and the next was acknowledged. After its fix, 0 of 13. |
| the same | Three runs with partial errors, delays of up to 3.5 s, kills, pauses and rebuilds; 5,300 writes. | Held. |
| standing aside | 403 only for what exists; 500 only for the log; segments refused. | **Broke**, and holds since its fixes. |
| dates of late writes | Pauses of the bucket, a slow bucket, a rebuild. | **Broke twice.** The notes were replaced by one mechanism, and the cases hold. |
| outvoting a clock | Restarts, and a bucket whose clock drifts. | **Broke twice**, once through the fix for two slow clocks. |
| stalled reads | 30 to 45 stalled objects. | Held: sound reads took 2.8 s at most. |
| a scratch disk that hangs | Frozen for 3, 5.5 and 14 s. | Held. |
| tags of cells | An upgrade, a new secret, and an upload across both. | Held. No hostile instance was played. |
| leases in the bucket | Five mixes of restarts, wipes and outages, with the agent paused. | Held. |
| tickets | Expiry, revocation, moves, other links. | **Three ways to revive one**, all fixed. No ticket of 10,000 parts was tried. |
| the token on loopback, the link port, tails | Six setups; 10,700 silent sockets; an overfull pool. | Held. |
| a log that nobody reads | A stuck reader, and a closed pipe. | The second **broke**. |

If every node restarts in the few seconds after the members return from a copy, [the rebuild refuses](../bugs/restart-after-the-return-from-a-copy.md), and needs those entries or `salvage`. Writes get 503 meanwhile, so none that was acknowledged is lost.

## The operator's tools

| fix | attack | result |
| --- | --- | --- |
| a bucket that is put back | Snapshots of the server's disk, and a restore object by object. | **Lost data in four ways.** One [is still open](../bugs/restore-under-running-members.md). |
| the number of servers | Wrong lists at an upgrade. | A wrong number is refused. A wrong order **lost data**. |
| the first release, and the barrier | Paused clusters of all four releases, resumed after a truncation. | Held. Restarting e720583 **took the store's id**. |
| salvage with forecasts | 15 salvages after random load. | No change went unreported. No conditional write was among them. |
| notes with marks | A second sync, cut at four points. | Held. |
| parts counted for the sweep | Repeated parts, aborts, deleted buckets, killed gateways. | No false stop. No record was taken out of etcd. |
| unreadable objects | Flipped bits, and GETs that break off. | Held, but for **labels**. |
| `evict` | Restarts, drains, rebuilds, pauses. | **Broke**, and holds since its fix. |
| upgrades | From all four releases under load, with uploads across them. | Held. An old gateway that was left running **stopped collection**. |

## Linked buckets and clients

| fix | attack | result |
| --- | --- | --- |
| a key's lock and line | Held PUTs, stuck batches, and four runs under load. | Held. Restarts **prolonged** the locks after a rebuild. |
| delete markers | Copies onto themselves, clients' conditions, races. | **Lost data**, and so did its first fix, which was undone. |
| Complete | After an Abort, and after a crash of versitygw. | **Acknowledged with no object.** |
| dates and young files | Busy keys, and 1,200 comparisons of reads. | **Broke** for ranges and attributes. |
| kept bodies, late Abort and Complete, shared scans | Races of up to 270 MiB; requests held for 10 s; 9,056 listings beside a writer. | Held. |
| reserved names | Restarts, a pause, a wipe, a rollout. | The rollout **gave 404**. |
| the late error of a long copy | Real clients. | **boto3 and the AWS CLI crashed.** minio-go was not run against the new form. |

The AWS CLI, s3cmd and rclone passed 24 workflows twice, on versitygw and the lab's server, directly and through an agent. About 250 downloads through agents under faults of gateways were right.
Two of 1,087 entries of listings on versitygw had an ETag and a size that did not match, beside direct writers. That is not explained, and may be the server's own race.

## The last fixes

Another tester attacked these at ad11bc3 and e893e4b. Each case is one run, unless a count is given.

| fix | attack | result |
| --- | --- | --- |
| b5eb07a, a date outvotes a clock | All members' clocks were wrong, and the bucket paused for 3.5 s during a PUT. | **A stale 304** with clocks 4 s slow, 3 of 3. With clocks 5 s fast, the version counted as modified 3 s after its PUT, 2 of 2. Both have the cause of [an open bug](../bugs/time-of-effect-is-unknown.md), and ended with a rebuild by right clocks. Right with 0, -10, -120 and +120 s. |
| a91ac85, a mark is only created | Five faults of 40 % of the bucket's requests, and versitygw; then elections and two rebuilds. Six kills or stops of all members just after a PUT. | Held: the last entry had its mark, and the rebuilds gave no mark a new time. |
| ad11bc3, a swamped bucket | Cuts, pauses, hangs, and 1 MB/s, followed by 20 MB/s or full speed; a steady 4 MB/s. Each also ran on the commit before. | No lasting harm. In the first 10 s at 20 MB/s, 29 large PUTs got 503 against 14, and 17 succeeded against 18. |
| 0f76984, a linked PUT that wants its key absent | 25 races of five PUTs of up to 70 MiB, with and without plain ones. | Held. No body was too large to be kept, so the changed lines were hardly tried. |
| 8002a2a, a guest's ticket | Eleven ways to leave, change or replace an object and its ACL, before and after a rebuild. | Held. |
| 372dc22, a short search | Read, and run under the same slow buckets. | Nothing. No checkpoint was forced. |

## Leads that were followed later

Four were bugs, and are fixed: [the check for a bucket that was put back](../bugs/restore-under-running-members.md) saw only first segments, [salvage wrote no barrier](../bugs/salvage-writes-no-barrier.md),
[restarts prolonged a lease](../bugs/restarts-prolong-a-lease.md), and [founders waited in silence](../bugs/founders-in-other-words-wait-in-silence.md). Two are none, by reading:

- **`fsck` does not report an epoch record that is unreadable.** It reads the records by the same function as founders do, and so passes one over just when they would. The next rebuild writes a new one, and `--repair` could mend nothing.
- **A member's probe of its disk has no fsync.** Neither has its etcd. The probe is to hang when etcd does, and with an fsync it would silence a member that works.
