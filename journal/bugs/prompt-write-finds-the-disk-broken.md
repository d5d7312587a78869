# A prompt write gets SlowDown because the scratch folder has gone

**State:** fixed. **Found by:** a tester of overload, who did not write the code.

**How it showed.** With `--scratch-dir` removed and twelve slow senders about, a prompt PUT got SlowDown. With the fix, none of 154 did.

**Cause.** Beside slow senders, a stripe that would have to wait is received on the disk. The disk counted as sound until a write had failed on it, and again 10 s later, so prompt writes served as its probes.

**Fix.** Such a stripe first checks the disk, before any of it is read. If that fails, it waits for memory. A probe on a timer would have left a gap after each break.

**Cost.** One more temporary file for each stripe that starts on the disk. A disk that breaks or fills in the middle of a stripe still fails that write.

**Test.** `TestAPromptWriteDoesNotFailForAScratchFolderThatHasGone` in `internal/datapath`.
