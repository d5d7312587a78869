# At the bucket's rate limits, the leader's look for segments made cold reads fail

**State:** fixed. **Found by:** a tester, before any release had it. It came with [that look](gateway-led-to-a-copy.md).

**How it showed.** With 500 small writers and 100 cold readers, at 3 % of S3's rates, some reads got SlowDown after 29 s. Some writes got ServiceUnavailable, where SlowDown is promised.

**Cause.** A HEAD counts against the limit for reads. One that was throttled was repeated at once, while the readers' window gave way.

**Fix.** The HEADs have a window of their own, which narrows further than the readers' and opens more slowly. A write whose segments or entry cannot be found in time for the rate limit gets SlowDown.

**Test.** `TestConfirmationsGiveWayAtTheRateLimitForReads` in `internal/metadata/identity`, which fails without the fix.

**Cost.** Reads and writes now share the limit for reads. In two runs of that case no read failed, the longest waited 20 s, and 1,337 and 1,273 writes succeeded. At 11bfd11 that was 13 s, and 3,132 writes.
A window that narrowed to two left 304 writes, and was not kept.
