# A copy onto itself that names a checksum can get 503 beside other writes

**State:** fixed for copies that share bytes. Open for one onto itself that must compute a checksum or encrypt. **Found by:** a tester of [an earlier fix](copy-of-a-busy-source-is-refused.md), who did not write it.

**How it shows.** Its key is replaced during each of its few tries. Nothing is lost, and SDKs repeat it.

**Cause.** It must look at the version that it replaces, and must undo no later one. So [the way out for other copies](copy-loses-every-race.md) is closed to it, as it is to a copy of an upload in parts.

**Fix.** After one loss, a copy without conditions lets the log take any version that has the same ACL and kind of checksum (`object.Like`). That needs no level: it is spelt as an ETag, which an earlier leader finds unequal, and the copy then goes on as before.

**What is left.** A copy onto itself that moves its bytes needs its key to stay for that long. A tester proposes to count it as made just before a plain write that replaced its very source, and to store nothing. That needs a record of which write that was, and is not built. A copy with conditions also goes the old way.
Two ways to do without that record were weighed, and are wrong. The key's present version does not show whether others lay between, of which a reader would have seen the copy's metadata.
Nor does the log, whose entries hold records and not commands: another copy onto itself looks like a plain PUT there, though it keeps the old metadata, and so would lose an acknowledged change.

A third way was built, and undone. After three losses the copy counted as made just before the first write that changed the ETag, if the key had never been deleted and had no parts. With the real programs and three writers, 15 of 15 copies then passed, where none had.
But a tester of the fix, who did not write it, had that first write be an upload in parts onto itself, and hid it behind another copy. That upload must get 412 after any change of its key, so no order fits, and acknowledged metadata was lost in 5 of 10 runs.
The present version cannot show that there was no such upload. That too needs a record, and a 503 is the lesser bug.

**Tests.** `TestACopyOntoItselfOutlastsOtherWritesOfItsKey` in `internal/s3api` fails without the fix, and `TestAGuestsCopyTakesNoLaterSourceThatItMayNotRead` holds the other side. `TestACopyOntoItselfWithANewChecksumOutlastsOtherWritesOfItsKey` is expected to fail.

**Cost.** None.
