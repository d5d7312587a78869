# A gateway served a linked object that a long Complete had replaced under a new immutable prefix

**State:** fixed. **Found by:** a tester.

**How it showed.** A prefix was added while a Complete under it took 390 s, on a server that sends spaces as S3 does. The Complete was acknowledged, and one gateway served the old object until its restart.
So it went with a join of 80 s on versitygw, when the prefix was added in the upgrade to format 5.

**Cause.** [After a new declaration](linked-prefixes-differ-in-a-rollout.md) a gateway waits six minutes, and remembers no key with a noted join. But a Complete on S3 had no note, and no bound once its answer had begun.
And under a link's first declaration nobody looked for the note.

**Fix.** Every Complete is noted, and the note is always read before a key is remembered. An earlier release notes none on S3. So a Complete that it had sent before it was stopped counts as a direct writer's, which the operator's promise must allow for.

**Test.** `TestAKeyIsNotRememberedWhileACompleteFromBeforeItsPrefixIsAtWork` in `internal/linked`, which fails without either part.

**Cost.** On S3 each Complete costs two more commits, and a full catalog refuses it. One of unknown fate leaves its note until a Complete of that key succeeds, and under a prefix each read of the key then needs the bucket.
One more read of the catalog for each object that is remembered. Not measured.
