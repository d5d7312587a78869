# A copy went on after its linked source had dropped the reader

**State:** fixed. **Found by:** a developer, by reading.

**How it showed.** In a test, an account was taken off a link while it copied from there. The copy was made.

**Cause.** Before its commit a copy checked its key's reach into both buckets, but the links file only for its target.

**Fix.** It checks the source's link too, and gets 503. Its next try is judged afresh.

**Cost.** None.

**Test.** `TestACopyEndsOnceItsLinkedSourceHasDroppedItsReader` in `internal/s3api` fails without the fix.
