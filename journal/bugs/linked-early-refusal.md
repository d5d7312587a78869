# A linked PUT that the bucket refused early got 503 in place of the refusal

**State:** fixed. **Found by:** a tester.

**How it showed.** Of 60 PUTs of 3 MiB whose condition failed on versitygw, 23 and 38 got 503, and the gateway logged that the bucket could not be used.

**Cause.** versitygw answers when the headers arrive, and hangs up. The write of the body failed before net/http had read the answer, and that error was reported.

**Fix.** A write that fails waits up to a second for the answer to be read (`guardedConn.Write`).

**Test.** `TestARefusalIsHeardThoughTheBucketHangsUpOnTheBody` in `internal/linked`, which fails without the fix.

**Cost.** A connection that breaks without an answer may be reported a second later.
