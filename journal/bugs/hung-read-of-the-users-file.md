# After one hung read of the users file, nothing was revoked or reported

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** The file was a pipe for a moment, as on a dead network disk. A key that then left the mended file still worked 30 s later.

**Cause.** `WatchUsers` read without a limit.

**Fix.** A read is given up after 5 s, which reports `users-file-broken`, and the next one starts beside it. At most 1,000 may hang.

**Test.** `TestAHungReadOfTheUsersFileIsReportedAndLeftBehind` in `internal/s3api` fails without the fix.

**Cost.** None expected, and none was measured.
