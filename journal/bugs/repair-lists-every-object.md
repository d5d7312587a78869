# After the loss of an entry with its copy, writes waited for a look at every recent object in turn

**State:** fixed. **Found by:** a tester.

**How it showed.** A running store of 1,500 small objects lost an entry with its copy. All writes got 503 for over 90 s, with no alert and no repair.

**Cause.** Before it repairs, the leading gateway looks for the bytes of every version since the checkpoint, in case [the bucket was put back](restore-under-running-members.md). It did so one version at a time.

**Fix.** It looks at 64 at once (`upkeep/putback.go`). That still took 12 s for 15,000 at 50 ms a listing. So it first lists whole pages of the segments' folders, which each show many recent segments,
and looks one by one only for what they did not show.

**How it ended.** Pages help only while eight of their thousand segments are recent. What they leave is now [asked for by HEADs](../direct-writes.md#looking-for-bytes), 768 at a time where it was 64 objects. At 50 ms each, that is 15,000 segments a second, if the bucket's rate limit allows it.
The time still grows with the number of recent segments. To repair without the look can destroy a restored store. If the bucket has not been restored, `mayfly fsck --repair` skips it.

**Test.** `TestALostEntryIsSoonToldFromABucketThatWasPutBack` in `internal/metadata/commitlog`, which fails without the fix. In the first case the repair comes after about 10 s, and writes are refused for about 2 s.
`TestALostEntryIsSoonToldFromABucketThatWasPutBackAfterManyWrites`, beside it, fails without the pages, and `TestOneLostSegmentAmongManyShowsABucketThatWasPutBack` holds that they hide no loss.
`TestALostEntryIsSoonToldFromABucketThatWasPutBackInALargeStore` fails without the HEADs.

**Cost.** Up to 768 HEADs, or 96 pages, are under way during that look.
