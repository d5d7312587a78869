# The documents denied known losses, and contradicted each other

**State:** fixed. **Found by:** a review of 505ead59, by somebody who did not write it.

| how it showed | fix |
| --- | --- |
| The README said that no known issue loses data. The page of limits held choices and bugs. | The README names each open loss and wrong answer. A limit stays only with the reason why no store could do better. |
| The list of promises and the guides disagreed on linked copies, a key's first roles, a linked key's SlowDown and a lost object of the log. | The stronger promise stands. The product was fixed, or [the gap is an open bug](promises-that-fall-short.md). |
| They also disagreed on late writes and on clocks. | [The list has gained the design's exceptions](late-write-without-a-sign.md), which is no fix. |
| Figures were rounded kindly: the budget's tenth, the bill's 5 %, and the gains at the peak. | They are as measured. |
| The list lacked 39 promises, had lost clauses, and used P137 twice. | P173 to P211 are new, the clauses are back, and the reuse is noted. [The earlier list](../promises-at-505ead59.md) is kept. |
| No guide said that [samtools can hide a refused write](samtools-hides-a-refused-write.md), and [rclone failed under the guide's policy](rclone-cannot-write-its-prefix.md). | Those entries have the fixes. |

**Cause.** Each promise stood in several documents, and a change mended only one.

**Test.** `TestTheDocumentsPointToWhatExists` finds what dangles, but no test can tell whether a sentence is true. **Cost.** None.
