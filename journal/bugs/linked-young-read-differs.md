# A read of a linked object under two seconds old got other answers than a later one

**State:** fixed. **Found by:** review.

**How it showed.** Reads of young and of older objects were compared, on versitygw and the lab's server. For a young one, `If-Match` with a list of
ETags got 412 though one matched. A range beyond the end with a matching `If-Range` got 200 in place of 416. A 416 lacked `Content-Range`, a 304
lacked `ETag` or `Cache-Control`, and the lab's server ignored `response-content-type`.

**Cause.** [Such a read is passed on](linked-versions-of-one-second.md), and the bucket judged all but the conditions by date.

**Fix.** The gateway judges every condition and the range, by the code that it uses for other reads, and sets the overrides.

**Test.** `TestAYoungLinkedObjectIsJudgedAsASettledOneIs` in `internal/s3api`, which fails without the fix.

**Cost.** A passed-on read that ends in 304, 412 or 416 begins a GET that it does not finish. Not measured.
