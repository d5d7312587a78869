# A write that gave way was told a date for which the other version was "not modified"

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A copy that rewrites its bytes lost to a later PUT under Thomas's rule, and was answered with its own gateway's time. `If-Modified-Since` with that date gave 304 for the other bytes.

**Cause.** The catalog did not date a write that gave way.

**Fix.** It is told a date just before the current version's, or that date itself if it is marked as shared. If the key is absent, it is dated like a version that was deleted at once.

**Test.** `TestAWriteThatGivesWayIsToldADateOfItsOwn` in `internal/store`, which fails without the fix.

**Cost.** None expected, not measured. Format 3.
