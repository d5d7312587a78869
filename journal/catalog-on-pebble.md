Stands

# The catalog's records move from etcd to Pebble

## The problem

The catalog was one etcd. It was full at 18 million objects, and at about one million of 4 KiB, whose bytes it held. Then every user got 507.
etcd keeps an index of every key in memory, so a member took 2 to 3 GB at two million objects. `small-objects-fill-the-catalog` showed the limit with a quota of 32 MiB.

This is one step of a longer plan. The bucket's log, its checkpoints and the judging of commands are unchanged.

## What was built

| package | its job |
| --- | --- |
| `catalog/tables` | applies batches to Pebble, keeps recent states readable, and copies its files |
| `catalog/replica` | publishes batches through etcd, follows them, and makes reads linearizable |
| `catalog/remotekv` | carries a gateway's calls to a member |
| `etcdnode/records.go` | finds a member to copy from, keeps clients and the leadership away meanwhile, and measures the disk |

## The options

Only the chosen ones were built, so the others are reasoned and not measured.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How does a batch reach the members? | As the value of one etcd key, whose history is the feed. etcd counts a key's puts, so a gap shows. | A key for each batch needs deleting, and a number that its writer would have to know. A raft of our own would be a second protocol to get right. |
| Who checks a batch's condition? | etcd, on the head's value, as before. A rebuild's batches then travel side by side. | The writer, on its own tables, with a swap on the revision: one batch at a time. |
| How do lookups share a read of the head? | Gateways pack lookups into trips, as before. On the member, etcd already lets all reads that have not left share one round. | A second sharer in the member. The profile gives `etcd.Range` 7 % of a busy member's time. |
| Which watch? | etcd's own store, in the process. A slow member is held back in etcd's history. | etcd's client queues without limit. |
| Where does a listing's snapshot live? | Every member keeps a Pebble snapshot of every batch for five minutes, and longer while it is scanned. | On one member, with a handle: a listing would fail with that member, and handles need closing. |
| What does a member do that has fallen behind? | It stays a voter, copies a peer's files, and hands the leadership on meanwhile. After 5 s without a source it gives up its identity, which ends in a rebuild if nobody has tables. | Always giving up the identity is simpler. But with one more member down, that turns a copy into a rebuild. |
| How does a long copy catch up, with 15 s of history? | Further rounds bring only the new tables, until one takes under 3 s. | Holding back etcd's compaction lets one slow joiner fill every member's etcd. |
| Does a member reuse its tables after a restart? | No. So no old, torn or foreign disk can matter, and a restore needs no rule. | Reuse needs tables named by their hash, which checkpoints of Pebble's files will bring. |
| Whose disk decides that the catalog is full? | That of the fullest member that answers, from the status that members poll anyway. | The member in use: another would fill to its end unseen. |

Three details came from reading Pebble and etcd:

- Pebble sorts all the range deletions in its memory again after each new one, and every Complete clears a range. So short ranges are deleted key by key.
- raft kept 5,000 entries in memory, and a rebuild's are 400 kB each. It now keeps 500.
- Pebble frees room only as writes arrive, and a full catalog refuses those. So a full member compacts by itself, and keeps old states for 10 s only.

`cacheSize` is 512 MiB because the filters of 100 million objects are 125 MB, and Go's collector doubles it. `memTableSize` is 32 MiB so that four of them fit beside that. Neither was varied.

## Figures

All are of real processes. Three members, two gateways, the bucket and the load shared **four cores**, on a machine whose other 28 were overloaded. So rates are
those of the four cores together, single runs differ by a third, and only figures that were taken in turns can be compared closely.

**In turns**, through S3, on two clusters of 10,000 objects. The load is 1,000 HEADs, 200 tiny PUTs and 10 listings a second, in eight turns of 2 s. p50 / p99, in ms:

| | etcd | Pebble |
| --- | --- | --- |
| HEAD, one at a time | 1.33 / 2.63 | 1.28 / 2.49 |
| HEAD, under that load | 4.9 / 28 | 3.4 / 23 |
| PUT | 183 / 265 | 175 / 263 |
| LIST of 1,000 | 60 / 108 | 43 / 86 |

**One run each** of `mayfly-lab full-catalog`. Its rates are of the members alone, called as a gateway calls them.

| | etcd, 2 million | Pebble, 2 million | Pebble, 1 million | Pebble, 10 million of one part |
| --- | --- | --- | --- | --- |
| on a member's disk, GB | 0.75 | 0.39 | 0.19 | 0.68 |
| a member's memory after the rebuild, GB | 1.9 to 2.3 | 1.0 | 0.9 to 1.0 | 0.9 |
| the most, under 4,000 commits at once | 3.3 | 1.9 | 1.4 | 2.0 |
| first answer after all disks are lost, s | 25.6 | 15.5 | 10.3 | 47.3 |
| lookups a second | 38,000 | 46,000 | 48,000 | 45,000 |
| listings of 100 a second | 1,350 | 3,000 | 3,600 | 3,850 |
| one such listing, p50, ms | 2.8 | 2.2 | 1.2 | 1.4 |
| commits a second | 6,800 | 10,500 | 13,600 | 7,800 |
| p99 over an empty catalog's: HEAD, PUT, LIST | 1.3, 2.7, 1.2 | 1.0, 1.0, 0.8 | 1.0, 1.4, 0.8 | 0.9, 1.0, 0.9 |
| a checkpoint, s | 12.4 | 10.4 | | 27.4 |

The last two columns have one further change. A listing used to end with a second read of the head, to see that its revision was still the same catalog's. Now the scan itself
names the head that it must find, which is stricter. That took a lone listing from 2.2 ms to 1.2 or 1.4.

A profile of the run of one million shows that the load, and not the member, ran out of cores. The member took 19 µs of a core for a lookup, 250 µs for a listing of 100, and 105 µs for a commit,
of which 20 were the judge's, which is serial. A follower took 12 µs for a commit. So 100,000 lookups, 10,000 listings and 20,000 commits a second would each take 2 to 2.5 cores (extrapolated).

Ten million were run twice more, on the final code. **The second run collapsed:** p99s of 11 to 13 s, 182 of 6,000 PUTs refused as superseded, and 37 s for a wiped member.
The machine's load was 160, and just afterwards its host was taking 20 to 50 % of these cores. The load keeps them 95 % busy, and does not slow down when answers are late.
That explains it, but was not recorded during the run. The third run recorded that the host took nothing, and was like the first: ratios of 0.6, 1.0 and 0.8; 43,000 lookups,
3,100 listings or 12,800 commits a second; a first answer after 40 s. A wiped member copied 0.7 GB in 8.6 s under load, and no request failed or took over 0.5 s meanwhile.

`make large-catalog` passed: under one member's fault no request failed, and the slowest took 1.4 s. Service returned within 9.9 s of losing all three.
With a real disk of 600 MB for each member, PUTs of 4 KiB got 507 after 15,800. Reads and deletes went on, and there was room 11 s after the deletes.

## Wrong guesses, and what failed

- **A flipped bit was expected to fail a read at once.** With values of 256 KiB, the test took 77 s, and another never ended. Pebble searches a damaged block for the bit, which takes
  seconds in a block so large, and each waiting reader then did so again while the tables could not close. Readers now give up when the tables fail. The first search remains, so
  a damaged record of hundreds of kB stalls its readers for some seconds. Ordinary blocks take milliseconds.
- **The first pair of runs showed HEAD's p99 doubled**, from 28 to 75 ms, and a lone lookup at 0.77 ms for 0.55. That was the machine, whose load had risen to 54. Taking turns showed the opposite.
- **A round of a copy first had to take under 1 s.** A wiped member needed 14.5 s for 0.7 GB on a busy disk. The limit is now 3 s, and the tables are not synced. It then needed 9.9 s, so most of that was the full cores.
- **A copy took its source's files on trust.** A damaged manifest, which only a copy reads back, made a member refuse every joiner and stay in use. A damaged block that nobody had read was passed on, so restarts in turn could
  give it to all three. Both now fail the source's tables. Checking the blocks as they are sent costs about 1.7 s a GB (145 MB, three runs on a busy machine). The recorder's `damaged` showed the first, and reading the second.
- **A reserve of 1 GiB** would have refused every write on a smaller disk. It is now half of such a disk.
- **Waiting for room in Pebble**, in place of failing, was dropped: on a disk with no byte left, etcd exits within 500 entries anyway.
- **`upkeep/room.go` was meant to go.** It stays, since receipts can still fill a small disk that then admits no entry to outlive them. `catalog/limits.go` stays too, since etcd still carries each batch.

## What is left

- A rebuild still loads the whole checkpoint, through etcd, before it answers. A checkpoint is still a scan of everything, by a gateway. Checkpoints of Pebble's files
  can begin from `Tables.Send`, and the lazy start from `tables.Open`.
- `fsck` and `salvage` still hold their trial catalog in memory, and the sweep and `fsck` still scan everything in one piece.
- With outcomes in the log, the batch in `replica.publication` becomes the entry. Until then each of the judge's reads pays for a read of the head that it does not need.
- A listing takes two calls. One would do if a scan also returned the head and the bucket.
- A gateway sends all its lookups to one member. A copy is not throttled.
