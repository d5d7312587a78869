# Where nothing shows when a write took effect, a condition with the client's own time can be misjudged

**State:** fixed. The time is still unknown, but [no answer rests on it any more](../last-modified.md#a-time-of-the-clients-own). The rest of this entry is from before. **Found by:** review of [the fix for old objects that counted as late](old-objects-count-as-late.md).

**How it showed.** In two tests, and in a cluster whose nodes were all killed just after a PUT. Two more cases are fixed: [a copied bucket](copied-bucket-makes-versions-late.md), and [a write that is as late as a clock is slow](late-write-beside-a-slow-clock.md). These remain:

- **Too late.** A rebuild replays an entry that has no mark, as when all nodes died within a quarter of a second of it. Its versions count as modified since any time up to the rebuild.
  If its first mark holds no time, as an earlier release's does not, they count so up to when that mark was last written or copied, or up to the next time that a mark holds if that is earlier. `If-Unmodified-Since` then gets 412, and a copy with `x-amz-copy-source-if-modified-since` is made. No read is stale.
- **Too early.** The leader's clock or the bucket's is at least 3 s slow, a write is held up for about as long before this leader logs it, and the gateways disagree on the time as well, or the leader has heard none yet. A client that downloaded the version before meanwhile, and quotes that time, can get 304 for good.
  If the clock is fast instead, the error is the first kind.

**Cause.** The log cannot hold [the time at which a write took effect](delayed-write-is-not-modified.md), since the entry is sealed before that.

**Why no fix is possible.** In each case two histories leave the same evidence, and need different answers.

- An entry lands at 12:00:05, and all nodes die at 12:00:09 without a mark. In one history it was applied at once, and the mark was held up. In the other the bucket's reply was held up, and the version before was served until the end.
  The buckets are equal, and a client that quotes 12:00:07 holds the new version in one and the old in the other. The two could only be told apart by refusing reads of the key until the bucket has taken the mark, but reads must go on without the bucket. So the store takes the answer that is never stale.
- With one gateway on each side, the clocks stand two against two, and every reading is the same whichever pair is right. A client quotes a time between the two. If the later pair is right, that was before the write took effect, and otherwise after it.
  The store believes the pair by which the write was prompt.

**What was tried.** Always believing the later clock closes the second case, but made every object late beside one fast clock. Taking an unmarked entry for prompt would close the first, but gave the stale 304 after a rebuild.

Answering a write only once its mark is stored was built too. It does nothing for a write that a reader saw before its mark. And a bucket that refuses marks then fails writes that are durable: `TestARebuildKnowsWhichWritesWereLate` failed so, as did
`TestAPartAndItsCompletionEachWaitForTheBucketOnce`. On a busy machine an overwrite's median rose from 0.18 s to 0.42 s. It was taken out.

**What a user can do.** Quote `Last-Modified`, which is exact, or use ETags.

**Test.** `TestAVersionWhoseMarkIsLostIsNotModifiedSinceALaterTime` in `internal/store` and `TestAVersionThatIsAsLateAsAClockIsSlowIsModifiedSinceATimeInBetween` in `internal/metadata/catalog`, whose gateways agree on no clock. Both are expected to fail.

**Cost.** None.
