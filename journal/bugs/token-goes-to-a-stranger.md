# An agent sent its web identity's token to whatever listened at a plain address

**State:** fixed. **Found by:** the journal.

**How it showed.** An agent that no gateway answered asked its `--gateway` for a key every second. Over plain HTTP, any program that had taken that port got the token.

**Cause.** A gateway proves itself with the agent's key, and the agent asks for a key just when it has no valid one.

**Fix.** A gateway can still open the token of a key that has expired or been revoked. It now proves that in its refusal of a greeting, bound to its own address, and over plain HTTP
an agent that has had a key asks nobody else. A web identity's token never goes to another machine over plain HTTP.

Before its first key an agent shares no secret with the gateways, so no such proof exists. On loopback it asks the kernel who owns the other end of the very connection (`agent/owner.go`),
and sends the token only to its own user or to root. Both could read the token's file anyway.

**Test.** `TestAWebIdentitysTokenGoesToNoStranger` and `TestAnImpostorOnLoopbackGetsNoTokenFromANewAgent` in `internal/agent`, and `TestAGatewayProvesItselfToAnAgentWhoseKeyHasEnded` in `internal/s3api`, fail without the fix.

**Cost.** An agent with a web identity needs HTTPS for gateways on other machines or of another user, and where there is no `/proc/net/tcp`. Over plain HTTP, an agent with an expiring key must be restarted after a change of the cluster secret.
The refusal of a greeting has one more header.
