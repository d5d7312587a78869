# After a move, a gateway with another spelling of the old endpoint took the link back for all

**State:** fixed. **Found by:** a tester.

**How it showed.** A link had been moved, and written to. One gateway started with an outdated file that said `localhost` where `127.0.0.1` had been noted. It served the old bytes and a deleted key, and the others answered 503, even once the file was mended.

**Cause.** [Any address that was not noted](linked-endpoints-differ-in-a-rollout.md), and did not lead to the present bucket, was taken for the next move.

**Fix.** Once a URL has been left, a new one can only join, by showing that it leads to the present bucket. So can an identity that has been left, at any URL (`mayBeOutdated` in `linked/address.go`).
A comparison with the addresses that were left would miss a link without users, and a proxy on each host.

**What no gateway can know.** Before the first move, a file that names a wrong copy looks like that move. So does, at any time, another tenant's key that was never noted.

**Test.** `TestAnotherSpellingOfAnAddressThatWasLeftDoesNotTakeTheLinkBack` in `internal/s3api`, which fails without the fix.

**Cost.** Each further change of the endpoint needs a higher `moves`, unless the two addresses can be compared. Without it the new gateways answer 503, and say so.
