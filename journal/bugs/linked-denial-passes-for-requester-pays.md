# After a passing denial, a link answered 403 "Requester Pays"

**State:** fixed. **Found by:** a tester who did not write the code.

**How it showed.** A bucket denied a gateway for a moment. For a second after that, reads and writes got a 403, which no SDK repeats.

**Cause.** One denial, and then one success of a request that offered to pay, passed for proof.

**Fix.** A bucket must show that four times in a row before it is newly taken for Requester Pays. `x-amz-request-charged` is no help, since it comes only with a success, and the key that is read is absent.

**Cost.** Six more requests when such a link opens.

**Test.** `TestADenialThatEndsIsNotTakenForRequesterPays` in `internal/s3api` fails without the fix.
