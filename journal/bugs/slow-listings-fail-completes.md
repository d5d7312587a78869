# While the bucket's listings take over 3 s, a Complete or a copy may get 503 at every try

**State:** fixed. **Found by:** a tester.

**How it showed.** At 1.5 s for each request, a Complete of 500 parts always got SlowDown, although PUTs went on. 20a6b0f completed it.

**Cause.** A Complete and a copy [now list their segments](restore-under-running-members.md), and have 10 s for that. Up to 256 listings, 32 at a time, took eight rounds.

**Fix.** A look takes up to 96 of its gateway's 128 listings, if nobody waits for them. That makes three rounds (`commitlog/segments.go`). Beside other large looks it may still get only 32, and SlowDown.

**How it ended.** Three rounds still took too long at over 3.3 s, and one listing is given up after 4 s. Now a look [sends HEADs](../direct-writes.md#looking-for-bytes), and lists only for objects of several gigabytes. If a listing fails, HEADs take over.
A look goes on for as long as the bucket answers. Its client waits 15 s at most and then gets SlowDown, and its next try through that gateway joins the look or takes its result. So nobody hears nothing for 30 s, and no upload is too large.

**Test.** `TestALargeUploadIsFoundAtVerySlowListings` and `TestTheLookForAHugeUploadEndsWithinThirtySeconds` in `internal/metadata/commitlog`, which were expected to fail, and `TestABlobIsLackingIfAnySegmentIsMissingOrCutShort` in `internal/backing`.

**Cost.** A gateway may have 1,024 HEADs under way for each kind of look, where it had 128 listings.
