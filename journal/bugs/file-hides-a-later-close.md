# A close can succeed in a folder that a file hides

**State:** open. **Found by:** a tester of [the fix for a file and a folder of one name](file-and-folder-of-one-name.md). Release 62376a93 has it too.

**How it shows.** One mount has the new file `out/result` open. Another removes `out`, which looks empty, and writes a file `out`. The first mount's close succeeds, and `out/result` then gives ENOTDIR on both. S3 clients can still read it.

**Cause.** A new key also makes its parent folders, and `clashes` looks only at the key's own name.

**A way to a fix.** Look for a file of each parent's name too. That costs a lookup for each parent at each new file's close. It has not been built.

**Expected to fail:** `TestNothingIsMadeInAFolderThatAFileHides` in `internal/mount`.
