# `mayfly expire` previews an upload in parts, or a renamed object, as due too early

**State:** open. **Found by:** a tester, by reading the code.

**How it shows.** The rule itself counts from the Complete or the rename, so nothing is deleted early.

**Cause.** The preview goes by a listing's `LastModified`, which is the upload's start.

**A way to a fix.** A listing could tell the time from which an age counts, to a client that asks. It has not been tried.

**Expected to fail:** `TestAPreviewCountsAnUploadsAgeFromItsComplete`.
