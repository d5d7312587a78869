# Warm reads under an immutable prefix did not outlast an outage

**State:** fixed. **Found by:** two testers who did not write the code.

**How it showed.** They got 503 on any gateway but the one that had warmed the object, and after a reader had been added. By reading, so they did for six minutes after each restart, once the prefixes had ever been changed.

**Cause.** Each gateway knew only the HEADs that it had sent itself. Any edit of a link forgot them. And each gateway timed the handover of prefixes from its own start.

**Fix.** A gateway that gets no answer from the bucket asks the others, who answer for the same endpoint and declaration only (`linked/remembered.go`). Telling all gateways at `warm` would miss those that start later, and objects that reads have warmed.
[Readers change in place](links-file-stops-revoking.md). A finished handover is noted in the catalog.
A gateway that starts during the outage cannot open the link, since it cannot tell the bucket from the store's own. But it serves what the others remember, once one of them says that it has opened the same endpoint with the same credentials.
To open the link on their word was rejected: its own resolver might lead elsewhere, and it would then write there.

**Restarts.** A tester of this fix found that the 503 was back once each gateway that had looked the object up had restarted. So each answer is also noted in the catalog, in the background, and so is the opening of the link (`linked/noted.go`).
Such a read needs the catalog anyway. The notes count only while the bucket fails, and not while it turns the link away, so a restart still ends a link whose credentials were revoked.

| option | verdict |
| --- | --- |
| Keep a recalled answer while the outage lasts | It helps only if somebody asked before the restart. |
| Hand the answers from gateway to gateway | It needs a new protocol, and fails if all restart at once. |
| A note for each object | A scan would fill the catalog for good. |
| **4,096 notes of eight objects, by hash** | Chosen. They hold about four times what one gateway remembers of a link. |

**Cost.** Up to 0.4 s more for a read that fails anyway. One commit for each object that is new to the catalog, of which a link has one under way on each gateway. About 20 MB of the catalog if all notes are full, by estimate.

**Test.** `TestInAnOutageAGatewayLearnsAnImmutableObjectFromAnother` and `TestARestartDoesNotBeginTheHandoverOfPrefixesAgain` in `internal/linked` fail without the fix.
`TestAGatewayThatStartsInAnOutageLearnsAnImmutableObjectFromAnother` in `internal/linked` does so for the gateway that starts in the outage.
`TestAWarmObjectOutlastsTheGatewayThatLookedItUpBeforeAnOutage` and `TestAWarmObjectOutlastsARestartOfAllGatewaysInAnOutage` fail without the notes.
