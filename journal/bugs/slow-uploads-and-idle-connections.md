# Slow uploads were dropped, and idle connections shut a gateway

**State:** fixed. **Found by:** testers.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An upload of 2,000 bytes a second, in HTTP chunks of 128 KiB, got `RequestTimeout` | Progress was counted above net/http, which returns only at a chunk's end | It is counted at the socket, below TLS too | `TestASenderIsJudgedByWhatArrivesAndNotByItsHTTPChunks` |
| Found by reading: an agent held such a chunk back until its end | The same | It asks for no more than its socket has, or 4 KiB | `TestASlowUploadInOneHTTPChunkReachesItsGatewayAsItComes` |
| A linked upload failed after its client had paused for 25 s | S3's `RequestTimeout` was passed on | The gateway sends the body again, from the copy that it keeps | `TestALinkedWriteOutlastsTheBucketsPatienceWithItsClient` |
| With 4,096 descriptors, 4,200 idle connections kept every newcomer waiting | The server made room only at 16,384 connections | It leaves the process half of its descriptors, or 3,072 | `TestAServerTakesFewerConnectionsThanItHasDescriptors` |

Each test fails without its fix.

**A wrong guess.** The first rule for a link went by the error's code. But a proxy's bare 408 gets that code too, and says nothing of the change's fate. `TestAChangeThatAProxyGaveUpOnHasAnUnknownFate` caught it.

**Cost.** A lock for each read of a client's socket, and at an agent one more system call for each read of a body in HTTP chunks. Neither was timed. A linked body that is too large to be kept still fails after such a pause.
