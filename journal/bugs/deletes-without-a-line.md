# A user could delete objects and leave no line in the access log

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** Eight batches at once, padded with refused keys, had lines of 6 MB each, and most were dropped.

**Cause.** A line that did not fit the 8 MiB in memory was lost, though the disk was sound.

**Fix.** A user's line waits for room unless the disk is stuck, that is, unless a write has taken over 0.8 s. Keys are no longer escaped for HTML.

**Test.** `TestAUserCannotOutrunAWorkingDisk` in `internal/admin/audit` fails without the fix.

**Cost.** Beyond about 80 MB of lines a second, requests wait for the log.
