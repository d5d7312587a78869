# If all members restart just after they have returned from a copy of the bucket, the rebuild waits for the operator

**State:** open. No acknowledged write is lost, and no answer is wrong. **Found by:** a tester, attacking [the fix for a gap in the log](acknowledged-beyond-a-gap.md).

**How it showed.** A proxy led the members to a copy of the bucket, and back. All nodes were restarted within the next few seconds. The rebuild said that an entry was missing, and gateways answered 503.

**Cause.** The entries of that time are in the copy only, and later ones show that they were applied. The leading gateway repairs that gap with a checkpoint in about 10 s, but only while the catalog lives.

**Writes can be acknowledged beyond that gap**, which a later tester showed at d7ef99ed. A proxy sent the leader's two PUTs of one entry to the copy, and a gateway's GET of it too. That entry's write got 503, since no follower found it.
But only the gateway searches for gaps, and it had found the entry, so the next two writes got 200. All nodes were then killed, and the rebuild waited. After a salvage both keys were in doubt, and were not lost in silence.
With the two nodes' requests dealt at random between the bucket and the copy, that happened in one run of four. It did not when both were led there wholly, and back.

**What was weighed.** Nothing was built.

- The rebuild could go on without those entries, since their writes got 503. But the bucket holds just what it would if acknowledged entries were lost. And readers may have seen those writes.
- The appender could look for each entry's predecessor, and so write nothing beyond a gap. Then no trace would be left, and the rebuild would silently undo what readers have seen. That turns a wait into a wrong answer.
- The members could keep their last entries on disk, and give the rebuild those that the hashes of later ones vouch for. That is the one fix left to try. It writes each entry once more, and helps only if a disk survives.
  It must not fill the like gap of a bucket that was put back under running nodes, whose later bytes are gone.
- A sooner repair only shortens the time in which a restart does this.

**What a user can do.** Copy the entries that the rebuild names from `log/` of the copy into the bucket. It then goes on by itself. If the copy is gone, run `mayfly salvage`.

**Test.** `TestARebuildJustAfterTheReturnFromACopyNeedsNoOperator` in `internal/metadata/commitlog`, which is expected to fail. It also shows that way out.

**Cost.** None.
