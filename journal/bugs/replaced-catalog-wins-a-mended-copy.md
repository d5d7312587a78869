# A replaced catalog acknowledged a write that its successor had cancelled

**State:** fixed. **Found by:** an engineer who was writing down why [a resolved intent is never cancelled](late-entry-cancels-an-acknowledged-write.md).

**How it showed.** In a test of the package. A catalog that was falsely declared stopped answered a PUT with success, and the new catalog had no such key.

**Cause.** A rebuild stops the old catalog by taking the key of the next entry's copy, so that nobody wins that number outright. But "outright" meant that both keys held the appender's bytes.
If the old leader's original landed first, the new leader found it, overwrote the empty copy with it, and cancelled its intent. The old leader's request for the copy then got 412, read its own bytes,
and went on without looking for a later epoch. From there on nothing stopped its appends.

**Fix.** `history.CreateEntry` counts a number as won outright only if the bucket says that the caller's requests created both objects. After a 412 with equal bytes, the appender lists `epochs/` first.

A tester of the fix, who did not write it, then lost a write on the real programs through a gap's filler. All leaders make the same one, and it relied on a listing from before it existed. A filler that is not won outright now starts the catch-up again.

**Test.** `TestAReplacedCatalogDoesNotTakeAMendedCopyForItsOwn` and `TestAReplacedCatalogDoesNotTakeItsSuccessorsFillerForItsOwn` in `internal/metadata/commitlog`, which fail without the fix.

**Cost.** One listing for an entry whose first try landed, but was answered later than its hedge, or never.
