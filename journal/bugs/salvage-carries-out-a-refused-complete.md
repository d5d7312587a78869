# Salvage carried out a Complete that had been refused just behind a checkpoint

**State:** fixed in format 7: [salvage judges nothing after a loss](../salvage.md#format-7-salvage-never-guesses), so the key is in doubt. The rest of this entry is about the salvage before that. **Found by:** a tester, who also wrote the fix.

**How it showed.** A gateway had read an upload's parts, and waited 3 s for a listing. Meanwhile the upload was aborted, or completed through another gateway, or a part was sent again, and then a checkpoint was written.
The log refused the slow Complete. Later an entry of another key was lost with its copy. Salvage applied that Complete, and reported only a `Doubt`.
The key then named bytes that had been collected, in all five cases of `test/recorder/mishaps.py OUT SEED doubled`. One was a deleted key. Where a part had been sent again, the gateway's second Complete had been acknowledged,
but salvage took it for a repeat, and listed the good part as `Discarded`. Without the checkpoint the first four cases held; the fifth was not tried so.

**Cause.** Salvage accepts a Complete without a record of its upload or its parts, since a lost entry may have made them. It knew only of the aborts, Completes and later attempts that it had replayed itself, and of no expiry.

**Fix.** It also believes the checkpoint (`catalog/salvage.go`, `salvage_judge.go`). An upload has ended if a version there has its content, and a blob that is released there can be named by no Complete.
What was collected before the checkpoint has left no record, so a Complete whose bytes are gone stays refused, unless that would leave an upload open that can never be completed.
An upload of up to 4 KiB has no blob, so its Complete now carries a forecast. That needs no new format.

**Test.** `TestSalvageCarriesOutNoCompleteThatWasRefusedForWhatTheCheckpointHolds`, `…OfATinyUploadThatHadEnded` and `…OfAnUploadThatHadExpired` in `internal/metadata/commitlog`, which fail without the fix.

**Cost.** Salvage remembers the content id of each version in the checkpoint, and looks for the segments of each Complete that lacks its records. A tiny upload's Complete reads three more keys in a trip that it made anyway.

**What remains.** The refused Complete of an upload of up to 4 KiB can still be applied, and reported as a `Doubt`, if an earlier release logged it, or if the abort, the checkpoint and the lost entry all came between its forecast and its entry.
So can one whose tiny part was sent again before the checkpoint. Such an upload leaves no trace by which its end could be told from a lost beginning, and refusing them all would lose acknowledged ones.
`TestSalvageCompletesNoTinyUploadThatHadEndedWithoutAForecast` is expected to fail. An abort in the lost entry is itself lost, as before.
