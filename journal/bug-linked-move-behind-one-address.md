# If a link is moved to another bucket behind the same address in a rolling restart, and its `moves` is not raised, writes through the old gateways stay behind

**State:** open. **Found by:** a tester's reading.

**How it showed.** Only in the test below. The server gives each tenant a bucket of the same name, and one gateway is restarted with another tenant's credentials. A PUT through the other gateway is acknowledged, and the first does not find it.
A host name that is pointed at a copy would do the same.

**Cause.** Gateways [compare their addresses](bug-linked-endpoints-differ-in-a-rollout.md), and those are equal.

**What was tried.** That comparison was built for this kind of move, and cannot reach this one: a gateway looks for its mark with its own credentials, so at the same address it always finds it.
To take every new key for a move would close gateways in each rotation of a key, and would miss profiles and roles. The old gateways could be asked to look for the mark. That was not built, and would not help while they are paused or cut off.
A host name can change between any two requests, with no restart.

**What a user can do.** Raise `moves` along with the credentials or the host name. Or stop all gateways before the last copy.

**Test.** `TestAWriteIsNotUndoneByTheRolloutOfAnotherTenantsCredentials` in `internal/s3api`, which is expected to fail.

**Cost.** None.
