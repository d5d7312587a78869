# A write got 503 if the server could not read its entry, although the copy was sound

**State:** fixed. **Found by:** review.

**How it showed.** In a test, every GET of one `log/…` failed. The write in that entry was durable and had taken effect, and was answered with 503.

**Cause.** The gateway's search for its own entry turned to the copy only if the original was missing or damaged. Its twin, the search for a gap, also did so after an error.

**Fix.** Both use one function (`entryOrCopy` in `commitlog/confirm.go`).

**Test.** `TestAWriteIsAcknowledgedIfOnlyTheCopyOfItsEntryCanBeRead` in `internal/metadata/commitlog`, which fails without the fix.

**Cost.** None. Such a write takes 5 s, for which the original is tried.
