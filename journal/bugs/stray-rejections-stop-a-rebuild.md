# A few 403s or 404s kept a rebuild from ending

**State:** fixed. **Found by:** a tester, whose proxy rejected a tenth of the members' requests. The store was still away after 48 s, where as many 500s cost 9 s.

**Cause.** One rejection ended a request, and one failed request threw away its batch of up to 256 entries. The members' own records were not even asked for again after SlowDown.

**Fix.** A rebuild, a view, a salvage's reads of the log, and a member's reads of its epochs and checkpoints believe a rejection only after five in a row (`backing.WithRejectionsRepeated`).
A batch keeps the entries that it has read, and asks again only for the others, for as long as each round brings some (`history.FetchMany`).

With 900 entries, a calm rebuild took 9 s. With a tenth of all requests rejected it took 9 or 10 s, and with three tenths 16 and 28 s. The rest is the guard's check, whose rejection still fails a Create.

**A design that lost.** Repeating all of a member's requests, the appender's too. The appender begins a new streak after any error anyway, and the simulation could no longer end a streak by one 403, so two planted bugs went uncaught.

**Cost.** A lasting rejection is reported a third of a second later, and a member that lacks a right exits about 3 s later.

**Tests.** `TestStrayRejectionsStopNeitherARebuildNorAView` and `TestAReplayKeepsTheEntriesOfABatchInWhichSomeHaveFailed`.
