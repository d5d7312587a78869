# Many listings at once take a gateway or a member past any memory limit

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** 200 listings at once, of 1,000 objects of 240 parts, took a gateway to 4.7 GB. Objects with long lists of grants did the same to a member.

**Cause.** A page kept every record whole and decoded, with its parts, blobs and grants. Nothing bounded the pages under way.

**Fix.** A page for S3 keeps only what the answer shows (`Query.Summary`). A gateway makes six listings at a time, from the first scan until the answer is ready to be sent. Buckets take
those turns in rotation, so one user's crowd does not hold up another's listing. One that has waited 20 s gets SlowDown.

**Test.** `TestOnlyAFewListingsAreMadeAtOnce` in `internal/s3api`, which fails without the fix, and `TestASummaryKeepsOnlyWhatAListingShows` in `internal/store`.

**Cost.** Listings beyond six wait. Not measured.
