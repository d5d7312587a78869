# Strangers filled memory through the admin port, and blinded `/metrics`

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** 12,000 unfinished requests took a gateway past its limit. 64 callers that did not read made `/metrics` answer 503 for good.

**Cause.** The port had no limit on connections or on time, and a scrape held one of eight places while it was sent.

**Fix.** The port uses `connlimit`, with 1,280 connections. A request makes room, and has 10 s, until it has shown a login. Metrics are gathered into a
buffer, and a turn ends before they are sent.

**Test.** `TestStrangersHoldFewConnections` and `TestCallersThatDoNotReadCannotBlindTheMetrics` in `internal/admin` fail without the fix.

**Cost.** Plain HTTP to an admin port with TLS is now closed without a word.
