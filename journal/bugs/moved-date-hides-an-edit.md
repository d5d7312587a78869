# A date that a refused condition has moved on can hide an edit from a sync

**State:** open. **Found by:** reading, while [dates in the future](date-lies-in-the-future.md) were mended.

**How it shows.** A key is written twice in one second, and its file is edited in that second too. Before the sync, some client's `If-Unmodified-Since` is refused for the shared second. The version is then dated in the next, and looks newer than the edit.

**Why it is open.** Without the move, no condition by date could ever pass for that version. Only holding each quick overwrite back for up to a second would satisfy both.

**Test.** `TestARefusedConditionDatesNoVersionAfterItsWrite` is expected to fail.
