# A linked download that begins in its object's second can go on in a twin

**State:** open. **Found by:** the author of [the fix for uploads of one second](linked-uploads-of-one-second-pass-for-one.md), by reading.

**How it shows.** A download begins while its object is under 2 s old. Another version gets the same date, and is crafted to have the same ETag. The download's connection breaks, and it goes on in that version.

**Cause.** Such a download is resumed once the second has passed, but nothing shows that the bytes which it has sent are of the version that is left.

**Ways to a fix.** Never to resume it would break every such download whose gateway dies, which needs no crafted bytes. A gateway could hash what it sends, and read that part again before it goes on. An agent that goes on at another gateway would have to do the same. Neither has been built.

**Expected to fail:** `TestALinkedDownloadThatBeginsInItsObjectsSecondJoinsNoTwoVersions` in `internal/s3api`.
