# A part of a linked upload gets 503 if its client pauses for 20 s

**State:** open. **Found by:** a tester of [the fix for a PUT](slow-uploads-and-idle-connections.md).

**How it shows.** A client pauses for 25 s within a part of over 64 KiB, which promise 18 allows. The part gets 503, and nothing is lost.

**Cause.** S3 ends a body that has been silent for 20 s. The gateway can send it again only if it has kept a copy, and it keeps none of a part, since no part meets a condition.

**Left to try.** To keep every part would write all bytes of all linked uploads to the scratch disk. The gateway could instead hold a few bytes back, and send one now and then while its client pauses.

**Test.** `TestALinkedPartOutlastsTheBucketsPatienceWithItsClient` in `internal/s3api` is expected to fail.
