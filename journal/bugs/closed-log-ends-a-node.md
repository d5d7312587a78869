# A node died when the reader of its log did

**State:** fixed. **Found by:** a tester.

**How it showed.** The pipe behind standard error was closed. Every member and gateway died of SIGPIPE at its next line.

**Cause.** Go ends a program that writes to a broken standard error. Only a gateway with `--access-log -` ignored the signal.

**Fix.** Every node ignores it. Its lines are then lost.

**Test.** `TestANodeOutlivesTheReaderOfItsLog` in `cmd/mayfly`, which fails without the fix. The tester's case holds.

**Cost.** None.
