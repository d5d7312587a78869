# Warm reads under an immutable prefix did not outlast an outage

**State:** fixed in part. **Found by:** two testers who did not write the code.

**How it showed.** They got 503 on any gateway but the one that had warmed the object, and after a reader had been added. By reading, so they did for six minutes after each restart, once the prefixes had ever been changed.

**Cause.** Each gateway knew only the HEADs that it had sent itself. Any edit of a link forgot them. And each gateway timed the handover of prefixes from its own start.

**Fix.** A gateway that gets no answer from the bucket asks the others, who answer for the same endpoint and declaration only (`linked/remembered.go`). Telling all gateways at `warm` would miss those that start later, and objects that reads have warmed.
[Readers change in place](links-file-stops-revoking.md). A finished handover is noted in the catalog.
A gateway that starts during the outage cannot open the link, since it cannot tell the bucket from the store's own. But it serves what the others remember, once one of them says that it has opened the same endpoint with the same credentials.
To open the link on their word was rejected: its own resolver might lead elsewhere, and it would then write there.

**What is open.** A tester of this fix found that the 503 is back once each gateway that had looked the object up has restarted, since the others keep nothing.

**A fix that was undone** (310fc2d9). Each answer was also written, in the background, to one of 4,096 notes of the catalog, and read while the bucket failed. Warm objects then outlasted a restart of all gateways.
But its tester showed that a note revived rights. A gateway answered 403 or 404, and at the bucket's next SlowDown gave all the bytes again, even to a new reader under narrower credentials.
Those four cases could be patched. But a note's removal can fail, or die with its gateway, so each denial would have to wait for a commit to the log. The old 503 is the lesser bug.

| option | verdict |
| --- | --- |
| Keep a recalled answer while the outage lasts | It helps only if somebody asked before the restart. |
| Hand the answers from gateway to gateway | They would outlive a denial in the same way. |

That tester also saw that gateways answered each other for any credentials. They now do only for the same (`TestALinkWithOtherCredentialsLearnsNothingFromAnotherGateway`).

**Cost.** Up to 0.4 s more for a read that fails anyway.

**Test.** `TestInAnOutageAGatewayLearnsAnImmutableObjectFromAnother` and `TestARestartDoesNotBeginTheHandoverOfPrefixesAgain` in `internal/linked` fail without the fix.
`TestAGatewayThatStartsInAnOutageLearnsAnImmutableObjectFromAnother` in `internal/linked` does so for the gateway that starts in the outage.
`TestAWarmObjectOutlastsTheGatewayThatLookedItUpBeforeAnOutage` is expected to fail.
