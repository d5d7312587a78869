# Nodes renewed their AWS keys only once those had expired

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** With a web identity, PUTs got 503 and cold GETs stalled at each renewal: for 8 s if the nodes' clocks were 8 s behind, and for 6 s if STS took that long.

**Cause.** The SDK's cache waits for a key's end.

**Fix.** A key that is used after half of its life is renewed in the background, and serves meanwhile (`awsconfig/renew.go`). The SDK's expiry window would only have moved the stall. A machine's own role is left to the SDK.

**Test.** `TestAKeyIsRenewedBeforeItsEndWhileRequestsGoOn` in `internal/base/awsconfig`, which fails without the fix.

**Cost.** Twice as many calls to STS.
