# Four seconds of 500 broke a linked download

**State:** fixed. **Found by:** a tester, on the real programs.

**How it showed.** The bucket broke its open GETs, and answered 500 for 4 s. Two of six cold downloads of 45 MiB broke off.

**Cause.** A link's GET is repeated for 3 s, so that a read which has not begun is refused in time. A download that had begun got no more.

**Fix.** Once the data path and the spare GET have both failed, a direct client's download asks the bucket for its rest, for up to 20 s (`Bucket.LastResort`). It does so only while the bucket answers at all, so an outage still ends it as soon. An agent goes on at another gateway instead.
A longer period for every GET would have delayed the refusals, and the turn to memory or to the spare.

**Cost.** None until a download would have broken off.

**Test.** `TestALinkedDownloadOutlastsSecondsOfFailedGETs` in `internal/s3api`.
