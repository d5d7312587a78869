# A gateway that was refused only its reads of the log stayed ready, and acknowledged nothing

**State:** fixed. **Found by:** a tester, before any release had it.

**How it showed.** Its writes took effect and got 503, and agents went on sending it half of theirs.

**Cause.** A gateway [reads each write's entry](gateway-led-to-a-copy.md). Those reads were not watched, and its probe read another folder.

**Fix.** They count as evidence, and the probe reads a key under `log/`.

**Test.** `TestTheBucketIsLostIfOnlyTheReadsOfEntriesAreRefused` in `internal/gateway`, which fails without the fix.

**Cost.** None expected, not measured.
