# After the loss of an entry with its copy, writes waited for a look at every recent object in turn

**State:** open only beyond about 10,000 objects since the checkpoint, in a store of over a million segments. No acknowledged write is lost, and no answer is wrong. **Found by:** a tester.

**How it showed.** A running store of 1,500 small objects lost an entry with its copy. All writes got 503 for over 90 s, with no alert and no repair.

**Cause.** Before it repairs, the leading gateway looks for the bytes of every version since the checkpoint, in case [the bucket was put back](restore-under-running-members.md). It did so one version at a time.

**Fix.** It looks at 64 at once (`commitlog/putback.go`). That still took 12 s for 15,000 at 50 ms a listing. So it first lists whole pages of the segments' folders, which each show many recent segments,
and looks one by one only for what they did not show (`commitlog/sift.go`).

**What is left.** Pages help only while eight of their thousand segments are recent, and 100,000 are sifted at a time. So with fewer than that share, or over about 12 million segments, the time still grows with the number of recent objects, as do the open uploads' looks.
If both manifests are lost, every version counts. By reckoning, a look at about 400,000 would then outlast its snapshot of the catalog, and begin again for ever. To repair without the look can destroy a restored store.

**What a user can do.** Put the entry back. Or, if the bucket has not been restored, run `mayfly fsck --repair`, which does not look.

**Test.** `TestALostEntryIsSoonToldFromABucketThatWasPutBack` in `internal/metadata/commitlog`, which fails without the fix. In the first case the repair comes after about 10 s, and writes are refused for about 2 s.
`TestALostEntryIsSoonToldFromABucketThatWasPutBackAfterManyWrites`, beside it, fails without the pages, and `TestOneLostSegmentAmongManyShowsABucketThatWasPutBack` holds that they hide no loss.
`TestALostEntryIsSoonToldFromABucketThatWasPutBackInALargeStore` is expected to fail.

**Cost.** Up to 256 listings are under way during that look, and 64 pages. Where pages do not help, up to 256 are listed in vain for each 100,000 segments. By reckoning those take up to 50 MB.
