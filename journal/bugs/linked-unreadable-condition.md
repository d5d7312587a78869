# A condition that could not be read deleted or replaced a linked object

**State:** fixed. **Found by:** a tester.

**How it showed.** On versitygw, a DELETE with `x-amz-if-match-size: 4.5`, and a PUT or DELETE with `If-Match: ""`, were carried out.

**Cause.** The headers were passed on as they came, and that server ignores what it cannot read.

**Fix.** A delete's conditions are parsed as for an own bucket, and spelt anew. An empty ETag gets 412.

**Test.** `TestAConditionThatALinkedBucketMightIgnoreIsNotPassedOn` in `internal/s3api`, which fails without the fix.

**Cost.** None expected, not measured.
