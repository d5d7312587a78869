# A backup can copy rotten bytes, if its server repeats a checksum that it has stored

**State:** open. **Found by:** a tester, by reading the code.

**How it shows.** This needs a server other than S3 that copies between buckets without hashing the bytes, and rot in the store's own bucket. The backup finishes, and only a later run's share finds the damage.

**Cause.** `copySegment` takes the checksum in the copy's answer for proof.

**A way to a fix.** Read each new copy back on a server other than S3. That doubles what a first backup reads there. It has not been tried.

**Expected to fail:** `TestABackupSeesRotBehindAChecksumThatItsServerOnlyRepeats`.
