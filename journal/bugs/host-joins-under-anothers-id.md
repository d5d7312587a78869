# A host could join a gateway under another host's id

**State:** fixed. **Found by:** a tester, by reading the code.

**How it showed.** The other's instances then counted as lost, and their reads went to the bucket. It took the host secret.

**Cause.** `Hosts.join` believed the id that a host stated, and `dismissOthers` tells a host the boot id of another's instance.

**Fix.** A host derives its id from a random proof, which it shows only to gateways. An id has 39 bits, so the hash is a slow one: a search for one host's id takes about 2^54 blocks of SHA-256. And while a host is connected, only its very proof takes its place.

Hosts of release 62376a93 have no proof, and must still join. Their ids are odd, and derived ones are even, so nobody can escape the check by posing as an old host. An odd id is never taken from a live connection. It can be taken while its host is away, until that host is upgraded.

Refusing a second connection alone would not have done: after a gateway's restart the impostor could come first, and shut the honest host out.

**Cost.** A few milliseconds for each join. An old host that has given up a connection joins again only once the gateway's pings have ended that, within 4 s.

**Tests.** `TestAHostCannotJoinUnderAnothersID` and `TestOnlyAHostWithAProofTakesOverFromItsLastConnection` in `internal/fleet/host/platform`.
