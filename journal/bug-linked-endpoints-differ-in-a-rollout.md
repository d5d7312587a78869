# If a link is pointed at a copy of its bucket in a rolling restart, writes through the old gateways stay behind

**State:** open. **Found by:** a tester.

**How it showed.** The bucket had been copied to another server, and one gateway restarted with that `endpoint`. A PUT and a DELETE through the other gateway were acknowledged. After the rollout the key had its
old bytes, and the deleted one was back. `status` showed nothing. The changes are still in the old bucket.

**Cause.** Each gateway goes by its own file. They agree on [a link's prefixes](bug-linked-prefixes-differ-in-a-rollout.md), but not on its endpoint.

**What can be done.** A change that is made between the copy and the first restart stays behind too, and no gateway can know of that. For the rollout itself, nothing has been built yet.
The endpoint could be declared with the prefixes, and a gateway with another could answer 503. That would also stop gateways that reach one server under different addresses, and let one outdated file close the link on all others.

**What a user can do.** Stop all gateways before the last copy, and start them with the new endpoint.

**Test.** `TestAWriteIsNotUndoneByTheRolloutOfAnotherEndpoint` in `internal/s3api`, which is expected to fail.

**Cost.** None.
