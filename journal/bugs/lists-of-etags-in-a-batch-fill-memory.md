# Lists of ETags in a DeleteObjects took a gateway past its memory limit

**State:** fixed. **Found by:** a tester.

**How it showed.** Ten batches at a time, each of 16 keys whose `<ETag>` was 340,000 commas, took a gateway of 500 MB to 737 MB, and the catalog's leader from 142 to 655 MB.

**Cause.** The element was parsed as a header's list, so each comma became a string of 16 bytes, in the gateway and again in the leader. A header has 8 KiB at most, but a batch's budget counts only its text and its keys.

**Fix.** As on S3, the element is one ETag. A list, or a condition of over 100 bytes, gets `InvalidArgument` for that key.

**Cost.** None to a client that follows S3's model.

**Test.** `TestAKeyOfABatchTakesOnlyOneShortETag` in `internal/s3api`.
