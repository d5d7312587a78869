# `mayfly warm` never ended after an empty page of a linked bucket's listing

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** S3 sends such pages among delete markers. The first page was asked for again and again.

**Cause.** The continuation token was dropped, and the caller goes on after the last key. A page whose keys had all been deleted did the same.

**Fix.** The listing goes on until it has an object or has ended.

**Test.** `TestWarmingGoesOnAfterAPageThatYieldsNothing` in `internal/s3api`, which fails without the fix.

**Cost.** None expected, not measured.
