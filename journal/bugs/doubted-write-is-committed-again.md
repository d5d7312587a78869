# A write that is in doubt is committed again, and shares uncounted bytes

**State:** fixed. **Found by:** a tester of the core, who did not write the code.

**How it showed.** A rebuild put some PUTs in doubt while their gateway was still at work. That committed them again, and answered 200. The needless candidates were deleted, and 7 of 8 keys then gave 503.

**Cause.** The rebuild left no receipt for such a write, so that nobody would hear that it had succeeded. Its second try therefore counted as new, and gave the candidate's bytes a second name without counting it.

**Fix.** It leaves a refusal as the receipt. The client gets 503, and its next attempt brings bytes of its own. It costs nothing. The only other place that makes a candidate of a live write, `keepAside`, already did so.

**Test.** `TestAWriteThatWasPutInDoubtIsNotCommittedAgain`.
The tester's script reached the doubt through [another bug](rebuild-believes-an-empty-server.md), so with that fixed it stops at the rebuild's 503.
