# A mount published a file that nobody had closed

**State:** fixed. **Found by:** a tester.

**How it showed.** A program read a file through a descriptor that could write, closed it, and opened it again with `O_TRUNC`. The store then had 0 bytes, or the first few, and kept them when the mount was killed.

**Cause.** The kernel sends a descriptor's RELEASE only when its read-ahead and its mappings are gone. The mount published at each writer's RELEASE, for the sake of bytes that are written through a mapping after the close. All descriptors share one draft, so it published another's.

**Fix.** A file counts its writers, and only the last one's RELEASE publishes (`writers.go`). While another is open, its close is still to come. The truncation of an open that never returned is not published at all. If that last publishing fails, no call is left to say so, and the file's next open or rename fails once with EIO.

**Cost.** Bytes of a mapping wait for the close of any other descriptor that could write.

**Tests.** `lateRelease` and `lostMapping` in `test/mount`. The first holds the RELEASE back by a mapping, so it needs no race.
