# A direct write trusts the bucket in two ways

**State:** fixed. **Found by:** the project's own page of limits.

**How it showed.**

1. With `--backing-is-s3`, one node whose address came to lead to a copy of the bucket acknowledged writes there, until a gateway's search of the log noticed, up to 10 s later.
   If that node was a gateway, each such object had no bytes in the real bucket, and the version before it was collected.
2. If the bucket lost a new segment, and the whole catalog was lost within 0.2 s of the answer, the rebuild cancelled the write, and logged that. The key had its earlier version.

**Causes.**

1. A copy that was made a moment ago gives every answer that the original would. So the node cannot tell, and another must look for what it wrote. A direct gateway looked for nothing.
2. The entry and the segments are sent together, so none of them can say that the others arrived. A bucket that has lost a segment then equals one that never got it, which any death of a gateway leaves.
   A rebuild that has only the bucket must treat both alike.

**The fix.**

- No version is resolved before the log says that its bytes were stored. A rebuild that misses them then puts the key in doubt, as it did on other servers.
- That *claim* follows the segments, or the look for them. So it is a second trip, and the two looks of the witnessed way fit beside it. A PUT, Complete or copy with segments is therefore always witnessed, which also ends point 1 for it.
- Beside every direct write, the gateway reads the last entry that it has heard of. If it misses that, it takes the witnessed way. One entry parts a bucket from its copy, so the direct way ends with the first entry after a move.
  A gateway that is led astray can still acknowledge a part, but not its Complete.

**What it costs.** A PUT, Complete or copy of over 4 KiB waits for two trips on S3 too, where it waited for one. Tiny PUTs, deletes, parts and the start of an upload keep one. [The timings](../runs/what-the-fixes-cost.md).
By arithmetic, the gateways' reads add at most $2.30 an hour at the peak: 16 gateways, and 100 entries a second.

**Options that were not taken.**

| option | why not |
| --- | --- |
| put every key in doubt whose PUT lacks bytes | Each rebuild under load would leave keys that answer 403 until their owners pick, though nothing was lost. |
| the gateway or a member notes the write after the answer | It keeps one trip, but helps only if that node survives. |
| store each segment twice until it is settled | It doubles the fees and the bandwidth, and a loss of both is as before. |
| answer only once the settling entry is applied | A witnessed write would take three trips. |
| stage Completes and copies as claimed, since their bytes were stored before | It was built, and kept their one trip. But they are staged beside the look that may refuse them. A tester showed that copies of a damaged source, which only ever got 503, then put their sound targets in doubt at a rebuild. |

**What was left at b4d63ebe.** It took an operator's false word: `--backing-is-s3` says that the address can never lead to a copy. If it does, and the copy has the log's very last entry, the writes that are under way with the first entry after the move are acknowledged there.
Those are parts if the gateway was moved, and parts, deletes, tiny PUTs and changes of settings if the leader was. So is any write whose intent was declined or cancelled, as a tester showed, though its segments are then in the real bucket. The catalog has the leader's, and the gateways' repair puts them into the real bucket by a checkpoint. They are lost if the catalog is lost before that.

No write of one trip can end that. Take the run in which a node's address moves just before its request, and the run in which it does not. That node gets the same answers in both. So does every other node, until it sends a request that must arrive after the first one has, which is a second trip.
Two nodes can race to create one key in a single trip, and so prove that those two requests met. But the entry and the segments are other requests, and need not take the same route.
So the only fix is to ignore the flag, which anybody gets by not giving it. That doubles the time of those writes behind a proxy, and leaves the direct way, which S3 itself takes, without a test on real programs.

Three more ways were weighed later, and none was built.

| option | why not |
| --- | --- |
| a second member stores the entry's copy, by its own address | The real bucket then has each entry though one node is astray, in one trip. So the argument above is true only of *knowing*. But each write would rest on a second member's way to the bucket, the commit protocol would change, and parts would still need a witness. |
| be direct only while the last entry is a fraction of a second old | A copy would have to be that fresh. It narrows the bug, and a lone write takes two trips. |
| compare the date of the store's own record beside each entry | A copy by `aws s3 sync` has another, but a disk's snapshot and a replica do not. |

**Tests.** In `internal/metadata/commitlog/onetrip_test.go`. Each case of these fails without the fix: `TestASegmentThatIsLostWithTheCatalogDoesNotBringTheEarlierVersionBack`,
`TestADirectGatewayThatIsLedToACopyAcknowledgesNoObjectThere` and `TestADirectLeaderThatIsLedToACopyAcknowledgesNoSecondWrite`. `TestACopyThatFailsForItsLostSourceLeavesItsTargetOutOfDoubt` fails with the early claim. `TestADirectLeaderThatIsLedToACopyAcknowledgesNothing` showed what was left, and was expected to fail.

The claim hid three planted bugs from the simulation, whose scripts use direct PUTs. Gateways of 505ead59 still send those, so the simulation got a way in which claims are left out.

**Checked** by a tester of the log's fixes, who wrote none of this, by reading. No fix is possible in one trip, but one exists: witness every write under `--backing-is-s3`, and keep the direct way for `--backing-owner`. Its cost is no reason to leave the bug. That the operator's word was false may be.

**How it ended.** The flag is now [the lab's alone](../majority-of-witnesses.md#the-flag). A node that is given it exits unless the lab's object server answers, so no user's node is direct except at Amazon S3 with the owner pinned.
`TestADirectLeaderThatIsLedToACopyAcknowledgesNothing` is now in `internal/metadata/identity`, starts its node from the flags, and passes. `TestNoUsersSettingTurnsTheWitnessesOff` runs the real programs on versitygw.
