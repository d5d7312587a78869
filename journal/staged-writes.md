Stands

# Commit beside the bytes

## The problem

After [the direct way](direct-writes.md), a PUT still stored its segments and only then its entry: two trips to the bucket, and four if witnessed. A PUT of 12 kB took 2.8 times the bucket's time.
Parts had a mechanism of their own, [announcing](parts-beside-their-commit.md), which made listings look in the bucket and covered only a first attempt. A Complete skipped its look for parts of the last half second.

## The protocol

[`catalog/intents.go`](../internal/metadata/catalog/intents.go) tells it. These were the other ways.

| option | why not |
| --- | --- |
| Readers decide an intent, as in CockroachDB's parallel commits | The reader of a hand-off comes at once, finds the intent, and pays the trip that the writer saved. |
| The bucket alone decides: a write is made if all its segments beat their plugs | No rule about leaders is needed. But whoever meets an intent must plug it, which is two trips, and a Complete has nothing to plug. |
| A resolution is only a mark, and readers lay marked intents over the records | The catalog would stay a function of the log. But every kind of read and listing would need the overlay. |
| An intent holds the command, and settling runs it again | An op's meaning would be stored format again. |

Four things came out simpler than in the first design.

- **Only the judge that staged an intent resolves it.** So no rule is needed about when a new leader may. An election costs the writes under way one more trip.
- **A writer need not wait to hear that its intent is cancelled.** All its commands share an id, so it may always commit plainly. [Repeated writes](repeated-writes.md) rest on the same id.
- **A stage that meets an intent gives way, and cancels nothing.** Of several writers of one key, the first stays quick. Copies of one source do not meet at all.
- **A staged write never counts as having replaced its key** for Thomas's rule. A loser is asked again instead, which costs a commit in a rare race.

## The witnessed way

Only S3 is trusted not to lose a segment. Elsewhere a rebuild must tell "acknowledged, and its segment lost" from "never arrived", and the log must hold that before the answer.

| option | trips | what is wrong |
| --- | --- | --- |
| log the resolution | 3 | the time |
| put every open intent without bytes in doubt | 2 | each power cut under load would leave keys that cannot be read |
| the gateway writes a marker object | 2 | a PUT for each write, and something more to collect |
| **the gateway logs a claim, beside the leader's look** | 2 | a gateway that is led to a copy claims bytes that are not there |

At first a rebuild settled every claimed intent. I knew that a false claim and a lost catalog, within the same 0.2 s, would then release the old version, and meant to call that a limit. The black-box trial `misled` lost four
acknowledged objects so. Now the rebuild puts such a key in doubt, and keeps both versions. After one failed look, a gateway also claims only what the leader has found.

## The model

`commitlog/intentmodel` has PUTs, parts, Complete, copies, Abort, deletes, the sweep, claims and repeats. It was written before the product, and each of its 15 planted bugs gives a shortest wrong history.
`go test ./internal/metadata/commitlog/intentmodel -more-faults 1` passes in 48 million states: every pair with one fault, and four pairs with two. It takes 8 GB and some minutes.

It found one flaw of mine. I had a rebuild publish its verdicts without logging them, since a second rebuild would reach the same ones. With two faults that is false: the bucket loses the segment in between, and a write that readers saw is gone.
Logging them is also less code, since one entry both decides and shuts out the old leader's.

Not modelled: several segments, three clients, buckets, dates and encryption. The simulation runs the real code, with a script for each rule.

## What else had to know

- A catalog is now ahead of its log for up to 100 ms. The proof of a rebuild, the count of lost records and the list of named blobs allow for resolved intents.
- Salvage takes every intent's version for a candidate, and drops the intents. One whose settling was lost would otherwise be made again, over later writes.
- A migration turns announced parts into intents. So it stays a function of the old log, and the rebuild does the looking.
- An intent is not made for over 2,000 blobs or 128 KiB, or while 900 are open. Such a write takes one more trip.

## Two races in the appender

Unit tests on a starved machine found both. The simulation could not, since no goroutine is ever late on its clock. Neither gave a wrong answer.

- A gateway could ask for its resolution before the appender's loop had heard that the intent was published. It was turned down, and took a second trip.
- The loop could end without having noticed that the judge was free, and leave a request waiting. With no other write to wake it, that one got 503 after 6 s.

A sleep of 1 ms before `land` reports makes the first certain, and leaving out the loop's case for the judge then makes the second so.

## What it gained

These are medians of three runs' medians, in ms, of the commit before against this one, in turn on a quiet machine. [The results](../docs/results.md#direct-and-witnessed-writes) have the method.

| | direct, before | after | witnessed, before | after |
| --- | --- | --- | --- | --- |
| a PUT of 12 kB | 141 | 85 | 263 | 175 |
| a PUT of 1 MB | 154 | 89 | | |
| a PUT of 10 MB | 204 | 129 | 346 | 213 |
| 10 to 64 MB by the CLI | 314 | 315 | 518 | **590** |
| htslib's parts | 699 | 690 | | |
| the hand-off | 332 | 331 | | |
| a task | 1,333 | 1,127 | | |

Uploads in parts gain nothing, since announcing had already hidden their trips. Through an agent the CLI took 339 ms against 328, which is within the runs' spread.

**Witnessed uploads by the CLI became slower.** Each part and the Complete waited for a claim, and the Complete now looks for all its parts. A part has since lost its claim, which decided nothing. On a busy machine, and with other changes in between, three runs then went from 640, 675 and 596 ms to 623, 643 and 590, and the fees fell by a seventh.
A Complete's claim could travel with its intent. But a Complete that is refused for a lost part would then put its key in doubt, if the catalog is lost before the intent is withdrawn.

## What else a write waits for

A request takes 55 ms at the median, and the slowest of n takes 30 + 50 × 0.5^(1/n): 65 for an entry's two copies, and 73 with the three reads beside them.

| change | a PUT of 1 kB, in three runs | fees an hour at the peak (arithmetic) |
| --- | --- | --- |
| none | 83, 84, 85 | |
| the leader's search for gaps reads both copies at once | 82, 81, 83 | $0.30 more |
| *taken back:* and a recent look of the guard serves for an entry | 80, 78, 78 | $0.14 less |

The second broke `TestAStoreThatHasLostItsEpochsRefusesWritesUntilItIsRestored`. I had reasoned that the search for gaps notices an emptied bucket, and had not thought of one that loses only its epochs.

These were weighed by arithmetic alone.

- **An intent of a large write could wait for company**, since its segments take longer anyway. It was built and reverted. It saves about $0.70 an hour, and slows every write to a bucket whose connections are quicker than S3's.
- **The CLI's 315 ms** are about 78 for the Create, 150 for the slowest part and 85 for the Complete. Three segments to a part would gain 19 ms for $13 an hour, and still miss the goal. One would save $13, and lose 37 ms.
  Two of equal size would gain 9 ms for nothing, but need an even number of columns.
- **Hashes** end about 13 ms after a part's last byte. They delay only its intent, which has 40 ms to spare.

## Fees

At 6 GB/s the segments cost $25.70 an hour, the log at its cap $3.80, the HEADs of Completes $2.10 and the leader's reads $0.75. That is $32.40 by arithmetic, against a goal of 32, and $1.30 more than before.
The peak's report says $43 or more, because it multiplies the log's requests by the share, although their cap is the same at any share. Only fewer segments would save much.

## What more runs of the simulation found

Its runs differ a little even with one seed, because ids are random.

- **A gateway gave up for good, for no reason** (`TestRepeatedSeeds`, seed 298). It believed that the bucket had gone back, and refused every request until restarted. An appender had read a receipt in the rebuilt catalog, and answered with that catalog's entry and the earlier catalog's opening. It now takes both from one head.
  My first guess was a replaced catalog's leader that answers a command which is sent again. By reading, that can happen too, so such an answer is now only refused. Reads still find a bucket that has really gone back.
  `TestUploadSeeds` once had a gateway that did not read (seed 494), between the two changes. Minutes of further runs did not repeat it, so that it had this cause is a guess. The failure now prints its error.
- **An intent was still open 20 s after the faults** (`TestUploadSeeds`, seeds 793 and 2785). In traced runs a dead gateway's command arrived 11 or 12 s late, and its intent then had 10 s. A rebuild would rightly have made that write, but the store should be at rest by then. Intents now go stale after 4 s.
  The traces also show that a new leader with nothing to do keeps the intents that it inherits, until its first command. [That has been mended](bugs/idle-leader-keeps-an-intent.md).
- **The planted bug "settle a part that is not in the bucket" escaped twice.** I blamed the part's missing claim, and bringing that back changed nothing. The bug needs three faults at once. `TestARebuildMeetsAPartWithoutItsBytes` scripts them, and caught it ten times of ten.
