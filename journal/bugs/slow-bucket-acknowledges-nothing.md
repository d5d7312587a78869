# With eight gateways and a slow bucket, no write is acknowledged

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** With the bucket at 20 MB/s, 120 writers of 8 MiB on eight gateways got no write acknowledged for as long as they went on.

**Cause.** Each gateway sends up to 96 MiB more than the bucket has shown that it takes. Eight times that needs 40 s, and writes are given up after 27 s. An upload that
failed taught the limiter nothing, so with all of them cancelled the bucket seemed idle, and was sent as much again.

**Fix.** All gateways together now have the headroom of three, which drains in 15 s at that speed. A slow upload counts whether it succeeds or fails, and is remembered for
as long as it took (`admission/limiter.go`).

**Test.** `TestManyGatewaysTurnASlowBucketIntoWholeObjects` in `internal/datapath/admission`. With 8 and 16 gateways its share is 0.00 without the fix, and 0.96 to 0.99 with it.

**Cost.** With more than three gateways, an idle gateway needs more rounds to reach full speed: with eight it starts at 36 MiB in flight, and adds as much in each round. Not measured.
