# On versitygw, a malformed document of tags removed a linked object's tags

**State:** fixed. **Found by:** a tester.

**How it showed.** A PutObjectTagging without a `TagSet` got 200, and the object lost its tags. An own bucket answers 400.

**Cause.** The document was passed on unread, and that server takes it for an empty set.

**Fix.** The gateway parses it as for an own bucket. The bucket still judges the tags themselves.

**Test.** `TestMalformedTagsAreNotPassedOn` in `internal/s3api`, which fails without the fix.

**Cost.** None expected, not measured.
