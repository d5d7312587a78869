# A repeated write got 503 if its upload or bucket had gone in between

**State:** fixed. **Found by:** a recording under one gateway's pause, and then by reading.

**How it showed.** A part took effect, its gateway died, and somebody aborted the upload. The agent's repeat was answered 404, which the agent rightly turned into 503. So did any write whose bucket, or whose source's bucket,
was deleted in between, and a PutObjectAcl whose object was. A DeleteBucket needed no second client for that. A DeleteObjects got 503 if it lost two gateways.

**Cause.** The receipt had the answer, but the handlers first read the bucket, the upload or the object. And a gateway told the agent only its own id, which says nothing of the keys that an earlier try has deleted.

**Fix.** A repeat whose earlier try took effect does without those records. It gets a reference that matches no bucket, so it can change nothing. The agent is told the ids of all tries, and each repeat recalls them all.

I first let such a repeat pass a bucket's ACL too. But anybody can name an id of their own, and a stranger's refused command must not reach the log, where it would overtake others. So a caller whose rights have ended in between still gets 503.

**Test.** In `internal/agent`, `TestARepeatSucceedsThoughAllThatItsFirstTryChangedIsGone`, `TestARepeatedPartSucceedsThoughItsUploadIsGone`, `TestARepeatedDeleteOfABucketSucceedsAndSparesItsSuccessor`
and `TestABatchOfDeletesOutlastsTwoGateways` fail without the fix.
