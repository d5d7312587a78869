# A lifecycle rule on the store's bucket would delete acknowledged data

**Fixed.** A bucket with a one-day rule took a PUT with 200, its segment had an expiry date, and `doctor` found no problem. Only the guide forbade such a rule.

Gateways now refuse changes to own buckets while a rule would delete or archive current objects, and report `bucket-expires`. The store's own writes go on, so a rebuild
works and reads outlast a restart.

## Where to look

| option | verdict |
| --- | --- |
| Read the rules | It alone shows archiving, and rules for a prefix that is not written just now. It needs a right that older deployments lack. Every 10 s, and before a gateway's first write. |
| Fail any PUT that is answered with `x-amz-expiration` | No: the log's own entries would fail, so no rebuild would finish, and reads would stop. |
| Let the leader refuse | It sees the header of every entry for free, but only once the entry has taken effect, and its verdict would have to travel to `status`. |
| **Let each gateway go by the headers that it sees** | Chosen beside the first. A write's own segments show the rule before its commit. A gateway that takes only tiny writes stores nothing, so it writes a probe every 1.5 s while they come, which is $0.012 an hour at most. An idle one goes by its proofs. Without the right to the rules it also reads an entry of the log every 10 s. |

The verdict ends when the object that carried the header is seen without it. A first draft let it expire after 10 s instead, which would have made `status` flap under a rule for one prefix.

**A gap in the first fix.** Without that right, a rule for `epochs/` alone went unnoticed on real processes, since no gateway reads there. Gateways now ask about one object of each folder in turn (`TestWithoutTheRightToReadRulesARuleForAnyFolderIsFound`).

**Left.** Without the right to read the rules, a rule that only archives is not seen. [The archive tiers of `INTELLIGENT_TIERING`](intelligent-tiering-archives-unseen.md) were added later.

**Tests.** `TestOnlyRulesThatWouldTakeTheStoresObjectsStopWrites`, `TestWithoutTheRightToReadRulesTheHeaderStopsWritesUntilItGoes`, `TestALifecycleRuleOnTheStoresBucketStopsWritesAndNotReads`.
