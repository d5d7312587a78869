# If-Modified-Since gave 304 for a linked object that had been replaced within the second

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A client read a version, another was written in the same second, and the client's date got 304.

**Cause.** A linked bucket does not say whether a second saw two versions.

**Fix.** In a linked bucket an object counts as modified since its own second, for reads and for a copy's source. Conditions by date are judged by the gateway also when a read is passed on. They had been left to the bucket for [young objects](linked-versions-of-one-second.md), and a tester found that some buckets ignore them.

**Test.** `TestADateIdentifiesNoLinkedVersionOfItsOwnSecond` in `internal/s3api`, which fails without the fix.

**Cost.** A client that quotes an object's own date gets the body again, and never 304. `If-None-Match` is not affected.
