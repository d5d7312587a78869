# A pause of an agent broke its downloads

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** After an agent had been paused for 26 s, eight of ten downloads broke off and two got 503, though every gateway was well.

**Cause.** A search for a gateway gives up after 25 s, and counted the agent's own pause.

**Fix.** A search looks at its clock every 50 ms, and counts no more than half a second for any one gap.

**Test.** `TestASearchDoesNotCountAPauseOfItsAgent` in `internal/agent`, which fails without the fix.

**Cost.** None expected, and none was measured.
