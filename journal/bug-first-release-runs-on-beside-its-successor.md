# A catalog of the first release that is left running serves old data beside its successor

**State:** open. **Found by:** review of ced245f, by reading.

**How it showed.** Members of e720583, and an outside etcd, answer no challenge. If they still run at other addresses while new members open the store, their gateways go on answering reads from the old catalog.

**Cause.** That release recorded only its members' names, and reads nothing from the bucket before it answers a lookup.

**What was tried.** Its writes are stopped, since it cannot read the entries of [format 3](bug-mixed-versions.md). Its reads look at nothing that a later version can change, and it leaves no sign of life in the bucket, so no fix is possible in this version.
Asking for `--old-catalog-stopped`, as for an outside etcd, would prove nothing more than the guide's first step does.

**What a user can do.** Stop every old node before starting a new one, as [the guide](../docs/guide/deploy.md#upgrades) says. New members on the old members' addresses cannot start until those have ended.

**Test.** `TestMembersElsewhereDoNotFollowTheFirstReleaseUnasked` in `internal/metadata/etcdnode`, which is expected to fail.
