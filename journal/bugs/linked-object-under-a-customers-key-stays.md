# A linked object under a customer's key could be neither deleted nor replaced

**State:** fixed. **Found by:** a tester, with a proxy that answers as S3 is documented to. Nothing was run on AWS.

**How it showed.** A direct writer had stored an object with SSE-C. A DELETE or PUT of its key through Mayfly got 400, though S3 takes both without the customer's key.

**Cause.** Each change is sent with the key's present ETag, which came from a HEAD. S3 refuses that HEAD, and the refusal was passed on as the change's own.

**Fix.** After a 400, the ETag comes from a listing of that key (`headByListing`). A 403 is still passed on, since a link that may not read an object lacks the rights that the guide asks for.

**Cost.** Such a change takes two more requests.

**Test.** `TestALinkedObjectUnderACustomersKeyCanBeReplacedAndDeleted` in `internal/s3api`.

A tester of the fixes found that a delete which names a size or a date beside the ETag still got 503, since that check sent a HEAD of its own. It now falls back on the listing too, and `TestALinkedObjectUnderACustomersKeyCanBeReplacedAndDeleted` has the case.
