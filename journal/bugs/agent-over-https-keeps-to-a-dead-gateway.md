# Over HTTPS, an agent whose first gateway was gone never got a key again

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** The machine that `--gateway` named was killed, and the role's key then got a new secret. The agent answered 503 for good, beside a live gateway that it knew.

**Cause.** With no valid key, no gateway counts as ready. Over plain HTTP the agent then also tried the addresses that it knew, but the branch for HTTPS returned before that.

**Fix.** Both take one path (`agent/sts.go`). The certificate must still be valid for the operator's first name.

**Test.** `TestOverHTTPSAKeyIsAskedOfAKnownGatewayIfTheFirstIsGone` in `internal/agent` fails without the fix. The tester's case now recovers.

**Cost.** None.
