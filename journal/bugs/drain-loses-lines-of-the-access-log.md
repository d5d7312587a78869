# An orderly stop lost lines of the access log

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code.

**How it showed.** Of 80 transfers that outlasted the drain, the log had 57 to 78, and did not mark the GETs as broken.

**Cause.** Closing the server does not wait for its handlers, and the log made its last write meanwhile.

**Fix.** The drain waits up to 2 s for them, and a body that it cut counts as broken.

**Test.** `TestADrainWaitsForTheHandlersThatItCutsOff` in `internal/cluster/network/connlimit`, which fails without the fix.
`TestADrainWaitsForAHandlerThatIsSlowToEnd` in `internal/cluster/network/connlimit` shows the handler that takes longer, and is expected to fail.

**Cost.** A stop can take 2 s longer. The line of a handler that takes longer still is not counted as lost.
