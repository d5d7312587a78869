# A gateway that was paused served a link whose name had been freed and reused

**State:** fixed. **Found by:** a tester.

**How it showed.** One gateway with a link was paused. Another was restarted with the link and then without it, which [frees the name](linked-name-is-freed-too-soon.md). A client created a bucket of that name, and wrote a key.
The first gateway resumed, and for about a second served the linked object of that key, until it noticed and exited. One that was cut off from the catalog did so for as long as the cut lasted.

**Cause.** A gateway that starts with a link takes absent gateways for replaced, and removes their notes. Each gateway looks once a second that its names are reserved, but a linked request did not ask the catalog.

**Fix.** Each request for a linked bucket, and each copy from one, first asks the catalog that no bucket has the name. If one has, or the catalog does not answer, it gets 503.
Nothing less closes it. A gateway that is cut off cannot tell its cut from a rebuild, and a lease on the name would let a clock decide an answer. Never removing another gateway's note would
keep a name reserved for good, and would still fail if a paused gateway's `--name` went to its successor.

**Test.** `TestAGatewayServesNoLinkWhoseNameABucketHasTaken` in `internal/s3api`, which fails without the fix. With real processes, 8 of 8 reads that waited at the paused gateway got the linked object before, and now all get 503.

**Cost.** One read of the catalog for each linked request. Linked reads, also under an immutable prefix, now get 503 without a catalog majority and while a rebuild runs, and wait for an election, as all other reads do.
The 45 s for which changes are held back after a rebuild still hold up no read.
