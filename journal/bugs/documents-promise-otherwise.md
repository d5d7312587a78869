# The documents denied known losses, and contradicted each other

**State:** fixed. **Found by:** a review of 505ead59, by somebody who did not write it.

| how it showed | fix |
| --- | --- |
| The README said that no known issue loses data. The page of limits held choices and bugs. | The README names each open loss and wrong answer. A limit stays only with the reason why no store could do better. |
| The list of promises and the guides disagreed on linked copies, a key's first roles, a linked key's SlowDown and a lost object of the log. | The stronger promise stands. The product was fixed, or [the gap is an open bug](promises-that-fall-short.md). |
| They also disagreed on late writes and on clocks. | [The list has gained the design's exceptions](late-write-without-a-sign.md), which is no fix. |
| Figures were rounded kindly: the budget's tenth, the bill's 5 %, and the gains at the peak. | They are as measured. |
| The list lacked 39 promises, had lost clauses, and used P137 twice. | P173 to P211 are new, the clauses are back, and the reuse is noted. [The earlier list](../runs/promises-at-505ead59.md) is kept, and so is [the one that it was brought up to](../runs/all-promises-at-505ead59.md). |
| No guide said that [samtools can hide a refused write](samtools-hides-a-refused-write.md), and [rclone failed under the guide's policy](rclone-cannot-write-its-prefix.md). | Those entries have the fixes. |

**Cause.** Each promise stood in several documents, and a change mended only one.

**Test.** `TestTheDocumentsPointToWhatExists` finds what dangles, and `TestEachKnownIssueHasItsExpectedFailure` an open bug without its row or its test. But no test can tell whether a sentence is true. **Cost.** None.

**A second reading**, by an engineer of the checks who wrote none of those pages, found that the table of faults still promised only "right or 503" for one lost object of the log. It now has P41's promise.
The README had mixed two limits in with the open bugs, and left out the others that lose data. It now names them apart. That reader also went through the limits that [the earlier check](../test-changes.md#dates-and-late-writes) had left out:

| limit | verdict |
| --- | --- |
| a bucket that is put back is believed | Sound, but it took too much: two members sync each note, so the loss of two disks is enough for writes that the third had not synced |
| both copies of a checkpoint's part | P41 allows the 503. But "nothing else has those records" was false: a member's old tables may, and it discards them at its start |
| salvage and keys that no entry names | Sound: nothing is left that names them |
| a catalog that is falsely declared stopped; a disabled key in an outage | Sound only as the price of P29, reads in an outage. The page's heading had claimed more, as it did for a slow clock behind a proxy |
| linked servers other than S3; the wait of 1.2 s | Neither breaks a promise: both are stated in P137 and in the guide |
