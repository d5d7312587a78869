# An agent gave its client 400 or 403 for a fault of its own

**State:** fixed. **Found by:** testers of agents and of clients, who did not write the code.

**How it showed.** Under `--trust-local`, callers got 403 just after the agent's start and while its key was rotated, and 400 ExpiredToken after it had been paused past its key's end.
An upload whose presigned URL expired while it ran got 403 if its gateway died. No SDK repeats any of these.

**Cause.** The agent signed a request once, on arrival, with whatever key it had. It passed on every refusal, unless an earlier try might have taken effect.

**Fix.** Each try is signed once it has a connection. A 400 or 403 to a request that the agent signed counts only if that gateway then accepts a greeting with the same key. Otherwise the request waits for a new key, or gets 503.
A repeat that is refused for an expired signature gets 503, be it a write or a read (`agent/refusals.go`).

**Options.** The error's code would save the greeting, but a HEAD has none. A mark from the gateway would not come from the last release's. A gateway could judge a repeat as of its first arrival, but any client could then prolong a URL.

**Test.** `TestLocalCallersDoNotNoticeThatTheAgentsKeyIsReplaced` and `TestARequestWhoseURLExpiresBeforeItIsRepeatedGets503` in `internal/agent`, which fail without the fix.

**Cost.** One more round trip for each 400 or 403 under `--trust-local`. Nothing was measured.
