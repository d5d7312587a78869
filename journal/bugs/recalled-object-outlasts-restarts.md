# A replaced immutable object outlasted a restart of every gateway

**State:** fixed. **Found by:** a tester of [an earlier fix](linked-warm-read-fails-in-an-outage.md), who did not write it.

**How it showed.** An object under an immutable prefix was replaced, and the gateways were restarted one by one. One HEAD failed in between. A new gateway then told the old size for good.

**Cause.** That fix let a gateway learn an object from another, and keep it as if the bucket had answered.

**Fix.** Such an answer serves only the read that asked for it.

**Cost.** In an outage, each such read asks the other gateways, and needs one that has heard the bucket itself.

**Test.** `TestWhatAnotherGatewayRemembersDoesNotOutlastTheOutage` in `internal/linked` fails without the fix.
