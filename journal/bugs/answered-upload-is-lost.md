# An upload whose Create had got 200 was lost

**State:** fixed. **Found by:** testers, on 62376a93.

**How it showed.** The first part got NoSuchUpload, in five ways:

- All nodes were killed just after the Create, and the first part came 2,048 entries later.
- The bucket had an outage that was followed by an orderly restart, or the members were down for two minutes.
- A guest began an upload while its bucket's ACL was being set. That took no fault.
- A DeleteBucket that its client had given up ended a later upload.
- So did one that was held up across a leader's death.

**Cause.** On S3, a Create [was answered before its entry was stored](../create-without-a-trip.md). Until then it lived in raft, in its gateway and in its id, each for a limited time. It was logged without its fence, and yet could still be refused or overtaken.

**Fix.** A Create is an ordinary commit again. The leader's promises, its probes, the gateway's repeats, the merged listing and the exceptions of both checkers are deleted.
What 62376a93 may have promised is still read, from raft and from ids. Nothing stored changes, so the upgrade is a rolling one. A new leader takes an old gateway's request for a promise as a plain commit.

**Tests.** `TestACreateIsRefusedFromAnOutagesFirstMoment` in `internal/store`, and `TestAnAnsweredUploadOutlivesItsNodes` in the simulation, fail without the fix.
With the real programs of 62376a93, `TestARollingUpgradeKeepsEveryWriteAndEveryOpenUpload` and `TestAnUpgradeKeepsAnUploadThatWasAnsweredAndNeverLogged` complete uploads that were open at the upgrade.

**Cost.** One trip to the bucket for each upload in parts: [the figures](../create-without-a-trip.md#why-it-was-taken-back). An old gateway's Create takes two while it runs beside a new leader.
A tester found that a new gateway's listing can lack what an old leader has just promised. The upgrade replaces the members first, so the guide now has the way back begin with the gateways.
