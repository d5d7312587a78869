# A clock that was 1 to 2 s behind was refused again and again

**State:** open. **Found by:** a tester of the core, who did not write the code. [An earlier fix](late-write-on-a-prompt-connection.md) had named it as its cost.

**How it showed.** Two clients shared an access key and an object. One's clock was 1.5 or 1.9 s behind, and 9 to 15 of its 25 to 33 PUTs on one connection got 503.

**Cause.** In whole seconds its lag is 1 and 2 in turn, and each 1 ended the proof that it was steadily behind.

**Tried, and undone.** A connection also kept its least lag in milliseconds. Once it had been behind, a write less than a second above that counted as on time. That left 1 refusal in 69 to 76 PUTs.
But a tester of the fix, who did not write it, delivered three writes 1.7, 2.1 and 2.5 s after their dates, with right clocks. The third revived a key whose delete was signed 2 s after it, in 6 of 6 runs.
A clock that is 1.6 s behind gives just those lags. So any proof of such a clock also admits such a proxy, and a longer proof only makes that rarer. A refusal is the lesser harm.

**Test.** `TestAClockThatIsUnderTwoSecondsBehindProvesItself` in `internal/s3api/clientconn` is expected to fail.
