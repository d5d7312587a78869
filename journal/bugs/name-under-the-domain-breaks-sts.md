# A gateway whose name lies under its `--domain` issued no keys

**State:** fixed. **Found by:** a review of the agent, by reading.

**How it showed.** With `--domain s3.example`, an agent whose `--gateway` is `gateways.s3.example` could not get an expiring key. Its other calls name the gateway by its address.

**Cause.** The call was taken for one on the bucket `gateways`.

**Fix.** A form that is posted to a virtual host's root, with no query, is a call of STS. S3 has no such request. Sending an address from the agent would have left other clients of STS as they were. It costs nothing.

**Test.** `TestAGatewayWhoseNameLiesUnderItsDomainIssuesKeys` in `internal/s3api` fails without the fix.

**The same mistake elsewhere.** A tester of agents found that none could use a gateway whose `--s3-advertise` lies under its domain. That has [its own entry](gateway-under-its-domain-shuts-agents-out.md).
