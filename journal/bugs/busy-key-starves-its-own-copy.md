# A copy onto itself that names a checksum can get 503 beside other writes

**State:** fixed for copies that share bytes. Partly fixed for one onto itself that must compute a checksum or encrypt. **Found by:** a tester of [an earlier fix](copy-of-a-busy-source-is-refused.md), who did not write it.

**How it shows.** Its key is replaced during each of its few tries. Nothing is lost, and SDKs repeat it.

**Cause.** It must look at the version that it replaces, and must undo no later one. So [the way out for other copies](copy-loses-every-race.md) is closed to it, as it is to a copy of an upload in parts.

**Fix.** After one loss, a copy without conditions lets the log take any version that has the same ACL and kind of checksum (`object.Like`). That needs no level: it is spelt as an ETag, which an earlier leader finds unequal, and the copy then goes on as before.

A copy that moves its bytes, and has lost three times, counts as made just before the first write that changed the key's ETag, and stores nothing (`countsAsOverwritten`).
A tester had proposed the write that replaced its very source. That needs a record of which write it was, since it may be another copy onto itself, which keeps the old metadata and would show the loss.
A write that changes the ETag keeps nothing, and the present version proves that there was one.

**What is left.** The copy goes the old way wherever its place in the order could show:

| case | why |
| --- | --- |
| Each write keeps the bytes | It may have kept the old metadata too. To commit over any version with the same ETag and attributes needs a new condition in an intent, which a leader of 505ead59 would judge otherwise. Not built. |
| The object was uploaded in parts | The copy changes its ETag, on which the next write may have had a condition. |
| The key was ever deleted | A delete or an expiry may have gone by the date that the copy would have changed. |
| It has conditions, or is a guest's | They would have to be judged on a version that nobody saw. |

Only holding the other writers back would end all of these, and the log has no such lock.

**Tests.** `TestACopyOntoItselfOutlastsOtherWritesOfItsKey` in `internal/s3api` fails without the fix, and `TestAGuestsCopyTakesNoLaterSourceThatItMayNotRead` holds the other side. `TestACopyOntoItselfCountsAsMadeBeforeWritesOfOtherBytes` and `TestACopyOntoItselfIsNotTakenForMadeIfThatCouldShow` are the same pair for a copy that moves bytes. `TestACopyOntoItselfWithANewChecksumOutlastsOtherWritesOfItsKey` is expected to fail.

With the real programs and three writers, 15 of 15 such copies got 503 before, and none after.

**Cost.** A copy that counts as overwritten is told its source's date.
