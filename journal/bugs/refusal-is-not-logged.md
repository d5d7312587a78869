# A request that got 503 was in no log with its cause

**State:** fixed. **Found by:** a tester.

**How it showed.** With the bucket cut off, a PUT got 503. Its request id was not in the gateway's log, although the guide and `mayfly status` send the operator there.

**Cause.** Only a 500 was logged at the default level, and nearly every failure of the store is a 503.

**Fix.** Each 503 to a user is logged as a warning, with its id and cause. Those to strangers stay at `debug`, since anybody could fill the log with them.

**Test.** `TestARefusalIsLoggedWithItsRequestsIDAndItsCause` in `internal/s3api`, which fails without the fix.

**Cost.** A line for each refusal, so the log grows fast in an outage.
