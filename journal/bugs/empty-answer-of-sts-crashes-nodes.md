# An empty 200 from STS crashes every node

**State:** fixed. **Found by:** a tester of clients and connectors, who did not write the code.

**How it showed.** A stand-in for STS answered renewals with 200 and no body, as a proxy might. The gateway and all three members exited on a nil pointer. So did an agent behind a balancer that gave the same answer. 505ead59 does too.

**Cause.** The SDK's providers use the answer's fields unchecked, on a goroutine of their own.

**Fix.** Every client of STS fails a call whose answer lacks part of the key (`awsconfig.RequireKey`). The node then keeps its key and asks again, as after any error. It costs nothing.
The tester of that fix found the same with SSO, and with `null` from a container's endpoint. The check now covers those.

**Test.** `TestAnAnswerOfSTSWithoutAKeyIsAnError`, and the two beside it. Each panics without its fix.
