# If all members restart just after they have returned from a copy of the bucket, the rebuild waits for the operator

**State:** open. No acknowledged write is lost, and no answer is wrong. **Found by:** a tester, attacking [the fix for a gap in the log](acknowledged-beyond-a-gap.md).

**How it showed.** A proxy led the members to a copy of the bucket, and back. All nodes were restarted within the next few seconds. The rebuild said that an entry was missing, and gateways answered 503.

**Cause.** The entries of that time are in the copy only, and later ones show that they were applied. The leading gateway repairs that gap with a checkpoint in about 10 s, but only while the catalog lives.

No write is acknowledged beyond that gap, since [the members search for gaps too](only-the-gateway-searched-for-gaps.md).

**What was weighed.** Nothing was built.

- The rebuild could go on without those entries, since their writes got 503. But the bucket holds just what it would if acknowledged entries were lost. And readers may have seen those writes.
- The appender could look for each entry's predecessor, and so write nothing beyond a gap. Then no trace would be left, and the rebuild would silently undo what readers have seen. That turns a wait into a wrong answer.
- The members could keep their last entries on disk, and give the rebuild those that the hashes of later ones vouch for. That is the one fix left to try. It writes each entry once more, and helps only if a disk survives.
  It must not fill the like gap of a bucket that was put back under running nodes, whose later bytes are gone.
- A sooner repair only shortens the time in which a restart does this.

**What a user can do.** Copy the entries that the rebuild names from `log/` of the copy into the bucket. It then goes on by itself. If the copy is gone, run `mayfly salvage`.

**Test.** `TestARebuildJustAfterTheReturnFromACopyNeedsNoOperator` in `internal/metadata/commitlog`, which is expected to fail. It also shows that way out.

**Cost.** None.
