# While the bucket's listings take over 3 s, a Complete or a copy may get 503 at every try

**State:** open only beyond about 3.3 s for a listing. No acknowledged write is lost, and no answer is wrong. **Found by:** a tester.

**How it showed.** At 1.5 s for each request, a Complete of 500 parts always got SlowDown, although PUTs went on. 20a6b0f completed it.

**Cause.** A Complete and a copy [now list their segments](bug-restore-under-running-members.md), and have 10 s for that. Up to 256 listings, 32 at a time, took eight rounds.

**Fix.** A look takes up to 96 of its gateway's 128 listings, if nobody waits for them. That makes three rounds (`commitlog/segments.go`). Beside other large looks it may still get only 32, and SlowDown.

**What is left.** Three rounds take too long at over 3.3 s, which concerns objects of about 350 stripes or more. One listing is given up after 4 s, and then every Complete, and every copy that is not tiny, gets 503.
Without the limit of 10 s, a client heard nothing for over 30 s. To skip the look would acknowledge a version without bytes.

**What a user can do.** Send the request again once the bucket is faster, or when the gateway copies and completes less. The upload and its parts are kept.

**Test.** `TestALargeUploadIsFoundAtSlowListings` in `internal/metadata/commitlog`, which fails without the fix. `TestALargeUploadIsFoundAtVerySlowListings`, beside it, is expected to fail.

**Cost.** Fewer large looks are under way at once, each for a shorter time.
