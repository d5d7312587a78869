# With `AWS_ENDPOINT_URL` set, an agent's calls to STS were meant for Amazon

**State:** fixed. **Found by:** a tester of clients, who did not write the code, by printing the endpoint that the SDK chose. No such call was made.

**How it showed.** With that variable, or with `AWS_IGNORE_CONFIGURED_ENDPOINT_URLS`, the SDK's STS client had no endpoint of ours. The agent would have sent Amazon its web identity's token, and never have got a key.

**Cause.** The agent gave the SDK a base endpoint, which the SDK ignores for credentials in those cases. Its dialler let every other address through. The test's helper set both endpoint variables, which hid it.

**Fix.** Both kinds of role get an STS client that takes nothing from the configuration, and whose dialler knows only gateways (`agent/sts.go`).

**Test.** `TestTheEnvironmentCannotLeadCallsToSTSAwayFromTheGateways` in `internal/agent`, which fails without the fix and makes no call.

**Cost.** None on the path of a request.
