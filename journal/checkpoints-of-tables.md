Stands

# Checkpoints of tables, and the lazy start

## The problem

With [the records in Pebble](catalog-on-pebble.md), two things still grew with the store. A checkpoint was a scan of every record by a gateway: 27 s at ten million objects.
A rebuild sent every record through etcd before it answered: 47 s, against a promise of 20 s at any size. `fsck` held a whole catalog in memory.

## What was built

| where | its job |
| --- | --- |
| `checkpoint` | manifests, parts, what is lost, and what is garbage |
| `tables/save.go`, `build.go` | a checkpoint of a member's files, or of records in order |
| `tables/lazy.go` | a file system in which a checkpoint's tables appear whole |
| `tables/scratch.go`, `rebuild/view.go` | the same outside a member, with nothing on disk: `OpenView` |
| `replica/checkpoints.go`, `etcdnode/checkpoints.go` | one batch tells all members to open a checkpoint; who saves the next |

## The options

Only the chosen ones were built, so the others are reasoned.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Whose files? | A member's own. | The last checkpoint plus the log's outcomes, in a private Pebble, never resends a table. But it compacts everything a fourth time, and cannot repair a lost entry without a full scan, while writes wait. Runs of changed keys need a compaction of our own. |
| Who decides and truncates? | The leading gateway, as before. It has the checks for a bucket that was put back. | The member: all those checks would move. |
| Which member? | The last that saved, which joiners also copy from. A change costs the tables in which the two differ, and those were written since they last shared files. | The leader changes too often, and its cores are the commits'. |
| What names a table? | Its hash, inside the folder of the first checkpoint that had it. | The hash alone: a delete that arrives late could hit a table that has been stored again since. |
| What keeps two writers from deleting each other's tables? | Drafts. `checkpoint/collect.go` has the argument. | A lock or a grace period needs a clock. |
| What is fetched at once? | A part of 4 MiB, which is an object with a CRC in the manifest. | Ranges of one large object need as many CRCs, and PUTs eight times the size of any other. |
| Where do fetched parts go? | Into sparse files, so each is fetched once. A view keeps the last 48 in memory. | Memory on a member: 1,000 cold lookups a second would fetch 4 GB/s. |
| Does a member reuse its disk after a restart? | No. The download is quick, and no old disk can matter. | The hashes would allow it. It would shorten a joiner's copy, too. |
| Flipped bits in etcd's database | It is kept in memory (`etcdnode/memory_linux.go`), through a `go:linkname`, since etcd has no setting. | A restart after the panic leaves the flips that give a wrong value. `/dev/shm` is 64 MB in a container, and outlives a crash. A leader's snapshot still passes through the disk for a moment. |
| A listing | One call. The member skips groups, and cuts tiny objects' bytes off. | Decoded pages would need a second codec. |

## Figures

[The results](runs/results-of-earlier-builds.md#the-catalog) have the last two runs. All runs had four cores for everything, on a machine whose load was 50 or more. Two came before:

| | one member, 100 million | three, 5 million with small files |
| --- | --- | --- |
| first answer after every disk is lost, s | 6.2 | 7.2; 8.9 with a tail |
| p99 over an empty catalog's: HEAD, PUT, LIST | 1.21, 1.04, 1.38 | 1.02, 1.10, 1.00 |
| lookups, listings, commits a second, as from one gateway | 21,000, 2,400, 9,500 | 35,000, 2,700, 15,700 |
| | tests ran on the same cores | a sweep's scan took 17 s |

- An empty store needs 5.5 s for its first answer, so the lazy start adds one or two. That gain is the lazy start's alone: the seeded checkpoint has no tail.
- **The goals of 100,000 lookups, 10,000 listings and 20,000 commits a second are not shown.** The members had 1.4 to 2.5 of the four cores, and the search for holes after the rebuild took 0.5 to 1.0 of those.
  A lookup in tables that outgrow the cache takes 13 µs, and a scan of 100 keys 81 (six million records, in one process). Run the same command on 16 cores or more.
- The gain of listing in one call was not measured by itself. A test counts the calls and the bytes.
- The compared turns were too light to make a checkpoint due. So the p99s during checkpoints and compactions are not shown either: give `--commits 2000 --rounds 12`.
- A wiped member copied 4.8 GB in 13.7 s under load. No request failed or took over 0.25 s.
- Twenty million with small files would not fit the 25 GB at hand: 253 bytes an object, five times.
- The lab's bucket has no limit on its total speed here. On a link of 10 Gbit/s, 6.8 GB take at least 5.4 s, and a billion objects of 24 parts three minutes (arithmetic).

## Wrong guesses, and what failed

- **A member did not route another's request to save.** The first runs passed, because the member in use happened to be the one that saves. An end-to-end test of `fsck --repair` found it.
- **A view first kept its files in the temporary directory.** The image has none, so `fsck` failed there. They are now in memory.
- **Reads of cold keys had no bound.** 32 trips of 64 keys could hold 8 GB of parts. Now 64 parts are fetched at once, and a read that gets no turn within a second fails. This was found by arithmetic, not by a run.
- **Pebble in the simulation was feared to be too slow, or to break its clock.** It takes about 13 % of the time.

## What is left

- If both copies of an old part are damaged, and still listed, the rebuild opens all the same. Its keys get 503, and the members log why. Only the newest 16 parts are read before it opens.
- A change of the saving member in an old, large catalog uploads most of it, at about 160 MB/s (arithmetic). The log's tail grows meanwhile, and with it the time of a rebuild.
- A lone joiner copies a peer's tables whole before it votes.
- A view cannot keep a running store from deleting its tables. Its reader must go on from a newer one.
