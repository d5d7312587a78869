# A leader that alone was throttled stopped all writes

**State:** fixed. **Found by:** a tester, whose proxy gave SlowDown to the leader's PUTs alone. No write succeeded for 45 s, and `status` named no member.

**Cause.** `backing.IsAnswer` took throttling for an answer that any node would get. So it raised no doubt, and passed the leader's own trial.
The same tester then found two relatives. A leader that lost only its PUTs of over 1,400 bytes passed its trial of 39. And a gateway that alone was throttled stayed ready, so agents kept sending it writes.

**Fix.** Only a request that the bucket has served is evidence, and only such requests pass a trial. A throttled one raises a doubt if no write like it is stored within 0.6 s.
A bucket at its rate limit refuses a share of everybody's requests, so one trial proves little. A leader that was refused therefore hands over only if the other member passes three more trials, while one and the same request of its own is refused 15 times.
A member reports trouble only if one of its trial's requests is refused for 2 s on end.

While an entry is overdue, both members' trials have its size, and smaller writes do not clear the leader (`handover/entries.go`).
A gateway that has stored no segment for three checks, while another can, is unready.

**A design that lost.** Repeating each request of a trial until it passes. Then the other member nearly always passes in the end. By calculation, the leadership would have moved about twice a minute at a bucket that throttles nine requests in ten.

Three rematches of whole trials were not enough either: at one rejection in ten, a test of ten simulated minutes saw a handover in one run of six.

**Cost.** A handover after a 403 takes six more trips to the bucket. At the rate limit, a leader that stores nothing for 0.6 s makes trials, as it does at a slow bucket.

**Still possible.** [A gateway whose large segments hang](gateway-whose-large-segments-hang-stays.md), while small ones are stored, stays ready. It cannot tell that from a bucket that has fallen behind.

**Tests.** `TestALeaderThatAloneIsThrottledHandsOver`, `TestALeaderThatAloneCannotStoreLargeEntriesHandsOver`, `TestALeaderStaysWhileTheBucketRefusesAShareOfEverybodysRequests`, `TestAMemberWhoseWritesAreAllThrottledSaysSo` and `TestAGatewayWhoseSegmentsAloneAreAllThrottledHasLostTheBucket`.
