# The date of a signature refused writes that nobody had given up

**State:** fixed. **Found by:** a tester and `TestThePromisesHoldWhileClocksAreWrong`, before any release had it.

**How it showed.** With no fault, samtools' Complete got 503 if the same access key had touched its output meanwhile. It does not retry, and exits with 0. And while gateways' clocks were wrong, the checker's clients got 503.

**Cause.** [The rule](late-write-of-a-direct-client.md) took a date for the time of sending. But htslib signs with one date for a minute. The Go SDK sets its clock by each answer's `Date`, so a gateway that was slow made its clients look late.
And a client whose lag was steady had its writes recorded by their arrival, which refused its own next one.

**Fix.** htslib's dates are not compared, and the Go SDK's get a second more. A Complete counts as no older than the parts that it names. A gateway whose clock differs from the bucket's takes the bucket's for `Date` and for a request's arrival.
A write is always recorded by its own date. Also, a copy that moves bytes is now compared with its source's date, as a plain copy was.

**Test.** `TestClientsWhoseDatesAreEarlyByHabitAreNotRefused`, `TestACompleteByASlowClockUndoesNoLaterCallOfThatClock` and `TestALateCopyThatMovesBytesTakesNoLaterSource` in `internal/s3api`, and
`TestThePromisesHoldWhileClocksAreWrong` in `test`, which fail without the fix.

**Cost.** A write of htslib's that is held up behind a live socket is not recognised.
