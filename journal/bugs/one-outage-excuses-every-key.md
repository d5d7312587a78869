# One link's outage let another's objects be served after their KMS key was disabled

**State:** fixed. **Found by:** a tester of clients, who did not write the code.

**How it showed.** While one link was silent, 17 of 20 first reads of another got their bytes, though its bucket refused promptly.

**Cause.** All links shared one checker, and one unanswered question stopped all others for 10 s. So could one stalled object or server.

**Fix.** Each link has its own. After a silence, questions are still sent, a read waits until its own is 250 ms old, and any answer ends the silence.

**Test.** `TestOneSilentObjectExcusesNoOther` in `internal/s3api/kmscheck`, which fails without the fix.

**Cost.** In a real outage under KMS, reads of an old object wait up to 250 ms once in 12 s.
