# A crowd that listed one prefix held up every other listing of its bucket

**State:** fixed, but for the cost below. **Found by:** a tester, before any release had it.

**How it showed.** Beside 150 clients that listed a prefix of 1,000 folders, a listing of three keys waited for 14 s.

**Cause.** A gateway makes [six listings at a time](listings-exhaust-memory.md), and those of one bucket went in order of arrival.

**Fix.** Within a bucket, prefixes take turns in rotation (`s3api/listingturn.go`). Buckets still do so among themselves.

**Test.** `TestAListingDoesNotWaitBehindACrowdThatListsAnotherPrefix` in `internal/s3api`, which fails without the fix.

**Cost.** None expected, not measured. [The bound's own cost](listing-waits-behind-its-own-prefix.md) remains: a listing still waits behind a crowd on its own prefix, on one of the same class (one in 64), or on very many prefixes.
It gets SlowDown after 20 s, as a fifth of a crowd of 400 did for the tester.
