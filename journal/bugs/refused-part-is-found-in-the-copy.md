# A part that had gone to a copy of the bucket was refused, but then listed and completed

**State:** fixed. **Found by:** a tester.

**How it showed.** A gateway's new connections led to a copy. UploadPart got 503, but ListParts showed the part, Complete got 200, and no other
gateway could read the object.

**Cause.** The part had been announced, and the look for its segments went over the same connections.

**Fix.** When the segments of an unconfirmed part are found, the leader must find them too, [as for a write](new-connection-leads-to-a-copy.md).
Otherwise the listing or the Complete gets 503.

**Test.** `TestAPartThatOnlyACopyOfTheBucketHoldsIsNotDurable` in `internal/store` fails without the fix.

**Cost.** A call to the leader and a HEAD of each segment, for a part whose confirmation is late. It was not measured.
