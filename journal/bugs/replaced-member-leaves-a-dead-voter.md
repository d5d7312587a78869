# A member that was replaced at a new address left a dead voter, so that one more death stopped the store

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** One member's machine was replaced, and the new one was started with a new `--members` and `--old-catalog-stopped`. It voted, and `status` found no problem. Then another member died, and the rest served nothing. Without the flag, the new member became a voter before it was refused and exited, and the two healthy ones lost their majority at once.

**Cause.** A joining member removes the dead identity at its own address. The others went on polling the old address, and no epoch recorded the new one.

**Fix.** A member's status sums up its names, peer addresses and secret, and members whose sums differ ignore each other and log why. The replacement does not vote, so `status` reports a member down until all have the new list.

**Test.** `TestAMemberAtANewAddressJoinsNoneWhoHaveTheOldOne` in `internal/metadata/etcdnode`, which fails without the fix.

**Cost.** Changing one member's address takes a restart of all three, and so a rebuild. The status has one more field, under format 3.
