# `mayfly expire` previewed an upload in parts, or a renamed object, as due too early

**State:** fixed. **Found by:** a tester, by reading the code.

**How it showed.** The rule itself counts from the Complete or the rename, so nothing was deleted early.

**Cause.** The preview went by a listing's `LastModified`, which is the upload's start.

**Fix.** The command asks the listing, by a header, for the time from which each age counts. A HEAD for each object would have taken a thousand times the requests.

**Cost.** For such a listing a member sends whole records. A gateway of 62376a93 ignores the header.

**Test.** `TestAPreviewCountsAnUploadsAgeFromItsComplete` in `internal/s3api` fails without the fix.
