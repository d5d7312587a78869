Stands, as amended by [members-note](members-note.md)

# When the bucket loses part of the history

## The problem

A rebuild took the first missing entry for the end of the log, and a missing manifest for a store without a checkpoint. A review deleted one
entry at e720583 and wiped the catalog. A deleted key came back, 52 acknowledged writes were gone, and the sweep then deleted their bytes.
Without one part of a checkpoint, the rebuild never ended.

## Telling a loss from the end of the log

"Refuse at any gap" is wrong. An appender has up to twelve entries on their way, and may die when only the later ones have landed.
A gap is a loss only if the missing entry was applied. And a lost *last* entry leaves no gap at all, so it takes a second object to know of it.

| option | knows of a lost last entry | cost | verdict |
| --- | --- | --- | --- |
| ask later entries what their senders had seen applied | no | none | Kept: it is all that a bucket from e720583 offers. |
| store every entry twice, and wait for both | always, and the loss costs nothing | twice the log's requests, and every commit waits for the slower of two | Not built. |
| write a mark before answering | always | a second trip to the bucket in every commit | Not built. |
| **write a mark just after applying, at most four a second** | but for the window below | no wait | Chosen. |

In 10 s of small PUTs, one client made 152 entries and 42 marks, and sixteen made 441 entries and 42 marks (counted in the bucket of a lab
cluster, one run). Four requests a second are $1.73 a day at list prices. `markEvery` trades that against the window, and was not tuned.

The appender has since moved into [the catalog's leader](appender.md), and dies with the catalog. So the gateway that sent a commit now writes a
spare mark if the catalog does not answer 400 ms later.

**What cannot be known.** (Now that [each entry has a copy](bugs/last-entry-lost-without-a-mark.md), this takes the loss of both.) An entry has no mark for up to 250 ms, plus the time of one or two PUTs. Suppose that in this window the process that
owes the mark is killed, that the whole catalog is lost before the next leader's check writes the mark, and that the bucket then loses that very entry. The rebuild
takes it for a write that never landed, and serves without it. Two of the three faults are not enough, and a gateway that stops on SIGTERM
writes its last mark first. If the bucket loses the tail of the log *and* its marks, as when it is put back from a backup, nothing in it can tell either.

A mark also holds the log's hash. That catches a paused appender which wakes and wins a lost entry's number, making all later entries void.

## Checkpoints

| option | verdict |
| --- | --- |
| keep the previous checkpoint, and the log since | No new objects. But a checkpoint that repairs a hole has no usable predecessor, and a fallback replays twice as much. |
| one more part, of parity | The least storage, but a rebuild would have to read every part twice to replace one. |
| **every part and the manifest twice** | Chosen. Ten million objects then take 3.2 GB in place of 1.6 (calculated). The time to write it was not measured again. |

## Finding a loss while there is a catalog

Every 10 s (`checkEvery`) the leading gateway lists the marks, the checkpoint and the log, and compares them with the catalog's head. If
anything is missing it commits a command that does nothing, so as to get a new number, and writes a checkpoint. That one cure serves every
loss, and also gives an old store's checkpoint its copies. The period grows by 10 s for every 500,000 objects, because the log may be
hundreds of pages long by then. Both numbers are guesses that keep the listings well under a few a second.

Listings cannot see damaged bytes, or a catalog that has drifted from its log. `mayfly fsck` can: it runs the real rebuild into memory, and
compares every record. Its memory was not measured on a large store, and `--skip-rebuild` leaves that step out.

## Going on with a loss

A flag on the members would stay in their configuration, and accept the next loss too. So `mayfly salvage --accept-loss` is a command. It
writes what is left as an ordinary checkpoint, and the rebuild needs no special mode.

Replaying across a hole was harder than expected. The first version found buckets by name, counted copies again, and otherwise judged
every command as usual. That destroyed objects whose entries had all survived, and [has been replaced](salvage.md).

## The sweep's brake

The sweep stops if more than 10 % of the segments that it lists look unreferenced (`--sweep-limit`), and they belong to at least 200 blobs.
Neither number was measured. At Larkspur's size a crashed gateway leaves far less than 1 %. The floor is there because one crash on a nearly
empty store exceeds any share. So the brake does not protect a loss of fewer than 200 blobs, or of under a tenth of a store. A false alarm costs only storage.

## What failed

- The planted bug "replay without looking at the checkpoint again" was no longer caught, because the new check refuses that rebuild too. It now leaves out both.
- A new test found that a lost entry went unnoticed without marks. On the fake clock, two reads of the catalog in one instant left the older position in
  the next command, so no later entry was a witness. The catalog was changed, not the test.
