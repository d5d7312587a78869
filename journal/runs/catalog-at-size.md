Record

# The catalog at size, on a quiet machine

## Figures

One run of `mayfly-lab full-catalog --objects 20000000 --mix --commits 2000 --rounds 12` at 5d5e0627, on 32 quiet cores, with three members of 5.07 GB each. Seven checkpoints fell in it, of 4 to 41 MB and 1.1 to 1.9 s.

| | measured | goal |
| --- | --- | --- |
| p99 of HEAD, PUT and LIST of 1,000, ms | 13.0, 170, 49 | |
| the same over a nearly empty catalog's | 1.01, 1.01, 0.99 | 1.5 |
| LIST of 100 at 200 tasks a second, p99 | 16.3 ms | 25 |
| listings of 100 a second | 19,300 | 10,000 |
| commits a second, without a client's fence | 29,700 | 20,000 |
| lookups a second | **84,800**; 88,700 with 4,096 callers and a profiler | 100,000 |
| a member's memory, at most | 1.88 GB | 4 |
| first answer after every disk is lost; the same just after the commits | 6.3 s; 12.0 | 20 |
| HEAD's p99 while a wiped follower catches up, for 11 s | 17.8 ms | |
| the same for the leader; the slowest HEAD | 164 ms; 386 | |

- **Lookups miss their goal.** The members used 5 to 6 cores. The same load got 54,000 to 82,000 from three cores in all, at 3 million objects, and 43,000 from five on a busy machine. So waiting limits it, and not work.
  The load's profile begins with `futex` and Go's collector; whether the load or the member waits was not found. Each gateway also keeps only two calls under way, all to one member. Try several load processes first.
- An earlier run gave 61,000 lookups at 100,000 objects, when all callers shared one lock. That change was not measured by itself.
- A time limit of 420 s ended this run before its last step, a sweep's scan. At 3 million objects that takes 2.0 s, and took 3.1 while the member still copied each record before it filtered. Before the filter, 5 million took 17 s on a busier machine.
- **The run with one member and 100 million objects failed**: generating them outlasted its limit of 330 s. Allow it twelve minutes. So at that size, the p99s during checkpoints are still not shown.

## What limited the lookups

**It was the benchmark.** Its 1,024 callers shared one context. Each wait for a trip is a `select` that also locks the context's channel, so all callers queued for one lock in Go's runtime, and more cores made that worse.
A gateway gives each request its own context. A mutex profile of the load showed it, with nearly all its waiting under that `select`. These are single turns of 3 s on 32 cores, with three members and 20 million objects, before the fix:

| change, by itself | lookups a second | members' cores | a trip, ms | its keys |
| --- | --- | --- | --- | --- |
| none, three times | 86,000 to 89,000 | 5.4 | 4.6 | 27 |
| gateways spread evenly over the members | 90,000 | 5.9 | 4.5 | 24 |
| six trips under way for each gateway, and not two | 82,000 | 5.9 | 5.8 | 12 |
| 24 gateways, and not eight | 103,000 | 7.7 | 4.7 | 12 |
| the load on 6 threads, and not 32 | 185,000 | 8.7 | 3.3 | 39 |

So the guess that two trips are too few was wrong, and the store was left as it is. Another catalog was being generated beside these turns. Each call now has its own context, and that version has not yet run on 32 cores.

## Two more tries at checkpoints in a large catalog

- At 100 million objects, generating took 372 s, and a limit of 400 s ended the run before its turns. The first answer after the loss of the disk took 6.4 s, and the member had 6.75 GB.
- Generating now runs beside storing, and took 75 s for 40 million. But that run's three shared cores could not carry 1,000 HEADs and 800 PUTs a second. Both catalogs had p99s of 2 to 3 s, so its ratios of 0.88 and 1.20 show nothing.
  In the full one, 60 of 80,000 PUTs were refused as superseded by a later one.

The command for a quiet machine is `mayfly-lab full-catalog --objects 100000000 --parts 1 --up=--lone-member --commits 2000 --rounds 12`. It needs 21 GB of scratch. Its writes are probably too few for a compaction into the last level.

## What still reads every record

| who | how | memory |
| --- | --- | --- |
| the sweep, and `fsck` | A follower looks through 40,000 records for each call, and sends those of the minutes asked for. | the sweep's filter, of 128 MiB at most; one piece for `fsck` |
| `CheckNotPutBack` | The same, and only if the log has lost an entry. | 100,000 segments |
| expiry | Pages of 40,000 records or 4 MiB, from a follower. | a page |
| salvage | From the checkpoint in the bucket, with no member. | caches of about 320 MB, and the log since the checkpoint |

The leader gets such a call only if no other member keeps up, or the call has just failed there. This was found by reading, and nothing needed mending.

## A wiped member

On 32 quiet cores, HEAD's p99 was 667 ms while a member was wiped and came back. The guess was that its copy of the tables held up the others.
**It was an election.** The benchmark always wiped `catalog-0`, which may be the leader, and raft misses a leader only after 600 to 1,200 ms. It now wipes a follower and the leader in turn.

| option | verdict |
| --- | --- |
| A shorter timeout | Not built. A leader on full cores would be unseated more often. |
| Force an election, as a handover does, when the leader's port refuses | Not built. A firewall that rejects one pair's packets would make the two take the leadership from each other. |
| **Raise raft's own timeout event early, in that case** | Chosen. The pre-vote passes only if both followers have lost the leader. A machine that falls silent still costs the whole timeout. |

On three cores, with 20,000 objects and 500 HEADs a second, the slowest HEAD then took 141 ms while the leader was wiped, and 30 ms for a follower.

## A disk that another program fills

Each member had a real file system of 600 MB, and another process filled all three to the last byte, beside reads and 45 deletes a second. New objects got 507.
But etcd panicked at each of its snapshots, so every 20 s the catalog was rebuilt, and gave 503 for about 3 s.

| option | verdict |
| --- | --- |
| Always hold a ballast file, as CockroachDB does | Not built. It would take 768 MB from a laptop that runs `mayfly up`, and could itself cause the 507. |
| **Take it only once the reserve is being used up** | Chosen. With a neighbour that wrote up to 400 MB/s, all of 1,800 deletes and 90 reads then passed, and no member crashed. |

The first run's neighbour had no pauses. One that takes the whole reserve between two measurements, or goes on after the ballast is given back, still causes those rebuilds.

## etcd's database, and `go:linkname`

etcd 3.7.4 has no supported way to keep that file in memory, so the link stays. Its version is pinned, and a test fails if the variable goes.

| option | why not (all read in its source, none built) |
| --- | --- |
| A symbolic link to a memory file | A joiner renames the leader's snapshot over it, and so does defragmenting. |
| `MemoryMlock` | It panics beyond `RLIMIT_MEMLOCK`, which is a few megabytes in a container. |
| A directory in `/dev/shm` | That has 64 MB in a container, and outlives a crash. |

## The packages

`commitlog` had three jobs, and has kept the order of changes. `rebuild` reads the log back, and `upkeep` truncates and repairs it. Salvage's decisions have left `catalog`, which keeps an editor of its records.
The judge was not split from the reader. That would export every key and layout, and cut five protocols (intents, dates, ACLs, origins, quotas) into two files each.
