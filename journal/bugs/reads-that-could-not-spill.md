# Paused tasks, and a linked key's first read, kept reads at a full gateway

**State:** fixed. **Found by:** a tester.

**How it showed.** Beside 40 paused downloads, a sixth of a machine's other reads got 503. And 32 first reads of linked keys took 13 s at a full gateway, where later ones took 1 s.

**Cause.** Each paused download kept ten GETs of the bucket open, and an agent with 256 such GETs offers no more to read there. A first read is passed straight on, and such a pass neither asked whether the gateway was full nor counted towards that.

**Fix.** Once 128 GETs linger, those whose client has taken nothing for a second are closed, unless they are the last source of their bytes. A pass for an agent counts for as long as the link needs for it, and a full gateway gives the read to the data path.

**A wrong guess.** At first a pass only asked. But nothing else was under way, so the gateway never looked full.

**Cost.** A download whose GETs were closed takes the rest of its block from a gateway. A first read at a full gateway wastes one GET of the linked bucket.

**Tests.** `TestPausedClientsDoNotKeepOthersFromTheBucket` and `TestTheFirstReadOfALinkedKeySpillsToo` in `internal/agent` fail without the fix. `TestPassedBytesFillAGatewayOnlyForAsLongAsItsLinkNeeds` holds the count.
