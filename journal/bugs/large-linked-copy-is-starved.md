# A linked copy onto itself of over 16 MiB can lose to a queue of writes

**State:** open. **Found by:** reading, while [smaller ones](slow-gateway-fails-a-linked-copy.md) were mended.

**How it shows.** It gets 503, and has changed nothing.

**Why it is open.** Reading it under the key's lock would stall the other writers for as long as it takes.

**Test.** `TestALinkedCopyOntoItselfIsNotStarvedByOtherWrites/large` is expected to fail.
