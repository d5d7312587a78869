Stands

# The log holds outcomes

## The problem

The log held requests, and whoever applied an entry judged them. So what an operation did was part of the stored format. Six formats in a few days had each stopped the store, and the judge carried all
their rules: seven kinds that nobody sent, and flags on each command that chose between rules. A rebuild read records for every command, which a lazy start on cold tables cannot afford.

## The options

Only the chosen ones were built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| What does the judge see of its entries that are on their way? | The entries themselves, whose writes are sorted, laid over the tables. | A map or a tree of all pending writes needs its own bookkeeping when an entry is published. There are 12 entries at most. |
| How does it know that the tables are its own history? | Every read fetches the head, which must be one that its entries lead through. | Before, a wrong read was harmless, since the batch failed its swap. Now a verdict from the empty tables of a rebuild would be in the bucket first, and count. The simulation has that as a planted bug. |
| Are its reads linearizable? | No: `KV.Peek` reads the leader's own tables. An entry that follows an old head finds its number taken. | A round of heartbeats for each read. |
| A command whose outcome is large? | The judge ends the entry while one batch still has room for any command. | Entries applied in several batches, as before. Readers and checkpoints then saw half an entry. |
| Whole records, or changes to them? | Whole. | A slot of the signatures' table is 420 bytes of a PUT's 700. Logging only the change would make applying read, and give it a rule to know. |
| Where does the old judge keep its records? | In a scratch Pebble, read and written directly. | In memory, 18 million objects take more than a member has. Through the catalog's KV, it would need its prefetching and batches, and follow their changes. |
| How is an old store recognised? | By its newest manifest, or else its first sound entry. | The epoch record is raised before the migration. A marker object could be lost, or be missing from a copy. |
| Where does the new log begin? | 1,024 numbers after the old one. | Directly after the seal, an old entry that lands late would be an unreadable one in the new log. |
| A damaged old store? | A rehearsal before the epoch record finds it, so that the old release can still salvage it. The store is read twice for that. | A frozen copy of the old salvage too. |
| The records do not add up to the old log's count? | The count is kept, so the sweep goes on sparing their bytes. | Refusing would close a store that its own release opens. |

Receipts and fences are not migrated: they serve old commands, which no new leader can read. Every other record now has one layout.

## A new leader's first seconds

Two timing tests of the simulation had passed by 3 ms each, and failed once the calls had other names, which deal its dice. Both were mended in the product.

The first pauses the leader of a starved cluster, and allows a commit 3 s. It has 16 timings. These figures are of 200, half in each way, and each row adds to the one before.

| | over 3 s | the worst, s |
| --- | --- | --- |
| requests in the log | 9 | 3.23 |
| outcomes | 15 or more | 4.45 |
| a new leader sends several entries at once; an idle one does not read the head again | 7 or more | 3.83 |
| it closes the gaps in its predecessor's entries, beside its look at the epochs | 5 | 3.33 |
| the judge reads its own tables | 5 or more, all witnessed | 3.28 |
| slow entries are spread out; a receipt names its entry, so a gateway need not search for it | 0 | 2.91 |

The outliers of the second row were a wrong guess's price: a quicker catch-up was expected to help. But the first entry then left before most commands had been sent again, and the second ran into an entry
that the old leader had left beyond a gap. Judging on top of inherited entries before they are published would save 0.3 s more (estimated). It was not built, since a replaced catalog could then extend its successor's chain.

The second allows a witnessed commit a p99 of 260 ms while one request in a hundred is slow. At 150 commits a second it went from 257 to 267. A commit searched about seven entries for a gap, any of which could be the slow one.
A search now leaves to the one before what that is still reading (263), and asks for the copy of an entry that is not prompt (253; the other rates fell by 10 to 16 ms). That p99 rests on about forty commits which met two slow requests, so it still has little slack.

## The judge's time

`BenchmarkAClientsPut` judges fenced PUTs of new keys on real tables, with 200 to an entry and eight entries on their way. On four cores of an overloaded machine, 600,000 took 60 µs each: 24 in Pebble, and 15 in searching the
entries that are on their way. That allows 17,000 a second. Both now run in pieces of 128 keys side by side. In turns, at 150,000, a command took 43 and 37 µs before, and 24 and 25 after. Applying takes 5 to 8.
An entry holds 290 bytes a PUT while the signatures' table is empty, and 460 on average over the first 600,000. The size of the pieces was not varied.

**20,000 commits a second are not shown with real processes.** `mayfly-lab full-catalog --objects 100000 --rounds 1 --duration 1s --lookups 200 --commits 50` ran in turns with fdd05c3, with all nodes and the load on four cores, at a
load average of 40 to 60. It gave 16,500 and 16,900, against 10,100 and 18,700. One more run, on nine cores that others also used, gave 10,200. That is too noisy to show a gain or a loss. Its commits have no fence, so a client's cost more.

## The migration's time

Two million objects of 24 parts took 11.5 s to rehearse and 15.9 s to migrate, on those four cores and with a bucket in memory. The largest old store would then take about four minutes (extrapolated).

## The level

[Format 8](format-8.md) has replaced the wait of an hour: a leader now raises the level with its first entry.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Who raises it? | The catalog's leader, which polls the members and holds the roster. | The operator would forget. The leading gateway does not see the members' builds. |
| When? | An hour after the last node knows it. | At once, no upgrade could be taken back. |
| A gateway that is away? | It is not waited for. Every read includes the head, so it refuses when it returns. | A list of all gateways that ever were. |

Nothing needs a level above 0 yet. `TestTwoBuildsThatJudgeDifferentlyShareAStoreUnderLoad` builds a program of level 1, whose PUT also sets metadata.

## The fixtures

Each release was built, and run with `mayfly up`. Eight boto3 clients raced on four hot keys and forty others: conditional writes, copies, tags, ACLs, uploads that are completed, aborted or left open, and buckets that are made and deleted.
That gave 600 to 700 entries. A program built on that release's own packages then wrote a checkpoint of the first half, and dumped the records that the whole log gave. The frozen judge differed in one thing: it notes the names of deleted keys, as fdd05c3 did on replay.

## What is left

- **Salvage still puts in doubt every key that an entry beyond a gap changes.** Its candidates are now exact, and refused commands leave none. Entries whose hashes lead to a mark are known to have counted, and could be applied.
  A version that they replace must still be kept, since a lost entry may have copied it.
- `identity/former.go` still knows old epoch records, which stay in the bucket.
- Members of fdd05c3 also say format 7, so nothing keeps them from sharing an epoch with later ones, which cannot read their head. Stop them all first. One at a time was not tried.
- The old log and checkpoint stay until the first ordinary checkpoint. A migration of millions of objects has not run with real processes.
