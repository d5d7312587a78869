# An agent kept each ticket twice, and passed its memory limit

**State:** fixed. **Found by:** a tester, who repeated [an earlier case](many-parts-exhaust-memory.md).

**How it showed.** With 1,000 stalled readers of an object of 5,000 parts, an agent had 259 and 262 MB resident in two runs of four, for a limit of 256 MB. Its garbage collector ran 40 times a second.

**Cause.** A download's first ticket stayed in memory beside the renewed one, and only one was counted. It had been deleted from the answer's header, but `net/http` keeps the values of all headers in one array.

**Fix.** The value is cleared too. That case then peaked at 227 MB, in one run.

**Test.** `TestAnAnswersHeaderDoesNotKeepItsTicketInMemory` in `internal/agent`, which fails without the fix.

**Cost.** None.
