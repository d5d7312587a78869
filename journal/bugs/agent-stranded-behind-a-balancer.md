# An agent whose key had ended never got another through a balancer

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** Over plain HTTP, `--gateway` named a balancer. The gateways were away until the agent's key had expired, and came back at other addresses. The agent answered 503 until it was restarted. A new cluster secret did the same.

**Cause.** Before it asks for a key, the agent wants proof that a gateway is at the address that it dialled. Behind a balancer the proof is for another address, and with a new secret nobody can make one.

**Fix.** The refusal names the address for which its proof was made, and the agent dials that. A role with a source key greets with that key, which outlasts the secret.
A web identity whose old key nobody can open is treated as at its start: the kernel must say that the other end is this user's program or root's.
To ask for no proof before an AssumeRole was rejected, since a stranger could pass the signed request on and keep the key.

**Test.** `TestAnAgentWhoseKeyHasEndedFindsAGatewayBehindABalancer` in `internal/agent`, which fails without the fix.

**Cost.** One more header in such a refusal, which earlier agents ignore.
