# If one running gateway's address comes to lead to a copy of the bucket, it acknowledges writes for up to 10 s

**State:** open. **Found by:** review of the fixes.

**How it showed.** The segments of those writes are in the copy only, so nobody else can read them. The same holds for half a second if a proxy that keeps its connections open sends one gateway to any other bucket. Members are not told from each other if their flags are the same and the name leads to a copy for one of them.

**Cause.** A copy has the store's id, so [the guard](bug-bucket-changes-under-running-nodes.md) passes it. Only [the proof](bug-copy-of-the-bucket.md) tells, and that runs at the start and every 10 s.

**Fix.** The guard and the proof were built, and leave only this. A proof for each new connection would close it, but for the proxy, at the price of a PUT and a call to the leader before that connection's first write. A look after every segment would close the rest. Neither was built.

**What a user can do.** Stop the nodes before you point the bucket's name at a replica, and give every node a name that leads to one server only. On AWS a bucket's name is unique, so this cannot happen.

**Test.** `TestARunningGatewayIsNotLedToACopyOfItsBucket` in `internal/metadata/identity`, which is expected to fail.

**Cost.** None.
