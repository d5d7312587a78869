# If a linked server's files were dated by a clock that was behind its own, memory could keep a replaced version

**State:** fixed. **Found by:** a tester, by reading.

**How it showed.** Only in the test below. A file that had just been written seemed settled, and other bytes with the same ETag, size and date got the
same id. Reads could then be stale or mixed.

**Cause.** [An object counts as young](linked-versions-of-one-second.md) by comparing its date with that of the answer. That fails if the first
clock, an NFS server's for example, is behind the second by a second or more.

**Fix.** On a server that may keep files, a gateway takes no range of a file until it has itself known that file's date for 1.2 s. Until then
a GET is passed on, and a copy or `warm` waits. Files that are dated over 15 minutes back are spared that, so the two clocks must agree as well as S3
demands of a client's. [The wait before a date is told](linked-unmodified-since.md) still goes by the file's date.

At first only a server that named itself versitygw was doubted, and review showed that a proxy which renames it brought the bug back. Now every server may keep files, unless it names itself AmazonS3 or Mayfly.

**Test.** `TestAFileThatIsDatedByASlowClockIsNotTakenForSettled` in `internal/linked`, which fails without the fix.

**Cost.** On such a server, a gateway's first GET of a file that is under 15 minutes old does not fill memory, and its first copy waits for 1.2 s. Not
measured.
