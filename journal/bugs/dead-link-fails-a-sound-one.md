# One linked bucket that was cut off failed the cold reads of all others

**State:** fixed. **Found by:** a tester, attacking [the line for slow buckets](cold-reads-fail-hot-ones.md), which caused it.

**How it showed.** With one link cut under 12 downloads, 18 of 60 reads of another got 503. Beside a slow link, one took 32 s.

**Cause.** All links shared one line. Every cold read joined it once it was behind, and a turn that found its bucket gone failed all that waited.

**Fix.** Each linked bucket has its own line. They share the quarter of the memory, and each may always have one turn.

**Test.** `TestALinkedBucketThatIsGoneHoldsUpNoReadOfAnother` in `internal/datapath`, which fails without the fix.

**Cost.** The turns may exceed that quarter by one ration for each further link. Not measured.
