# An edit in place that adds or leaves out the first part stores the whole object anew

**State:** open. **Found by:** a tester, on the real programs.

**How it shows.** Edits of any later part store only their own bytes.

**Cause.** `mayBorrow` demands that part 1, and no other, begins at the source's start.

**A way to a fix.** Leave that demand out when the source is the upload's own key.

**Expected to fail:** `TestANewFirstPartIsAllThatAnEditStores`.
