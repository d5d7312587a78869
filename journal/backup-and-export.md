# A backup of a busy store, and a way out

**The problem.** A trial as a new operator found neither. A copy of the bucket beside three writers [opened with holes](bugs/live-copy-opens-with-holes.md).
Getting files out took three nodes, started by hand, and wrote to the bucket.

## What a backup is

The options were weighed on paper, and only the last was built.

| option | why not |
| --- | --- |
| Copy the log's objects, after the segments | Each entry that arrives is a state that can open, and those between two backups name bytes that were never copied. The copy also has the original's id. |
| Scan a snapshot of the live catalog into new tables | It is one moment, but sends the whole catalog each time, tiny objects' bytes included, and loads a member. |
| **The store's own checkpoint, and one more table with the log since** | One manifest commits it, and tables that the target has are only named. |

The last table comes from `commitlog.View`, which settles open intents as a rebuild does. So a backup may hold a write that failed afterwards, as a rebuild may.
It has no epoch record, so it gets a new id with no new code. Its tables go under `salvage-parts/`, since under `checkpoint-parts/` an unfinished run makes the last backup look incomplete.

A run remembers nothing: it lists the target, copies what is lacking, and lists again. So resuming, an increment and mending a damaged target are one path.

**The hold** is an object in the store's bucket. A lease in etcd would need no right to write, but a rebuild of the catalog would drop it. It spares all that is released after it, although most of that
was also written after it. Sparing less would need the backup's set of blobs at the collector. The hold does not cover tables, or sweeps of failed writes. A run that loses one of those takes a later moment, and keeps what it has copied.

**Runs and members at one target** are kept apart by the four rules in `internal/backup/target.go`. The tests pause a run before each of its requests, and meanwhile open the target, or make a whole later backup.
Five faults were planted by hand, and each failed a test: no `StopBackups`, no look for a later run, no look for an epoch, tables under `checkpoint-parts/`, and members that ignore `backups/`.

## Export

It reads a view a page at a time, and follows the store to a later checkpoint if its tables go. It resumes from the target alone, since a file of progress would be wrong once the store or the folder changed:
a file's date has a hash of the ETag as its fraction of a second, and an object has one more item of metadata. Size and date alone, as sync tools use them, miss an overwrite within a second.
An object that was half written starts again.

These are from four cores at the lowest priority, shared with the stand-in, on a machine with a load of about 50. The folder was in memory.
`TMPDIR=/dev/shm go test ./test -run - -bench Export -benchtime 3x` gives the first three rows.

| objects | 64 readers that discard | export | |
| --- | --- | --- | --- |
| 20,000 of 20 kB | 17.8 s | 10.9 s | before the change below |
| 30 of 100 MB | 1.37 to 1.38 s | 2.45 to 2.52 s | |
| the same, with the opening checks side by side, and 64 entries in the first fetch | 1.38 to 1.40 s | 1.95 to 2.06 s | the two changes were not measured apart |
| 100,000 inline ones, out of 100 million | | 4.8 s | 135 MiB of memory |
| a listing of those 100 million | | 255 s | 786 MiB, beside other work |

Opening the store takes 0.5 s of the 2.0. So an export of 3 GB has 67 to 72 % of the readers' rate, and about 90 % after its start. It should pass 80 % at about 8 GB, which was not run.
The 100 million were a checkpoint made directly, of 4-byte objects.

Eight backups beside 100 writers of small objects took 5.5 to 12.4 s each, while the store grew to 55,000 objects and replaced its checkpoint six times. One of the idle store sent no segment, and 3.5 MB for the log since the checkpoint.

## What was wrong

- **A view could not be opened beside a busy log.** It found the end, then saw later entries applied, and reported the next one lost. It now reads that entry again (`TestAViewOpensAlthoughTheLogGoesOnWhileItChecksTheEnd`).
- **A view settled only as many intents as fit one entry.** It now calls `SettleIntents`. That was found by reading, and has no test of its own.
- **A bucket that had gone back was first told by the checkpoint's number.** But each refused run raised that by one, so a nightly job would have replaced the good backup in the end. The run's record now carries the furthest entry.

## What is left

- None of this has run against S3, so neither has a copy between regions, accounts or KMS keys. The check for file systems that ignore case has never met one.
- A copy on the server does not verify a segment's cells, so a spoilt one is backed up as it is. An export of the backup finds it.
- A backup compares 4 million blobs at a time, and scans its catalog once for each such piece, as `fsck` does. That is slow at billions of parts, and was not measured.
- Rule 3 assumes that a blob which leaves the backups never returns. One can, if a run settles its intent, the store cancels that, a second run passes, and the writer then commits it after all.
  Harm also needs the second run's delete to be held up until a third has listed the target. The next backup mends it.
