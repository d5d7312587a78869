# A linked upload that ends at its bucket leaves its notes in the catalog

**State:** open. **Found by:** reading, while [those notes](refused-part-spoils-a-linked-upload.md) were mended.

**How it shows.** An upload of an existing key, or with copied ranges, is aborted by the bucket's own rule. Two records stay, or up to 68. No answer is affected.

**Why it is open.** A sweep would have to ask the bucket about each upload, and the names of notes are hashed. None has been written.

**Test.** `TestAnUploadThatEndsAtItsBucketLeavesNoNote` is expected to fail.
