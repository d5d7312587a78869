# Clients that did not read their answers took every place for linked requests

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** Sixty clients sent DeleteObjects and read nothing. Other users' requests got SlowDown.

**Cause.** A batch held its 32 places until its answer had been sent.

**Fix.** It gives them back when its deletes are done.

**Test.** `TestAnAnswerThatIsNotReadHoldsNoPlaces` in `internal/s3api`, which fails without the fix.

**Cost.** None expected, not measured.
