# A bucket that was put back under running members was repaired and swept, so that a replaced key had neither version

**State:** fixed as far as it can be. That a restore can take writes, also those of the 10 s until its gap is noticed, is [a limit](../../docs/limits.md#the-bucket). The stack's bucket policy prevents it. **Found by:** a tester.

**How it showed.** The object server came back on a snapshot of its disk, while the members ran on. `status` found no problem. After a restart a replaced key gave 503 for good, and none of the snapshot's segments was left.

**Cause.** [Going back](bucket-put-back.md) was noticed only in a rebuild. The leading gateway took the missing tail for a loss, wrote the live catalog's checkpoint over the restored log, and swept the restored segments as orphans.

**Fix.** Before a repair, a checkpoint or a sweep, it looks whether an entry is gone with its copy. If so, it looks for the bytes of every version since the checkpoint. If any are gone too, it changes nothing, answers 503
and says that the bucket has gone back (`upkeep/putback.go`). If none are, every acknowledged write is still there, and the log is repaired as before.

A tester found two holes. The collector deleted the restored version's bytes before that look, and a bucket that had lost only the parts of open uploads passed, so that a Complete was acknowledged without its bytes.
Now the look covers confirmed parts. And [while the log has a gap at its end](acknowledged-beyond-a-gap.md), no gateway collects anything or acknowledges a write.
A restore between the upkeep's survey and its look for a mark got a later mark written, which stopped the rebuild and now and then failed the first test below. It now looks for the mark first.

Other gateways may go on serving reads of the later state, which is the one that clients were told of, until the members restart. A write that they refuse meanwhile lies beyond the gap, so that rebuild waits for the operator.
A delete that the collector had already sent when the bucket was put back cannot be called back: the server takes it for one of the restored bucket.

**A restore object by object.** A tool such as `aws s3 sync --delete` spares the entries that are written while it runs, so its gap opens behind the last that a gateway has found. A tester showed that. The collector now searches the whole log in each round, and so keeps the restored bytes.
So does each gateway that writes, every 10 s. Until then writes are still acknowledged. They lie beyond the gap, so the rebuild waits, and salvage keeps them.

A Complete among them was acknowledged although the tool had deleted its part, and its key then gave 503. No search of the log can end that, since such a tool deletes the segments before the entries.
So a Complete, and a copy too, now lists the segments that it names, and gets 503 if one is gone (`store/earlier.go`). In the tester's case the Complete gets 503, and the key ends with its restored version.
Review found two more holes. The look for bytes saw only each blob's first segment, and so missed a snapshot from the middle of an upload. And if all nodes died before the next mark, a rebuild could take
the gap for the log's end, since a command's id may be a second old. It now goes by the command's fence too.

**What is left.** For those 10 s a write is acknowledged whose entry and bytes are in the bucket, behind a gap. No rebuild passes over it, and salvage treats it as any write after a lost entry.

A search of the whole log for each write was built and taken out. It ends those 10 s, but with slow listings every write fails again (`TestSlowListingsFailOnlyAGatewaysFirstWrite`), and a store of ten million objects would need up to 280 listings for each.
Nor does it save anything. The tool may delete just after any search, and the bucket is then the same as if it had deleted just before. So it is with a Complete's parts. What the operator deletes after the answer, no store can keep.

**What a user can do.** Stop the members before a restore.

**Test.** `TestTheUpkeepLeavesABucketAloneThatWasPutBackUnderIt` and `TestNoCheckpointThatIsDueGoesToABucketThatWasPutBack` in `internal/metadata/commitlog` and `TestTheSweepTakesNothingFromABucketThatWasPutBack` in `internal/metadata/gc`, which fail without the fix.
So do `TestABucketThatWasPutBackIsKnownByTheBytesOfAPartToo` and `TestNoReleaseIsCollectedFromABucketThatWasPutBack`, beside them, and `TestAGapBehindTheLastEntryFoundStopsTheCollector` and `TestAGatewayThatDoesNotLeadSoonFindsAGapBehindIt`.
So do `TestABucketThatWasPutBackIsKnownByAnySegmentOfABlob` and `TestARebuildDoesNotPassOverAWriteThatWasAcknowledgedBeyondAGap` there, and `TestNoCompleteIsAcknowledgedWhosePartTheBucketHasLost` and `TestNoCopyIsAcknowledgedWhoseSourceTheBucketHasLost` in `internal/store`.
`TestAWriteThatIsAcknowledgedBeyondAGapIsNeverLostInSilence` in `internal/metadata/commitlog` pins what holds within the limit.

**Cost.** The log is listed once more before each checkpoint, and each sweep that has found orphans. Each round of collection lists the log, and so does each gateway that writes, every 10 s. If an entry, its copy and a recent segment are really lost together, the repair waits for `mayfly fsck --repair`.
A Complete, or a copy of an object that is not tiny, takes one more trip to the bucket, and a copy one more lookup. That is one listing for each stripe, 32 to 96 at a time, and at most 256 unless they have several pages.
A Complete leaves out the parts of its last 100 ms or so, whose segments the leader has just found. Both now need every server that holds those bytes.
With the profile `aws` on a busy machine, a Complete of two parts went from 140 to 240 ms and its copy from 150 to 220 (medians of nine), and one of 100 parts from 150 to 380 ms (one run).
At first the listings were not hedged, and a Complete got 503 while a fifth of all requests hung (`TestAListingThatHangsFailsNoCopy`).
Nor were they bounded, and a tester's 256 copies of one large object failed every write, and took the gateway to 3.6 GB. Now requests for the same bytes share a look, and a gateway has 128 listings under way
at most (`TestACrowdOfCopiesSendsTheBucketFewListings`), and [as many again for medium objects, and for small ones](large-completes-keep-small-copies-out.md). So it copies or completes only two to four large objects at a time, and a request that has waited 4 s for that gets 503 SlowDown.
So does one whose look takes 10 s (`TestALookForSegmentsAtSlowListingsEndsInTime`), as that of several gigabytes does [once each listing takes over 3.3 s](slow-listings-fail-completes.md). Each 512 GiB add 10 s; nothing that large was tried. While a listing takes over 4 s, all of them get 503, although PUTs go on.

**Checked** by a tester of the log's fixes, who wrote none of this, by reading. No store can keep the writes that a restore deletes. But the 10 s of further acknowledgements are a choice of cost, and so a known issue.

**How it ended.** The 10 s were merged into the limit. Closing them would save no write, since the restore can delete one just after its answer, however that was checked.
The expected failure, `TestAGapBehindTheLastEntryFoundStopsWritesAtOnce`, is gone. `TestAGatewayThatDoesNotLeadSoonFindsAGapBehindIt` and `TestAWriteThatIsAcknowledgedBeyondAGapIsNeverLostInSilence` pin what the limit says.
