# A host can join a gateway under another host's id

**State:** open. **Found by:** a tester, by reading the code.

**How it shows.** The other's instances then count as lost, and their reads go to the bucket. It takes the host secret, with which a host can also attract chunks and read them.

**Cause.** `Hosts.join` believes the id that a host states, and `dismissOthers` tells a host the boot id of another's instance.

**A way to a fix.** Derive the id from a secret that the host shows only to gateways. It has not been tried.

**Expected to fail:** `TestAHostCannotJoinUnderAnothersID`.
