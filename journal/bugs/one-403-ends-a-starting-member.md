# One 403 from the bucket ended a member that was starting

**State:** fixed. **Found by:** a tester, as a lead.

**How it showed.** A proxy refused just the nth request of a restarted member, for n up to 22. Three of those starts ended with `find the last epoch in bucket`.

**Cause.** A member exits if it lacks a right, so that the operator sees that at once. It took one rejection for proof.

**Fix.** It now takes five in a row, for its tests of the bucket too. A starting gateway made the same mistake, and now follows the same rule (`backing.OutlastRejection`).

**What that fix missed.** A tester of the fix saw a gateway still end, in its three tests of the bucket. Members repeated those from outside, but a gateway, a member that upgrades a store, and `mayfly backup` did not.
Each test now outlasts rejections by itself, inside `Vetted.Examine`, so no caller can forget. With just the nth request of a restarted gateway refused, for n up to 30, ten starts ended before, and none does now.
By reading, no other request of a start ends a node if it is rejected: each is repeated, or its step is begun anew.

**Cost.** A node with wrong credentials exits 2 s later.

**Test.** `TestAStartingMemberExitsOnlyIfTheBucketKeepsRejectingIt` in `internal/metadata/etcdnode`, and `TestAStartingGatewayFailsOnlyIfTheBucketKeepsRejectingIt` in `internal/metadata/identity`.
`TestVettingFailsOnlyIfTheBucketKeepsRejectingIt` in `internal/backing` rejects each request of the tests in turn.
