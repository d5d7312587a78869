# On versitygw, a slow Complete whose gateway had died revived a key that was deleted since

**State:** fixed. **Found by:** review.

**How it showed.** The gateway was killed while the server joined the parts, which for a large object takes minutes. After 45 s the lock lapsed, and a DELETE of the key was acknowledged.
The join ended, found the key absent as its condition demanded, and the key was there.

**Cause.** [The lock](linked-late-write.md) assumed that a bucket does not apply a request long after it has had all of it. A Complete is the exception in plain use.

**Fix.** Before a Complete is sent, the catalog notes the id that versitygw gives the upload during the join. The note goes when the outcome is known, and outlives a rebuild. Any other change of the key that finds
it aborts the upload under that id, if it is still there, and the join then fails (`linked/join.go`). A repeat of the same Complete leaves it alone, and [gets SlowDown until the object is there](linked-complete-that-made-nothing.md).
That id is a detail of versitygw 1.8.0, which the test pins. The Completes that no abort can stop are part of [an open bug](linked-write-held-for-minutes.md).

**Test.** `TestLinkedBucketsOnAThirdPartyServer` in `test` ("a dead gateway's Complete undoes no later delete"), which fails without the fix.

**Cost.** On [a server that may keep files](linked-slow-file-clock.md), a read of the catalog for each change of a key, and two entries of the log for each Complete, which a full catalog refuses. With the `aws` profile on a busy machine, in two turns of 15, the median PUT of 1 kB went from 150 and 148 ms to 165 and 161, and a Complete from 238 and 225 to 365 and 388.
The upload of a failed Complete is lost if another change of its key overtakes the join. The note is a record of a kind that format 3 has already.
