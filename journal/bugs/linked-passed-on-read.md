# A linked read that was passed on did not outlive its gateway, or its connection to the bucket

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** Through an agent, a read with `partNumber` hung while its gateway was paused. Once [young objects](linked-versions-of-one-second.md) were passed on too, a tester saw their downloads break with a gateway or a connection, and copies of them get 400 IncompleteBody.

**Cause.** Such a read had no ticket, and nothing asked the bucket again. Its early end was taken for the client's.

**Fix.** The answer's own headers give the version. An agent gets a ticket for it, which any gateway serves through the data path. A body that breaks or stalls is asked for again from where it was, and any error of it counts as the bucket's.

**Test.** `TestAReadThatIsPassedOnGivesAnAgentATicketForItsBytes` and `TestAReadOfAYoungObjectOutlivesItsConnectionToTheBucket` in `internal/s3api`, which fail without the fix.

**Cost.** Resuming waits until the object is two seconds old.
