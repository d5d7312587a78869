# A deleted key's bytes were collected under the download of a paused gateway

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A download broke off if its key was deleted and its gateway was paused for over 30 s, or for 20 s while the collecting gateway restarted.

**Cause.** The collector forgot a silent gateway after 30 s, and one that had just started had never known it.

**Fix.** Each gateway keeps an object under `gateways/` in the bucket, which outlasts restarts and rebuilds. The collector asks everyone there. For one that is silent it takes a Bloom filter of all blobs that exist by then, and collects only others (`gc/absent.go`). An entry goes when its gateway has drained, refuses connections, is replaced at its address, or has not renewed it for six hours.

**Test.** `TestAReadIsSparedWhileItsGatewayIsSilentThoughTheCollectorNeverKnewIt` and `TestTheRegisterForgetsTheDead` in `internal/metadata/gc`, of which the first fails without the fix.

**Cost.** A new prefix, and one listing for each round of collection. A gateway whose machine vanishes keeps the garbage of older objects in the bucket for up to six hours, and costs one scan of the catalog. Not measured.
