# A date that a refused condition has moved on can hide an edit from a sync

**State:** fixed, but for a second write that is a repeat, or has already taken over a second. **Found by:** reading, while [dates in the future](date-lies-in-the-future.md) were mended.

**How it shows.** A key is written twice in one second, and its file is edited in that second too. Before the sync, some client's `If-Unmodified-Since` is refused for the shared second. The version is then dated in the next, and looks newer than the edit.

**Cause.** Let two versions be written and answered within the second T, and the first be read.

1. A date never goes back, so the second version's is T or later.
2. If it stays T, both holders send the same condition. That then passes for both, which mixes versions, or for neither, for good. P121 forbids each.
3. If it becomes later than T, it is later than an edit within T.

So the second write must not be answered within T. The same argument forces the one 412 that its holder gets: to spare that, the date would have to move for every such version, and [hide edits with no condition at all](date-lies-in-the-future.md).

| option | outcome |
| --- | --- |
| Hold that answer until its second ends | Chosen. One client's overwrites of a key fell from 6.9 to 2.1 a second, in one run of 20 each. Such a PUT took 18 trips' time in `TestEachWriteWaitsForSoManyTripsToTheBucket`. |
| Move the date only in HEAD and GET, since syncs use listings | A listing after a HEAD would then show it going back. |
| Mark a version only if the one before was read | Every read of a new object would have to be recorded, and the case above remains. |

**Fix.** The answer to a PUT, copy or Complete whose version shares its second waits until that ends. The version shows at once, so writers do not queue. This was first declined for its cost, and taken when a tester who checked the argument objected.

**What is left.** No answer is held beyond 2 s after its request's arrival, or it could pass the 3 s that are promised under a fault. So a slow write, or an agent's repeat, can still be dated after its answer.
A tester of this fix showed the same for a Complete that its client repeats while the first answer is held: all of ten were dated 0.15 to 0.35 s after the repeat's answer. The hold goes by the result's date, which a repeat lacks. Looking that up was not tried, and no test has this case.

**Tests.** `TestARefusedConditionDatesNoVersionAfterItsWrite` in `internal/store` fails without the fix. `TestARefusedConditionDatesNoVersionAfterItsSlowWrite` is expected to fail.

**Cost.** As in the table. With 20 writers on one key, the slowest of 200 PUTs took 1.09 s. A new key waits too if another of its slot, one of 4,096, was written and deleted in that second.
A held answer comes after its intent is settled, so tests with hot keys meet an acknowledged but unsettled write less often.
