# A clock that was 1 to 2 s behind was refused again and again

**State:** fixed. **Found by:** a tester of the core, who did not write the code. [An earlier fix](late-write-on-a-prompt-connection.md) had named it as its cost.

**How it showed.** Two clients shared an access key and an object. One's clock was 1.5 or 1.9 s behind, and 9 to 15 of its 25 to 33 PUTs on one connection got 503.

**Cause.** In whole seconds its lag is 1 and 2 in turn, and each 1 ended the proof that it was steadily behind.

**Fix.** A connection also keeps its least lag in milliseconds. Once it has been behind, a write that is less than a second above that counts as on time. One that arrives after a call of 2 s later by the same clock is always further above.
To let a lag of 1 keep the proof, in whole seconds, would bring that earlier loss back.

**Test.** `TestAClockThatIsUnderTwoSecondsBehindProvesItself` in `internal/s3api/clientconn` fails without the fix. In the tester's case, 1 of 69 to 76 PUTs is now refused.

**Cost.** Two more numbers in the header in which agents keep the lag. Earlier gateways ignore them.
