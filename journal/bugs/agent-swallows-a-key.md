# An agent answered 200 to a PUT of the key `_mayfly/ready`, and stored nothing

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** With the bucket in the Host, a PUT of that key was acknowledged and lost, and a GET gave the list of gateways.

**Cause.** The agent matched its own path before it looked at the method or the host.

**Fix.** Only a GET or HEAD for a host that cannot name a bucket, that is an address or a name without a dot, asks for readiness.

**Test.** `TestThePathOfReadinessIsAKeyOnAVirtualHost` in `internal/agent` fails without the fix.

**Cost.** A probe that reaches an agent by a name with a dot now gets 403, and must use the address.
