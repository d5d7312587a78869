# A tiny object of an earlier release outlasts a KMS key that is no longer the bucket's default

**State:** open. **Found by:** a tester of clients, who did not write the code. [New objects are mended](tiny-object-outlasts-an-earlier-key.md).

**How it shows.** It is served after that key is disabled.

**Why it is open.** Its bytes are in the catalog, and nothing records which key was the default then. Writing it again mends it.

**Test.** `TestATinyObjectOfAnEarlierReleaseIsRefusedWithItsKey` is expected to fail.
