# A lost early part was reported once, to whoever asked

**State:** fixed. **Found by:** two testers.

**How it showed.** An outage lost two parts that had been answered early. The client was told of one, sent it again, listed the parts and completed a short object. An unsigned request that named the upload's id could also take the one report.

**Cause.** The agent kept one loss for each upload, and forgot it when it had told anybody. It also forgot it after 1,024 other uploads had lost parts, while it still listed the upload.

**Fix.** It keeps the number of each lost part, and refuses the upload until a gateway has answered 200 for each. Telling changes nothing. That record is the one that says that the upload was begun here, so an upload whose losses are forgotten is not listed either.

Four smaller faults of early parts were mended with it.

| fault | fix | test |
| --- | --- | --- |
| After SIGTERM, the successor let a Complete get `InvalidPart` while the old agent still stored the part | The old agent keeps its port until its parts have ended, or until a successor asks. Its answer to that successor ends when the parts have, and the successor holds uploads from elsewhere back until then | `TestASuccessorHoldsACompleteBackWhileTheOldAgentStoresItsPart` |
| A part whose answer was lost was sent as a new write, and replaced another client's later part | Each new round of tries recalls the last try's id | `TestAnEarlyPartThatHasLandedDoesNotLandAgainOverAnothersPart` |
| `bcftools view` exited with 0 when an agent died with its early parts | No part of htslib is answered early | `TestAPartIsNotEarlyWithoutTheSwitchTheBucketOrMemory` |
| An early answer named an encryption before the bucket had seen a byte | It names none | `TestAnEarlyAnswerClaimsNoEncryption` |

The access log still has 503 for a try that failed after its client was told 200, since a gateway cannot know what its agent answered. That line now has its own id in `answered_as`.

A tester of this fix found that a successor without `--early-parts` did not wait. Now every agent does.

**A wrong guess.** The first successor asked again if the old agent had not begun to drain. But an idle agent then closed its port between the two requests, and the successor never learnt of it.

**Cost.** htslib loses the gain of early parts: an upload of 10 to 64 MB took 0.38 s with them, and 0.93 s without. A stopping agent gives its parts 30 s, where a slow download could stretch that to 90. An agent that is cut off for more than 2,048 entries of the log, about 40 s in a busy store, can no longer learn what became of a part, and reports it as lost.

**Tests.** `TestALostPartFailsEveryRequestUntilItIsStoredAndNoLaterPartIsEarly` in `internal/agent` fails without the fix. `TestAnUploadIsRefusedUntilEveryLostPartIsStoredAgain` in `internal/agent/uploader` has two losses.
