Stands

# Who owns an instance, and how that changes hands

## The problem

Someone must know what each instance holds, keep it warm, and rebuild it when it dies. At the peak
that is 600 placements and 2,500 lookups a second over 7 million chunks. It must not be one process,
and losing the process must not lose the warm memory.

## Options

Only the last was built. The others were ruled out by arithmetic.

| option | why not |
| --- | --- |
| Placement in the catalog | 600 more commits a second, each of 14 holders, and 1,400 more for every dead instance, to make durable what is only a hint. Reads from memory would also stop with the catalog's majority. |
| Placement by hash, no directory | Growing or shrinking the pool moves data, and the pool does so all day. No window, no extra copies, no recovery in parallel. |
| An owner for each slot | A stripe's 14 holders would have up to 14 owners, so nobody knows that a stripe is in danger. 5,000 claims to move. |
| **An owner for each shard of 128 slots** | A stripe lives inside one shard, so one state machine sees all of it. 40 claims at Larkspur's size. |

What it costs: a lookup is a call to another gateway, and a fleet of under 128 instances has one owner
for all its bookkeeping. Bytes never pass through the owner.

## The protocol

A claim is one key in etcd, changed by compare-and-swap. Its revision is the owner's term, and every
generation is (epoch, term, sequence), so a later owner outranks an earlier one without a clock. The
owner saves only the list of slots and boot ids. A successor audits those instances at its own
generation, which fences the old owner and returns the directory in one round.

- **Pull from the dead, push from the living.** A shard is taken only if its owner has left the roster
  or its port refuses. To spread load, the owner offers it and the receiver swaps. If the preferred
  gateway simply took what it should have, one that reaches etcd but not its peers would take shards
  that nobody could then use.
- **No gap on a handover.** While the inventories come in, the new owner passes its misses to the old
  one, which keeps its directory for 2 s. If neither knows in time, the lookup fails rather than call the stripe absent.
- **Polling, not watching.** Forty small keys, four times a second, from each gateway. A watch would
  have to survive a catalog that is rebuilt with other revisions.
- **A rebuilt catalog is empty,** and only the running owners still know the instances. They renew at
  once, and everyone else waits 2 s. If the owner dies in that same moment, the successor finds only what
  is in the slots that it happens to adopt.
- **A slow call is not a dead owner.** A placement may wait 1.5 s for cold starts, so a timeout cannot
  tell. After 25 ms the caller pings; 75 ms without an answer fails the lookup, and later ones fail at
  once until a ping returns. On [a busy link](busy-links.md) the 75 ms stretch, up to 500.

Not carried over: the order of last use, and pins. After a move all stripes count as equally old.

## Measured

Two gateways, 128 instances, 500 MB in memory, profile `aws`; the owner is hit while a client reads
through the other. The machine's load average was 115 to 175 on 32 cores.

    go test ./test -run '^$' -bench Takeover -benchtime 3x -v

| the owner is | all data in reach again | slowest 10 MB read meanwhile | chunks rebuilt |
| --- | --- | --- | --- |
| killed | 0.14 to 0.19 s | 164 ms | 0 |
| paused | 1.9 to 2.5 s | 233 ms | 0 |
| cut off | 1.9 to 2.2 s | 217 ms | 0 |

The two seconds are the roster's lease. Until then reads of that shard come from the bucket.

## Simulated

`go test ./internal/fleet/ownership -v` runs the real `ownership.Table` and `pool.Pool` on two to four gateways, for
10,000 seeds in 10 CPU-seconds: crashes, restarts, pauses, cuts, drains, a catalog that is down or
rebuilt, lost and late messages, dead and duplicated instances. It checks that no generation has two
issuers, that a deposed owner is never confirmed, that ownership comes to rest, even and agreed, and that
no stripe leaves memory unless an instance or the catalog's record died. One run saw 26,000 takeovers,
40,000 handovers, 3,300 swaps whose reply was lost and 20,000 calls by a stale owner. Three planted flaws
are each caught. The etcd, peer and hub calls of package `directory` are modelled there, not run; they have
their own tests against a real member.

## Bugs that the simulations found

- **Seed 80 of the ownership simulation.** The swap compared only the claim's revision. An outside etcd
  starts its revisions again after a rebuild, so a stale owner's revision could match a new claim. It now
  compares the epoch too.
- **`TestAnyHistoryConverges`** (random operations on one pool) found three more. Drops that travelled
  with a put were lost for good if the stripe was evicted before the put was reported. A slot was adopted
  twice when a corrupt copy was dismissed, which orphaned the first record. And a stripe passed over as
  cold was not repaired when it was read again.
- One fix of those made recovery spin for ever on a stripe with nowhere to go. The same test hung on it.
