# An agent's first write to a bucket stayed at a gateway that had lost the store's bucket

**State:** fixed. **Found by:** the checker, in seed 918109555 with links.

**How it showed.** A CreateBucket took 3.95 s.

**Cause.** An agent takes only a write that can be repeated from a slow gateway. It learnt whether a bucket is linked from the answer to a write, and so too late for the first.

**Fix.** With such a write it asks, and the gateway says at once, in an interim answer, if the bucket is the store's own.
To list the links in the status would show them to users who may not see them. To repeat linked writes that have not been asked about would have them wait behind the first gateway's locks, and gateways of 505ead59 refuse them.

**Cost.** One interim answer for each agent and bucket. A gateway that is too slow even to give that keeps the write, as before.

**Test.** `TestTheFirstWriteToABucketLeavesASlowGatewayToo` in `internal/agent` fails without the fix.
