# At a slow bucket, two large Completes made small copies fail

**State:** fixed. No answer was wrong. **Found by:** review.

**How it showed.** Listings took 2.5 s, and two uploads of 200 parts were being completed. Four copies of 9 kB objects through the same gateway got SlowDown after 4 s.

**Cause.** Each of these [lists its segments](restore-under-running-members.md). The two Completes held all of the gateway's 128 listings, for several rounds.

**Fix.** Looks that take one round, which are those for up to 32 stripes, have 128 listings of their own (`commitlog/segments.go`).
Eight Completes of 32 parts then held those, with the same result. So looks for up to four stripes have another 128.

**Test.** `TestLargeLooksForSegmentsDoNotKeepASmallOneOut` in `internal/metadata/commitlog`, which fails without the fix, and `TestMediumLooksForSegmentsDoNotKeepASmallOneOut` without its second part. In the first case the four copies succeed in 2.9 s. The second Complete still gets SlowDown, as [the listings are too slow for it](slow-listings-fail-completes.md).

**Cost.** A gateway may have 384 such listings under way, if crowds of all three kinds come at once.
