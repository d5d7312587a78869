# If a linked server's files are dated by a clock that is behind its own, memory can keep a replaced version

**State:** open. **Found by:** a tester, by reading.

**How it showed.** Only in the test below. A file that has just been written seems settled, and other bytes with the same ETag, size and date get the same id. Reads could then be stale or mixed.

**Cause.** [An object counts as young](bug-linked-versions-of-one-second.md) by comparing its date with that of the answer. That fails if the first clock, an NFS server's for example, is behind the second by a second or more.

**Fix.** None was built. One answer cannot tell such a file from an older one. A gateway could count every version as young until it has itself known it for two seconds. But then no first read would
fill memory, or could be spread over gateways, on any server, S3 included.

**What a user can do.** Keep the two clocks in step. S3 is not affected.

**Test.** `TestAFileThatIsDatedByASlowClockIsNotTakenForSettled` in `internal/s3api` is expected to fail.

**Cost.** None.
