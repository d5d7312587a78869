# Writes that failed in an outage of the catalog stopped the sweep

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** 220 PUTs or parts lost the catalog while their bodies arrived. Their segments were so many orphans that the brake held, and they stayed.

**Cause.** A blob was reported as abandoned only if its body had failed, and a part only if it had not been announced.

**Fix.** Every write that fails is reported, unless the log has judged it and released its bytes. That is safe whatever became of the commit: condemning does nothing to a blob that is committed already.

**Test.** `TestWritesWhoseCommitsFailedDoNotStopTheSweep` in `internal/metadata/gc`, which fails without the fix.

**Cost.** A tombstone for a day for each such write.
