# While a link was rolled out, a gateway that lacked it answered 404 for objects that exist

**State:** fixed. **Found by:** a tester.

**How it showed.** Through an agent, HEADs of 12 existing objects got 404 eight times. A HEAD's 404 has no code, so a client takes the object for absent.

**Cause.** Only CreateBucket looked at [the name's reservation](linked-name-is-created-during-a-rollout.md).

**Fix.** A gateway that finds no bucket of a reserved name answers 503, also for the source of a copy.

**Test.** `TestAGatewayThatLacksALinkDoesNotCallItsObjectsAbsent` in `internal/s3api`, which fails without the fix.

**Cost.** One more read of the catalog for a bucket that does not exist.
