# One 403 from the bucket ended a member that was starting

**State:** fixed. **Found by:** a tester, as a lead.

**How it showed.** A proxy refused just the nth request of a restarted member, for n up to 22. Three of those starts ended with `find the last epoch in bucket`.

**Cause.** A member exits if it lacks a right, so that the operator sees that at once. It took one rejection for proof.

**Fix.** It now takes five in a row, for its tests of the bucket too. A starting gateway made the same mistake, and now follows the same rule (`backing.OutlastRejection`).

**Cost.** A node with wrong credentials exits 2 s later.

**Test.** `TestAStartingMemberExitsOnlyIfTheBucketKeepsRejectingIt` in `internal/metadata/etcdnode`, and `TestAStartingGatewayFailsOnlyIfTheBucketKeepsRejectingIt` in `internal/metadata/identity`.
