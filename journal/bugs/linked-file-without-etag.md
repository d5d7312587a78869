# A file that versitygw gives no ETag could not be read through a link

**State:** fixed. **Found by:** a tester.

**How it showed.** A file that had been put into the server's folder by other means gave 503 for ever.

**Cause.** Memory needs an ETag to tell versions apart.

**Fix.** Such a read is passed on as one request, and nothing of it is kept.

**Test.** `TestAnObjectWithoutAnETagIsPassedOn` in `internal/s3api`, which fails without the fix.

**Cost.** None expected, not measured.
