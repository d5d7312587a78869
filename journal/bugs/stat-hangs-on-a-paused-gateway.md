# `mayfly stat`, `warm` and `evict` hung on a paused gateway

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** `stat` was still waiting after 45 s.

**Cause.** Their client had no limit, since the work may rightly take long.

**Fix.** The gateway sends a line of progress at intervals whether there is any or not, and the client gives up after 10 s without one.

**Test.** `TestAnOperatorsCommandGivesUpOnAPausedGateway` in `internal/admin`, which fails without the fix.

**Cost.** None expected, and none was measured.
