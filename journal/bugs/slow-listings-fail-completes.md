# While the bucket's listings take over 3 s, a Complete or a copy may get 503 at every try

**State:** open only beyond about 3.3 s for a listing. No acknowledged write is lost, and no answer is wrong. **Found by:** a tester.

**How it showed.** At 1.5 s for each request, a Complete of 500 parts always got SlowDown, although PUTs went on. 20a6b0f completed it.

**Cause.** A Complete and a copy [now list their segments](restore-under-running-members.md), and have 10 s for that. Up to 256 listings, 32 at a time, took eight rounds.

**Fix.** A look takes up to 96 of its gateway's 128 listings, if nobody waits for them. That makes three rounds (`commitlog/segments.go`). Beside other large looks it may still get only 32, and SlowDown.

**What is left.** Three rounds take too long at over 3.3 s, which concerns objects of about 350 stripes or more. One listing is given up after 4 s, and then every Complete, and every copy that is not tiny, gets 503.
Without the limit of 10 s, a client heard nothing for over 30 s. To skip the look would acknowledge a version without bytes.

Each 512 GiB add 10 s to that limit, so the client of a Complete of 1 TiB or more may hear nothing for over 30 s, as it did for 31 s in a test at 3.9 s for a listing. It then gets the right answer.
A fixed limit would end the silence, but such an upload could then never be completed at a slow bucket.

**What a user can do.** Send the request again once the bucket is faster, or when the gateway copies and completes less. The upload and its parts are kept.

**Test.** `TestALargeUploadIsFoundAtSlowListings` in `internal/metadata/commitlog`, which fails without the fix. `TestALargeUploadIsFoundAtVerySlowListings` and `TestTheLookForAHugeUploadEndsWithinThirtySeconds`, beside it, are expected to fail.

**Cost.** Fewer large looks are under way at once, each for a shorter time.
