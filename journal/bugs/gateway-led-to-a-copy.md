# If a proxy sent one running node to a copy of the bucket, writes were acknowledged there for up to 10 s

**State:** fixed. A gateway and a majority of the members that are all led to the copy are [a limit](../../docs/limits.md#the-bucket). **Found by:** review of the fixes.

**How it showed.** The proxy keeps its connections open while it changes their target. If it did so for a gateway, the segments of its writes were in the copy only, and nobody else could read them.
If it did so for the catalog's leader, the entries were.

**Cause.** A copy has the store's id, so [the guard](bucket-changes-under-running-nodes.md) passes it. Only another node can tell. One was asked [every 10 s](copy-of-the-bucket.md),
and [about each new connection](new-connection-leads-to-a-copy.md), and a question without an answer let the write through.

**Fix.** No write is acknowledged on one node's word.

- Before a write commits, the leader must find every one of its segments (`identity.Confirm`). Without an answer in 8 s the write gets 503. A leader whose requests for them are late is in doubt, and hands the leadership on as it does for a late entry.
- After the commit, the gateway must read the entry, and find its own command in it (`commitlog/confirm.go`). A checkpoint that covers the entry will do. It must find [the entries before it](acknowledged-beyond-a-gap.md) too. A repeated Complete, which is answered from the catalog, commits an empty command for this.

The bookkeeping of new connections is gone. The proof every 10 s stays, and only makes a gateway exit. It does so too if it is the leader that is astray, since two nodes cannot tell which of them is wrong.

**What no node can know.** If the gateway and the leader are both led to the copy, every request of that write gets the answers that the true bucket would give. If all nodes are, the copy *is* their bucket, as after a move.
And the leader applies an entry before the gateway looks for it. So a write that got 503 can be seen, and yet be missing from the true log. That is a lost object of the log, which [the leading gateway repairs](../lost-history.md) with a checkpoint.

**Test.** `TestARunningGatewayIsNotLedToACopyOfItsBucket`, `TestNoSegmentCountsUntilTheLeaderHasAnswered`, `TestALeaderThatIsLedToACopyHasNoCommitAcknowledged` and the others of `confirm_test.go` in `internal/metadata/identity`, and `TestAGatewayThatIsLedAstrayAcknowledgesNoWrite` in `test`.
With real processes on versitygw, behind such a proxy for the gateway or for the members, a PUT of 1 MiB, a tiny one and a delete were all acknowledged at 11bfd11. Now each gets 503.

**Cost.** A client's commit takes one more trip to the bucket, and a write with segments two. The leader sends a HEAD for each segment, and each gateway a GET for each entry with a command of its clients. A gateway without the bucket no longer acknowledges deletes or tiny objects.
The answer to a commit has a new field, and members ask each other their questions by `rpc`. These are medians of 30, in one run each, with the profile `aws`, no instances, and a very busy machine:

| | 11bfd11 | now |
| --- | --- | --- |
| a PUT of one byte | 95 ms | 130 ms |
| a PUT of 1 MiB | 172 ms | 282 ms |
| an upload of one such part, all three calls | 279 ms | 444 ms |
| the longest of eight such PUTs after the leader is cut from the bucket | 1.27 s | 1.40 s |

**Checked** by a tester of the log's fixes, who wrote none of this, by reading. No fix is possible only if all nodes are led to the copy. For these two, a third node's look would tell. That was not built then, and `TestAGatewayAndALeaderThatAreBothLedToACopyAcknowledgeNoWrite` was expected to fail.

That look was weighed again, and not built. To be safe it must refuse a write when no third node answers, so writes would stop if one member were down and another had lost the bucket, which the store survives today. And the bug would remain for three nodes.

**How it ended.** That price was accepted, since a lost write is worse than a refused one. [A majority of the members now finds each write](../majority-of-witnesses.md), and that test passes.
