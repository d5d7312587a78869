# A linked bucket refused three writes for the way in which the gateway sent them

**State:** fixed. **Found by:** a tester.

| how it showed | cause | fix |
| --- | --- | --- |
| A copy into a link timed out while the store's bucket sent 4 MB/s | All but the last byte went from memory, and the PUT was then silent until the bucket had confirmed them. S3 waits 20 s | One byte is held back for each 256 that the bucket has yet to send, so the PUT goes on for as long as that does (`linkedpublish.go`) |
| A part without a checksum got 400 in an upload with CRC32C | The gateway added a CRC32 | It adds the upload's own kind |
| An empty file got 400 under a default retention | An empty body was given no checksum | It is |

**Cost.** A gateway that did not begin an upload asks once for its algorithm, if a part comes without any checksum or hash.

**Tests.** `TestPublishingFromASlowBucketNeverLeavesItsPutSilent` and `TestABodyWithoutAChecksumGetsOneThatItsLinkedBucketTakes` in `internal/s3api`.
