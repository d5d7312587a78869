# Salvage reported one lost entry, and gave up 52 more

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code.

**How it showed.** Members that had noted entry 56 were started on an early copy of the bucket, which also lacked entry 4. Salvage reported only that one, and accepting it voided the notes.

**Cause.** The rebuild stops at the first loss, before it has compared the notes, and salvage knows of them only from its reason.

**Fix.** Every such reason names the furthest note. Salvage lists all entries up to there as lost, and numbers its checkpoint beyond them.

**Cost.** None.

**Test.** `TestSalvageReportsTheEntriesThatOnlyAMemberHasSeen` in `internal/metadata/salvage`.
