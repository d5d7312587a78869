# A linked copy onto itself got 503 beside a slow gateway

**State:** fixed. **Found by:** a run with faults, after which it was listed as a limit. A tester who did not write the code reproduced it.

**How it showed.** A slow gateway was sent nine PUTs of a key, and a sound one was asked to copy that key onto itself.

**Cause.** The copy read its source, and then queued for the lock behind a write that replaced it. It began again in the same way, until its 10 s were up.

**Fix.** After its first loss, a copy of up to 16 MiB takes the lock first, and reads under it (`linked.Bucket.InTurn`).

**Options.** Always locking first would make every such copy hold its key for longer. Locking first at any size would stall other writers for over the promised 3 s.

**What is left.** A larger copy, and one whose source is written directly or is another key, still gets 503 after ten replacements or 10 s.

**Test.** `TestALinkedCopyOntoItselfIsNotStarvedByOtherWrites` in `internal/s3api`, which fails without the fix.

**Cost.** None for a copy that wins. After a loss, the key's other writers wait for three more trips and the bytes.
