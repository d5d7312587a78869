# Overlapping reads of a busy linked key can be told one date for two versions

**State:** settled by [one rule for dates](../one-rule-for-dates.md): a date names no version, and no read waits for one. **Found by:** reading, while [the case of an upload in parts](linked-upload-is-dated-by-its-start.md) was mended. A tester of the promises, who did not write the code, then showed it on real programs in 4 of 4 runs, also at 505ead59.

**How it shows.** A key is written twice in one second, and again in the next. Two reads begin in the first second, and each finds another version. Both are told that second's date, as at the bucket itself.

**Cause.** A read [waits for its version's second to end](linked-unmodified-since.md), and asks again. If the key has a later date by then, it serves what it first found, which need not be the last version of its second.

**What cannot follow.** Such an answer is sent only once the key has a later date. So every request that begins after it sees a later one: no condition passes on the shared date, and a sync that compares dates copies the key again.
Only a client that joins ranges which it asked for at once, by their dates and not their ETags, is misled.

| option | verdict |
| --- | --- |
| Serve only the last version of a second | Built. While a key is written every 100 ms, that version is gone before its second is known to have ended. The read in `TestAReadOfABusyKeyWaitsOnceAndGetsADateThatNoLaterVersionHas` never returned. A bound would turn that into 503 for every read of such a key, which S3 answers. |
| Tell the version an earlier date, as a copy's answer does | That date may have been told for a version before it. There are more versions than seconds. |
| Have the gateways agree on one version for each second | Not built. Each read would have to consult that record, and the loser cannot get the winner's bytes, since the bucket has replaced them. So it must try the next second, and can lose again. |

So while a read must end 1.2 s after it found its version, and tell the bucket's own date, two of them can share one.

**Checked** by a developer of the log, who did not write this argument, by reading. It holds. A tester of the promises found the same case on real programs, in 4 of 4 runs, as with 505ead59, and in none of 4 without the third write.

**Cost.** None.

**Test.** `TestNoConditionPassesOnTheDateThatAReadOfABusyKeyIsToldAtOnce` in `internal/linked`.
