# A date that a refused condition has moved on can hide an edit from a sync

**State:** open. **Found by:** reading, while [dates in the future](date-lies-in-the-future.md) were mended.

**How it shows.** A key is written twice in one second, and its file is edited in that second too. Before the sync, some client's `If-Unmodified-Since` is refused for the shared second. The version is then dated in the next, and looks newer than the edit.

**Why it is open.** Let two versions be written and answered within the second T, and the first be read.

1. A date never goes back, so the second version's is T or later.
2. If it stays T, both holders send the same condition. That then passes for both, which mixes versions, or for neither, for good. P121 forbids each.
3. If it becomes later than T, it is later than an edit within T.

So the second write must not be answered within T. The same argument forces the one 412 that its holder gets: to spare that, the date would have to move for every such version, and [hide edits with no condition at all](date-lies-in-the-future.md).

| option | outcome |
| --- | --- |
| Hold that answer until its second ends | Built, and it ends this bug. But one client's overwrites of a key fell from 6.9 to 2.1 a second, in one run of 20 each. Such a PUT took 18 trips' time in `TestEachWriteWaitsForSoManyTripsToTheBucket`, which breaks the promise of trips for every user. |
| Move the date only in HEAD and GET, since syncs use listings | A listing after a HEAD would then show it going back. |
| Mark a version only if the one before was read | Every read of a new object would have to be recorded, and the case above remains. |

So a fix exists, and has not been taken. A tester who checked this argument agrees that only holding the answer ends the bug, and thinks it worth its cost. No fault test has run with it.

**Test.** `TestARefusedConditionDatesNoVersionAfterItsWrite` is expected to fail.
