# The bytes that an append has left out, or an aborted append has added, stay in the bucket while the file has any reader

**State:** open. **Found by:** a tester, on the real programs.

**How it shows.** They go once it has none.

**Cause.** Reads and leases name a content, and an append's blobs share their file's content.

**A way to a fix.** Let a gateway report the blobs that it reads, for contents that have been continued.

**Expected to fail:** `TestAnAbortedAppendsBytesAreFreedWhileItsFileIsRead`.
