# A gateway that was paused serves a link whose name has been freed and reused

**State:** open. **Found by:** a tester.

**How it showed.** One gateway with a link was paused. Another was restarted with the link and then without it, which [frees the name](bug-linked-name-is-freed-too-soon.md). A client created a bucket of that name, and wrote a key.
The first gateway resumed, and for about a second served the linked object of that key, until it noticed and exited. By the code, one that is cut off from the catalog does so for as long as the cut lasts.

**Cause.** A gateway that starts with a link takes absent gateways for replaced, and removes their notes. Each gateway looks once a second that its names are reserved, but a linked read does not ask the catalog.

**What was tried.** Three fixes were weighed, and none was built.

- Asking the catalog at each read, or holding a lease on the name, closes it. But linked reads then stop during a rebuild, which they are promised to outlast.
- Asking only after a pause leaves the gateway that is cut off, which cannot tell its cut from a rebuild.
- Never removing another gateway's note keeps a name reserved for good once a gateway has been replaced. And it still fails if a paused gateway's `--name` is given to its successor.

**What a user can do.** Before creating a bucket with a name that was linked, stop every gateway that had the link.

**Test.** `TestAGatewayServesNoLinkWhoseNameABucketHasTaken` in `internal/s3api`, which is expected to fail.

**Cost.** None.
