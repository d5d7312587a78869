# A listing waited behind a crowd that listed the same prefix

**State:** fixed. **Found by:** a tester.

**How it showed.** Of 400 clients that listed one prefix at once, a fifth got SlowDown after 20 s.

**Cause.** A gateway makes [six listings at a time](listings-exhaust-memory.md), to bound its memory, and each made a scan of its own.

**Fix.** Like listings of keys that wait together share one scan (`s3api/sharedscan.go`). A listing takes only a scan that began after it had arrived,
so it is never stale. Listings of one prefix that differ, as in their markers, still wait in order.

**Test.** `TestAListingDoesNotWaitBehindACrowdThatListsTheSamePrefix` in `internal/s3api`, which fails without the fix, and
`TestAListingSharesOnlyALikeScanThatBeganAfterItArrivedAndSucceeded`.

**Cost.** A gateway keeps its last six pages in memory.
