# After a restore, a gateway that had seen later entries exited, and its successor served the earlier state

**State:** fixed. **Found by:** a tester.

**How it showed.** The members were stopped, the bucket was put back, and they were started at once. About half of the running gateways exited. systemd restarted them, and they served replaced and deleted keys, and took writes.

**Cause.** Every 10 s a gateway leaves a token for the leader to find, and waits up to 12 s for one. The restore removed the token, so the new leader's answer said that the gateway was led to a copy.
With the process went [the only memory of the later state](bucket-put-back.md).

**Fix.** A proof that fails is made once more, with new tokens (`identity.Prove`). And a running gateway exits for it only if the catalog is ready, and has all that the gateway has seen.

**Test.** `TestARestoreThatTakesTheTokenDoesNotFailTheProof` in `internal/metadata/identity` and `TestAFailedProofEndsNoGatewayThatHasSeenALaterState` in `internal/gateway`, which fail without the fix. The tester's case holds.

**Cost.** A node with the wrong bucket exits a few requests later, and a running gateway not during a rebuild. Its writes get 503 meanwhile.
