# A node whose log was not being read stopped working, and such a member stopped all writes

**State:** fixed. **Found by:** a tester.

**How it showed.** The reader of one member's standard error was stopped, as journald is on a stuck disk. Once that member was elected, it led and
never appended, so every PUT got 503. Such a gateway hung its PUTs and `/readyz`.

**Cause.** Each line was written by the goroutine that logged it, at times under a lock.

**Fix.** Gateways, members and agents log through a queue (`base/logqueue`). A line waits 20 ms to be written, and while the log is behind, none
waits. Beyond 4,096 lines they are dropped, and their number is logged afterwards.

**Test.** `TestANodeEndsThoughNobodyReadsItsLog` in `cmd/mayfly`, which fails without the queue, and
`TestAStuckLogHoldsUpNobodyAndEveryLineIsAccountedFor`.

**Cost.** A stuck log loses lines. The trace of a crash does not go through the queue.
