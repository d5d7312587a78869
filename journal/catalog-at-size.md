# The catalog at size, on a quiet machine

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
