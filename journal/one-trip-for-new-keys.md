Stands

# A new key takes one trip, and raft decides an intent

## The problem

At b4d63ebe a PUT of 12 kB took 3.0 times the bare bucket's time, and pipelines write nearly only new keys. The second trip was [the claim](bugs/one-trip-trusts-the-bucket.md):
an entry which says that the segments were stored, so that a rebuild can tell "acknowledged, and then lost by the bucket" from "never arrived".

That claim had also been hiding the log's worst bug. With one trip, 505ead59 lost a write when a dead leader's late entry cancelled an intent that its successor had resolved.
Judges' names ended that, but a version never again rested on them alone. One trip would bring that back.

## Where the claim goes

| option | what a rebuild makes of a lost segment | why not |
| --- | --- | --- |
| nowhere, as in 505ead59 | the older version comes back, after any power cut | it was a known loss |
| nowhere, and every open intent without bytes is put in doubt | doubt | each power cut under load leaves sound keys that answer 403 |
| the members' notes, for every write | doubt; the older version if the disks are lost too | an older version could come back |
| **the notes for a new key, the log for an overwrite** | doubt; a new key is absent and named if the disks are lost too | chosen |

The members sync a note for each entry anyway. The claim is noted *before* the resolution is published, and not from it. So it means exactly what a logged claim means, the rebuild needs one more line,
and no reader sees a version whose claim is on no disk. The price is a sync and a round of raft in a row, where they could have overlapped.

A note must forget claims, or it outgrows its slot of 64 KiB. I weighed dropping them by age (4 s of writes at 8,000 a second do not fit), and having each member follow the tables (a member may vote while it has none).
Instead the leader sends all its claims that are open at its head, which are 900 at most. A list of a later entry replaces the last, and one of the same entry adds to it, so calls may come in any order.

**What I could not close.** With the notes gone, the bucket is byte for byte the one that a dying gateway leaves. Only a second request could make it differ. So the catalog names each such key.
It names them after every rebuild, although two surviving notes prove that nobody was answered, because an old disk looks like a surviving one. A client's retry takes the key off the list.

## Who decides an intent

| option | cost | verdict |
| --- | --- | --- |
| as before: only the judge that staged it, told apart by its name | none | one guard, whose absence once lost a write |
| raft alone; a command that meets an intent waits in the queue for its verdict | each write behind an intent waits for that intent's trip, and a change of a bucket for all its intents. The queue needs an order among held commands | not built |
| **raft first; a command that meets an intent still cancels it, but its entry waits until raft has the intent as void** | one round of raft before an entry that cancels | chosen |

An intent can be cancelled before its own entry is applied, so the verdict cannot be written into its record. It goes into one key that is no record, and stays there until the cancelling entry's number is taken.
My first sketch only raised the head's count. That stops every judge that has already begun, but not one that begins later and makes the very same entry. The model's bug "a new leader stages a write that raft has as void" is that history.

An entry that *settles* a resolution does not wait for raft. Under load nearly every entry would. If it beats another leader's "void", nobody has acted on that, since a void takes effect only with its entry.

The new leader's separate change of the head went, because its first void does that. The names stay as a second guard. `TestRaftsVerdictsSufficeWithoutTheJudgesNames` runs the late leaders' scripts without them.

## The model and the simulation

`commitlog/intentmodel` got the verdicts, the notes, a rebuild with and without them, a lost segment on S3, the look of a Complete, a backup, and judges that make the very same entry. It catches 25 planted mistakes.
One of those is the claim that nothing is given up, so the model also shows that the one exception is real.

The simulation checks at every loss of a catalog that each version which only that has shown has its claim somewhere.

Two wrong turns:

- The scripts failed at first without names, with a key in doubt. I suspected the verdicts. But I had left the name out, so the rebuild took the entries for those of 505ead59. Giving all judges the same name is the right experiment.
- The planted bug "note only the newest claims" escaped my first script, in which both claims had the same entry, and so were joined.

## What else it costs

A direct gateway no longer has the leader look for a new key's segments. If its address led to a copy that had the log's very last entry, its first write would be acknowledged there, as parts and tiny PUTs would.
Only Amazon S3 with a pinned owner is direct, and that cannot be led to a copy.

## What it gains

These are the medians over the bare bucket's, in three runs each of the commit before and this one, in turn, on a quiet machine of 32 cores with at most 0.2 % withheld.
The command is `mayfly bench writes --ways agents --rows put,cli.32MB,task.100 --duration 2s`. A row has 12 to 200 operations, so the bucket's own median moves by a tenth between runs.

| | before | after | goal |
| --- | --- | --- | --- |
| a PUT of 1 kB, which has no segment | 1.54, 1.38, 1.44 | 1.41, 1.48, 1.30 | 1.35 |
| of 12 kB | 3.08, 2.65, 2.82 | 1.38, 1.41, 1.53 | 1.4 |
| of 1 MB | 2.30, 2.45, 2.52 | 1.31, 1.26, 1.26 | 1.15 |
| of 10 MB | 1.40, 1.26, 1.33 | 0.79, 0.76, 0.81 | 0.7 |
| 32 MB by the CLI | 1.44, 1.42, 1.50 | 1.13, 1.17, 1.20 | 0.8 |
| a task, at 100 a second | 0.82, 0.79, 0.80 | 0.64, 0.64, 0.65 | 0.6 |

A million PUTs of 12 kB cost $19 in requests, where they cost $27. Overwrites, and keys that many write at once, [take as long as before](runs/overwrites-and-hot-keys.md), although an entry that cancels an intent now waits for raft.
What is left for a small PUT is the slowest of an entry's two copies, its segment and the reads beside them. An upload by the CLI then still waited a trip for [its Create](create-without-a-trip.md).
