Stands

# One store, one bucket, one catalog

## The problem

Nothing tied a catalog to its bucket. A review reproduced three slips of an operator at e720583:

- A staging gateway was given production's bucket. Its catalog named none of the segments there, so five minutes later its sweep deleted them all.
- A gateway joined production's catalog with another bucket. It appended entries there, which left a hole in production's log.
- A second set of members, with the same three names, opened a new epoch beside the first. Each then served what the other had deleted.

## Which bucket belongs to which catalog

A store now has a random id. The options for its place in the bucket were judged on paper; only the last was built.

| option | verdict |
| --- | --- |
| a flag that the operator sets on every node | The slip is a copied configuration, and the flag is copied with it. |
| an object of its own | One more object whose loss stops the store, and one more race when the store is founded. |
| **a field of every epoch's charter** | Chosen. Charters are already claimed by a conditional write, and each is stored twice. |

A check at the start is not enough. Gateways outlive catalogs: if all members restart with another bucket, a running gateway finds
an empty, ready catalog at the addresses that it knows. So the catalog's head carries a tag of the store. Every read already fetches
the head, and every write is conditional on it, so the check costs no request. The tag includes the bucket's name, because a copy of a
bucket has the original's id.

Two earlier promises needed care. A member rejoins without the bucket, and a gateway that restarts during an outage of the bucket serves
reads from memory. Both still hold for a node that was given the bucket in the very words that its catalog has recorded. Such a gateway
still writes and deletes nothing until the bucket has answered.

## One wrong address among three

That check was too little. A scan, a watch and the roster's lease do not fetch the head. At 662a557 a gateway was given two addresses of its own catalog
and one of another store's. It read the head from its own, moved to the stranger for the scan, and listed that store's keys. Checkpoints and the sweep scan in the same way.

| option | verdict |
| --- | --- |
| read the head again after each page of a scan | Not built. The two reads can go to different members, and watches and leases stay unchecked. |
| compare the cluster id in each reply | Not built. It finds out only after a write has been done, and the id changes with each epoch. |
| send the store's tag with each call, for the member to check | Not built. It is as safe, but needs a check on both sides, and the client must still learn which member to avoid. |
| **use a connection only once a probe on it has named the store** | Chosen. Each member was already probed every 150 ms, so the probe now reads the store's id. gRPC may not redial a connection, so what answered the probe answers every call. |

The gateway exits only if most of its addresses lead to another store. Exiting for one would stop every gateway when a stranger takes a dead member's address.
A gateway that hears the stranger first, at its start, takes that for its catalog, finds that its bucket differs, and exits having changed nothing.

## A second catalog

A second catalog looks exactly like the first one with all its disks wiped, and that one must rebuild by itself.

| option | verdict |
| --- | --- |
| a token on the members' disks | A wiped catalog has none either. |
| a lease in the bucket, without which a catalog stops answering | Reads must go on while the bucket is unreachable, and a clock would decide answers. |
| a heartbeat in the bucket | It does what the challenge does, but with a write every second or two, for ever. |
| the founders dial the last charter's addresses | It finds nothing if the twin is in a network of its own, which is the case that is left. |
| **the same names, peer addresses and secret as the last charter, or the operator's word** | Chosen. A process that listens on a member's address shows that the last one has ended. No clock is involved. |
| **a challenge that a live catalog deletes** | Chosen as well, for a twin whose settings are all the same, and for an operator whose word is wrong. |
| **a catalog exits when it finds that a later epoch has been opened** | Chosen as well, for one that was paused or cut off during the challenge. |

Each member (at first only the leader) lists `epochs/` every 2 s (`watchEvery`), and founders wait 3 s (`challengeWait`), which leaves 1 s for three requests. A shorter
period costs more listings, and a longer one slows every restart of all members. Neither was tuned further. Founders skip the wait if the
bucket is new, or if one of them was in the last epoch.

## What it costs

One or two runs each, on a busy shared machine.

| | cost | from |
| --- | --- | --- |
| a restart of all members | 3 s more; the slowest return to service was 5.7 and 5.9 s, of the 20 s allowed | `mayfly check --slips` |
| an idle cluster | 24 listings in 30 s, with those of [the check for lost objects](lost-history.md); $0.35 a day at list prices | the lab's `/stats` |
| new peer addresses, or a new secret | `--old-catalog-stopped`, once. `mayfly up` passes it at its first start, since it holds the directory's lock | |

## What is still possible

- A twin with the same names, addresses and secret, or with `--old-catalog-stopped`, opens if [no member and no gateway](bugs/twin-beside-members-without-the-bucket.md) of the first catalog can reach the bucket during
  those 3 s. The first then [commits nothing](bugs/replaced-catalog-acknowledges-a-write.md), but serves reads from memory until about 2 s after it reaches the bucket again. Closing that would take the lease.
- An earlier version's outside etcd answers no challenge, so [moving from one](no-outside-etcd.md) rests on the operator's word.
- A charter of e720583 records only the members' names, and those members answer no challenge. So the first start after the upgrade goes by names alone.
- A copy of the bucket under the same name, on another server, passed for the original. [Nodes now prove that they share one](bugs/copy-of-the-bucket.md).

## Wrong guesses

- The first design had the twin claim an epoch, and the live catalog object to it. On paper, a twin that its supervisor kept restarting
  filled `epochs/` with refused charters, and the newest of them made the real catalog look like the stranger. A challenge leaves nothing behind.
- At first the minority always yielded when members disagreed about the bucket. Two members restarted with the wrong bucket would then have made the
  one healthy member exit. Now a process that has never been in an epoch yields to one that has.
