# Readers of a bucket with many lifecycle rules took a gateway past its memory limit

**State:** fixed. **Found by:** a tester.

**How it showed.** With 1,000 rules, 2,500 stalled GETs took 3.4 GB under a limit of 2 GB. With 60 such buckets, 64 ListBuckets at once by another user took 1.3 GB, and all got 503.

**Cause.** Each lookup decoded the rules anew, and its reader kept them. So did the front end's cache of buckets. ListBuckets decoded everybody's.

**Fix.** Lookups share the last four large records (`catalog/read.go`), and the front end caches no bucket with more than 20 rules. ListBuckets decodes no settings, and a gateway does four at a time.
The tester's cases now peak at 476 and 315 MB, and every request succeeds.
The tester then let readers take turns among 40 such buckets, and each had a copy again. So a read now keeps only the one rule that expires its object, and any other request reads many rules only when it needs them.

**Test.** `TestRequestsDoNotEachHoldABucketsRules` in `internal/store` and `TestStalledRequestsHoldNoneOfTheirBucketsManyRules` in `internal/s3api`, which fail without the fix.

**Cost.** One more lookup for each request to a bucket with over 20 rules, and two for a PUT. A ListBuckets that has waited 8 s for its turn gets 503.
