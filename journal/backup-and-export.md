Stands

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
Two changes followed. A view no longer looks its checkpoint up three times, which took its opening from 0.51 s to between 0.40 and 0.46. And cells go to the file in one `pwritev`, without a copy; that was not measured by itself.
Then 20 objects of 100 MB, which favour the export less than 30, were timed four times on each of these. Slow motion makes two cores stand for more, and also flatters the folder.

| two cores, shared with the stand-in, at a load of about 95 | 64 readers that discard | export | its share of their rate |
| --- | --- | --- | --- |
| in real time | 0.97 to 1.07 s | 1.95 to 2.47 s | 40 to 50 % |
| 4 times slower, as 8 cores | 0.92 to 0.93 s | 0.89 to 0.97 s | 96 to 104 % |
| 8 times slower, as 16 cores | 0.92 to 0.94 s | 0.83 to 0.92 s | 101 to 113 % |

So the guess that the opening was what held it under 80 % was mostly wrong: it was short of cores. In real time it takes 1.1 to 1.5 core-seconds for each GB. When that was split, two thirds were the kernel's.
For slow motion, build with `make build SLOW=4 BIN=DIR`, and give `go test` that `MAYFLY_TEST_BIN` and `-overlay DIR/overlay/overlay.json`.

**On 32 cores, in real time,** at 38f739c0. About 13 were busy with generating catalogs for another benchmark. Each line of five runs had a new cluster.

| objects | 64 readers that discard, s | export, s | its share of their rate |
| --- | --- | --- | --- |
| 30 of 100 MB | 1.38 to 1.42 | 1.73, 1.43, 1.41, 1.34, 1.49 | 82 %, and then 94 to 103 % |
| the same again | 1.36 to 1.40 | 1.88, 1.34, 1.39, 1.40, 1.38 | **74 %**, and then 99 to 102 % |
| 20,000 of 20 kB | 17.9 | 10.4, 10.6 | 170 % |

Each first run took 22 to 27 core-seconds, and the others 6 to 8, although every run is a new process. The guess is that the virtual machine pays for memory that it touches for the first time, here the folder's 3 GB.
The export was not changed.

The 100 million were a checkpoint made directly, of 4-byte objects.

Eight backups beside 100 writers of small objects took 5.5 to 12.4 s each, while the store grew to 55,000 objects and replaced its checkpoint six times. One of the idle store sent no segment, and 3.5 MB for the log since the checkpoint.

## What was wrong

- **A view could not be opened beside a busy log.** It found the end, then saw later entries applied, and reported the next one lost. It now reads that entry again (`TestAViewOpensAlthoughTheLogGoesOnWhileItChecksTheEnd`).
- **A view settled only as many intents as fit one entry.** It now calls `SettleIntents`. That was found by reading, and has no test of its own.
- **A bucket that had gone back was first told by the checkpoint's number.** But each refused run raised that by one, so a nightly job would have replaced the good backup in the end. The run's record now carries the furthest entry.

- **A restore after a killed run raised `sweep-stopped`.** That run's segments were orphans, and too many to believe. Members now leave a note that lifts the brake for the first sweep (`gc/leftovers.go`).
  It counts only for a catalog that opened exactly at that backup, so a salvaged one keeps its brake. Deleting them while opening was rejected, since a paused member could later delete new segments.
  Telling them by their dates was too, since a copy of the backup loses those. A store that takes a write and is restarted within its first five minutes still raised the alert, [until later](bugs/leftovers-stop-the-sweep-after-a-restart.md).
- **One read of the log that took 5 s ended an export**, and made a backup replay the log from its start. An independent recording found it. A view now goes on from where it was, for up to a minute without progress.
- **An export to a bucket left out keys beside 500s.** Retries report an earlier try of unknown fate in place of the last answer, which is right for a write, but hid the 404 of the HEAD that looks for an earlier copy.
  The test under faults passed by luck the first time, and failed the next two. `RetryLong` now returns the last answer.
- **An empty object `a` made every key under `a/` fail**, since it was placed first. The scan now looks ahead, and leaves out the one key.
- **An empty destination**, as from an unset variable, listed the objects and ended with 0. A prefix that matched nothing said nothing. Both were among 35 commands that a new operator might type.
- **Rule 3 assumed that a blob which leaves the backups never returns.** [It can](bugs/paused-backup-deletes-a-kept-version.md).

## What is left

- None of this has run against S3, so neither has a copy between regions, accounts or KMS keys. The check for file systems that ignore case has never met one.
- A copy on the server did not verify a segment's cells. [It now does](bugs/backup-copies-spoilt-bytes.md).
- A backup compares 4 million blobs at a time, and scans its catalog once for each such piece, as `fsck` does. For 12 million objects, with buckets in memory and copies that did nothing, that took 98 s on two cores, and 1.0 GB of live heap. It is slow at billions of parts.
