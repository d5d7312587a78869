# A call that boto3 had given up passed for one with a slow clock, and undid a later call

**State:** fixed. **Found by:** a tester.

**How it showed.** A proxy that was cut off from the gateway kept three attempts of a call, and then sent them on one connection. 13 of 16 such calls revived a deleted key or removed an acknowledged PUT, although each arrived 10 s after its date. With broken connections at the right moments, a fourth attempt did the same on connections of its own.

**Cause.** The gateway took a lag that stayed the same for 2 s on one connection, or four attempts in step with its refusals, for a clock that is behind. Neither shows that the client is still there. Earlier fixes had only made the patterns narrower.

**Fix.** Both rules are deleted, with the lag that agents kept for each client. [Only an echo of our own refusal is believed](../slow-clocks.md) (`s3api/late.go`).

**Cost.** It is in availability, and only for a client whose clock is 2 s or more behind and who changes an object that another has just changed with the same access key.

| client | before | now |
| --- | --- | --- |
| botocore and the Go SDK | one 503 for each connection | one 503 for each such write, which takes 2 s for the Go SDK |
| any other, botocore without a read timeout, or behind a proxy that replaces `Date` | one 503 for each connection, or three for each call | refused until its date has passed the other write's. Four attempts cover a clock that is 6 s behind. If the other client never stops writing that object, it is never served |

A tester measured boto3 with a clock 6 s behind. Beside a writer of 2 to 3 PUTs a second, 8 of its 27 PUTs failed all five attempts, where none of 313 had. And after one other write, a loop of PUTs of that key went on getting one 503 each. A request with later writes on two of its keys gets no stamp, and waits for its clock.

The header `Mayfly-Lag` is gone, and `Mayfly-Late` is new. Either side ignores the one that it does not know.

**Tests.** `TestNoLagPaceOrTTLMakesALateCallPassForASlowClock` and `TestASlowClockSucceedsAtTheAttemptThatEchoesItsRefusal` in `internal/s3api` fail without the fix. `TestClients/slow-clocks` in `test/clients` drives the real boto3, directly and through agents.
