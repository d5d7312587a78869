# With the bucket cut off, a copy that moves bytes got its 503 after 18 s

**State:** fixed. **Found by:** a tester, in the check against the promises.

**How it showed.** The promise for a write is 10 s, and ced245f took 8.

**Cause.** Such a copy now [reads its source from the bucket](hostile-instance-changes-the-bucket.md), and waited there as long as a read does.

**Fix.** It waits 7.5 s for its first bytes.

**Test.** `TestACopyDoesNotOutwaitASilentBucket` in `internal/s3api` fails without the fix.

**Cost.** Beside a very slow bucket, copies are refused sooner.
