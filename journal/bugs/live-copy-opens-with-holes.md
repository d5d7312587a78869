# A copy of a running store opened with objects that had no bytes, and `status` found no problem

**State:** fixed, in that it is reported. [`mayfly backup`](../backup-and-export.md) makes a copy that is safe. **Found by:** a trial as a new operator.

**How it showed.** A bucket was copied in the order of its keys beside three writers. The copy opened, and listed 8 of 1,041 objects whose GET failed.

**Cause.** Segments sort before the log. So the copy has the entries of the writes that were made during it, and not their segments. Nothing but `fsck` compared the two.

**Fix.** Ten seconds or so after each rebuild, the collector asks the bucket for the segments of the newest objects, about 10,000 at most, and raises `bytes-missing` until those keys are mended (`gc/holes.go`).
The whole audit of `fsck` was not chosen: it lists every segment, and holds 200 bytes for each blob. The objects that such a copy lacks are always the newest. An older object's loss in a large store still needs `fsck`.

**Test.** `TestObjectsWithoutBytesAreReportedAfterARebuildUntilTheyAreMended` in `internal/metadata/gc`.

**Cost.** For each rebuild, and each new collector after it, one scan of the catalog and about 10,000 HEADs at most ($0.004). The scan was not timed.
