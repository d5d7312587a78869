# The users and links files dropped a limit that was null or given twice

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** The users file accepted `null` for `buckets` and `read_only`. The links file accepted a field given twice, and text after the list.

**Cause.** The decoders took null for absent, and the links file had a lenient one.

**Fix.** Both go through `base/strictjson`, whose error names the place.

**Test.** `TestTheLinksFileIsReadWholeOrRefused` in `internal/linked` and `TestABrokenUsersFileChangesNothing` in `internal/s3api` fail without the
fix.

**Cost.** A file that relied on this must be mended before an upgrade.
