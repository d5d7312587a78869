# When a link was given another tenant's credentials in a rolling restart, writes through the old gateways stayed behind

**State:** fixed. It ended with its cause: [only S3 is linked for writing, or for objects that change](../links-only-on-s3.md). The tests named below are gone. **Found by:** a tester's reading.

**How it showed.** A server gives each tenant a bucket of the same name, and one gateway is restarted with another tenant's credentials. A PUT through the other gateway is acknowledged, and the first does not find it.

**Cause.** Gateways [compared their addresses](linked-endpoints-differ-in-a-rollout.md), and those were equal.

**Fix.** An address now has a hash of the access key's id, or for keys that expire, of the profile and the account (`linked/witness.go`). At AWS a name is one bucket for all, so credentials are not compared there.
A gateway with a new identity makes its mark, and asks the gateways that serve the link to look for it with their own credentials. If none sees it, that is a move, and they answer 503.
So one that is paused or cut off cannot write to the old bucket. If the key was only rotated, it shows that from its side when it is back, and serves again.

A link without users makes no mark. Its gateways compare the first 100 objects, and need one with the same key, ETag and date. A copy through S3's API has other dates. No gateway that has users accepts that proof.

**What no gateway can know.**

- A host name, or a proxy, can be led to a copy between any two requests, and for one gateway before another. An exact copy answers each request as the original would have, so the gateway that is led there sees nothing.
  Another's later write is missing there, just as if a direct writer had put the key back, which is allowed. A mark that stayed in the bucket would be copied with it, and a new one could be checked just before the switch. The same holds for a proxy or a role that is led elsewhere under its old name.
- Without a write, nothing tells a bucket from a copy that has kept its dates. The old gateways of a link without users then serve the old bucket until they are restarted.

**What a user can do** in those cases: raise `moves`, or stop all gateways before the last copy.

**Test.** `TestAWriteIsNotUndoneByTheRolloutOfAnotherTenantsCredentials` and `TestAnotherTenantsKeyMovesALink` in `internal/s3api` fail without the fix, and so does `TestARotatedKeyJoinsALinkAndAnotherTenantsMovesIt` in `test`, with real processes and versitygw.
The others of `linked_witness_test.go` are for a rotation.

**Cost.** All of it is only for links with an `endpoint`.

- A new key makes a mark. If that is not allowed, as for credentials that are limited to a prefix, or if a link without users is empty, a rotation counts as a move: the gateways with the old key answer 503 until they are restarted. `many_addresses` avoids that.
- A key that was replaced while no gateway ran with it can come back only beside a gateway that serves, or with a higher `moves`.
- The note of addresses has one more field, and gateways one more call. An address that was noted without an identity gets that of its first gateway.
