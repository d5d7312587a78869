# An abandoned upload, or a late listing, keeps a linked download from resuming

**State:** open. It is a regression of [the fix for uploads of one second](linked-uploads-of-one-second-pass-for-one.md). **Found by:** a tester of that fix, on the real programs.

**How it shows.** An object of a link without versions was uploaded in parts. Another upload of its key began within 2 s, and is still open, as after an SDK has repeated a Create. Or the listing of uploads fails, or takes over a second.
The download then breaks off if its connection to the bucket breaks, or if its gateway dies, even through an agent. No wrong byte is sent.

**Cause.** Such a version is `contested`, and `checkRivals` refuses to join its bytes to any others. The fix stays, since what it replaced could give a wrong answer.

**A way to a fix.** Put the rivals' ids into the origin. If a listing after the resumed GET still shows them all, its bytes are the same version's. That costs a listing for each such GET, and the origin must never come from an outdated listing. It has not been built.
To resume after a listing that was only late would let the two uploads be joined again.

**Expected to fail:** `TestALinkedDownloadIsResumedBesideAnAbandonedUploadOfItsKey` in `internal/s3api`.
