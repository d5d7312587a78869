# An empty page of the bucket's listing looped for ever, or was taken for an empty folder

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** On a bucket that answers as S3 does among many delete markers, a gateway asked for the same page without end. Checkpoints and repairs stopped, and a lost entry stayed lost.

**Cause.** `S3.List` dropped the continuation token. Its callers go on after a page's last key, or read only the first page.

**Fix.** `S3.List` follows the token until a page has a key or is the last. A token that is missing or repeats is an error.

**Test.** `TestAListingGoesOnPastEmptyPages` in `internal/backing`, which fails without the fix.

**Cost.** None expected, not measured.
