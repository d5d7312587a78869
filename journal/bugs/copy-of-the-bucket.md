# A node with a replica of the bucket, or another list of servers, passed for a right one

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** Such a gateway became ready. Nobody else could read what it acknowledged, and the older versions were collected. A member with a replica would have put the log there.

**Cause.** Identity was the store's id and the bucket's name, and a copy has both.

**Fix.** `identity.Prove`: the node leaves a token on each of its servers, and a member must find each on the server in the same place. A gateway proves this to the leader before its first write, and again every 10 s. A member proves it to each member that names the bucket in other words, before it joins or founds with that one. A node that fails exits.

An address that comes to lead to a copy later is found [by each write](gateway-led-to-a-copy.md). So is a leader whose flags are the same as the others', and yet lead there.

**Test.** `TestOnlyTheCatalogsVeryServersPassTheProof` in `internal/metadata/identity`, and `TestANodeWithAReplicaOfTheBucketExits` in `test`, which fails without the fix.

**Cost.** A new call to members. A gateway becomes ready a few round trips later, and only while the leader can read the bucket. A PUT, a GET and a DELETE for each gateway and server every 10 s. Not measured.
