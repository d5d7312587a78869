# The access log could name another source than the one that was copied

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A presigned copy named one source in its URL and another in its header. The first was copied, and the second was logged.

**Cause.** The source is noted before the signature is checked, and the URL's parameter then replaced the header.

**Fix.** `hoist` refuses a request whose URL and header differ.

**Test.** `TestAURLAndAHeaderCannotNameDifferentSources` in `internal/s3api` fails without the fix.

**Cost.** None expected, and none was measured.
