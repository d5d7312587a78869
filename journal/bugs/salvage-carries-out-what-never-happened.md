# Salvage carried out a copy that had got 412, and gave another bytes that it never had

**State:** fixed, but for [an earlier release's log](salvage-guesses-in-an-older-log.md). **Found by:** review of ced245f.

**How it showed.** The lost entry had overwritten a key. Later copies of that key were judged against the older version. Salvage called them doubts, and applied them.

**Cause.** The log holds requests and not outcomes, and where it had no evidence salvage judged as though the lost entries had never been.

**Fix.** A copy, or a request with a condition, that rests on a key which a lost entry may have changed is left out and reported. Its key stays as it was, and [the other bytes are kept](salvage-of-a-lost-move.md). A write without a condition that the lost write may have overtaken is still applied and reported: the lost write is undone in any case, and without it the outcome is one that its client had to expect.

At first that left out every plain copy of an older key, and a tester found that one unrelated lost entry undid all later moves. A rule that went by what had been collected [misled](salvage-copies-a-replaced-version.md), so such commands now [log what they found](salvage-leaves-out-a-right-copy.md). And a key whose earlier bytes are gone is not put back.

**Test.** `TestSalvageCarriesOutAMoveWhoseBytesOutlivedTheLoss` and `TestSalvageCarriesOutNothingThatMayNeverHaveHappened` in `internal/metadata/commitlog`, which fail without the fix. The random histories now demand that no key holds what it never held.

**Cost.** Salvage cannot tell which keys a lost entry changed, so in a log before format 4 it also leaves out copies and conditional requests that were right. Each is reported. If it was half of a move, the bytes are among those kept.
