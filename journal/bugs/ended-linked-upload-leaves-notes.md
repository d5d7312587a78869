# A linked upload that ends at its bucket leaves its notes in the catalog

**State:** fixed. **Found by:** reading, while [those notes](refused-part-spoils-a-linked-upload.md) were mended.

**How it showed.** An upload of an existing key, or with copied ranges, was aborted by the bucket's own rule. Two records stayed, or up to 68. No answer was affected.

**Cause.** Notes went only with a request for their upload. The catalog hashes their names, so nothing else could find them.

**Fix.** An upload with notes has a label, whose text names it. Each gateway asks the bucket about those hourly, and forgets an upload that was unknown twice in a row (`uploadnotes/sweep.go`).
Once would not do: S3 may not list an upload while it joins it. Notes that only 505ead59 has written name nothing, and stay.

**Cost.** One ListParts an hour, by each gateway, for each open upload with notes. The first copied range of a new key waits for two more commits.

**Test.** `TestAnUploadThatEndsAtItsBucketLeavesNoNote` in `internal/s3api`, which was expected to fail. It now runs the sweep.
