# Running nodes followed the bucket's address to an empty bucket, or to another store

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** The object server came back on an empty folder, and took acknowledged writes, which were lost. When it came back with another store, that store's log was taken for a damaged one and truncated, and all its objects were gone. `status` found no problem.

**Cause.** The store's id was compared only at a start.

**Fix.** Every request of a gateway, a member or a tool passes one guard (`backing/guard.go`), which asks `identity.Way` whose bucket this is. Nothing is sent on a new connection before a look through a younger one, and no delete before a look of its own. No answer counts without a look from the last second (plus the time that a look takes), and no `Create` without one that began with it. On another id the node exits. On none it refuses requests, and stays. Further servers are known by a label. A restarted member opens no new store while a fellow remembers the old one.

What is left needs a change behind a connection that stays open, as behind a proxy. An entry that is on its way then lands in the wrong bucket, though it is not acknowledged. So does a segment, which [the leader then does not find](gateway-led-to-a-copy.md).

**Test.** `TestNoRequestFollowsAnAddressToAnotherStore` and the other tests of `way_test.go` in `internal/metadata/identity`, which fail without the guard, and `TestNoNewStoreIsOpenedWhileAFounderRemembersAnother` in `internal/metadata/etcdnode`.

**Cost.** One conditional GET beside each log entry, so a commit waits for the slower of two requests. One before each delete, and before the first write or listing on a new connection; these are shared. Up to two a second otherwise. With the profile `aws` on a shared machine, in one run each, a small PUT's median was 81 ms, against 65 at ced245f and 76 to 80 with the entries' copies alone. An upload of two parts took 426 ms against 392. (At first the look for an entry's copy waited for the entry's, and a PUT took 125 ms: `TestALookTravelsBesideItsCommit`.) A store that loses `epochs/` refuses writes until that is put back, or every node is restarted.
