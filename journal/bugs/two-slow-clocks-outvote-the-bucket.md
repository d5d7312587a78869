# A gateway and a leader whose clocks were both slow had the Go SDK's writes refused

**State:** the vote among clocks that is described here has been [removed](../last-modified.md#whose-clock). **Found by:** `TestThePromisesHoldWhileClocksAreWrong`, in a run of the suite. It came with [the fix for a fast bucket](fast-clock-of-the-bucket.md).

**How it showed.** A gateway and a member fell ten minutes behind. Eight writes there got 503, as superseded by later ones.

**Cause.** Inferred from the record: the gateway asked the leader for the time just then, and the two outvoted the bucket. A client's date would have prevented that, but the Go SDK had no say. It then set its clock by the slow `Date` of the answers,
so its writes looked late. Versions were dated ten minutes early too.

**Fix.** Every client is a witness. A gateway keeps the fastest clock by which one has signed in the last 15 minutes, whether or not the other clocks differed then. So what clients said before a clock jumped counts at once.

**Test.** `TestTheGoSDKKeepsASlowGatewayAndLeaderFromOutvotingTheBucket` in `internal/s3api`, which fails without the fix.

**Cost.** If a starting gateway [gets no time from the leader](fast-bucket-after-a-restart.md), and dates an answer by a fast bucket, a Go SDK that follows it keeps that gateway's dates fast for as long as it goes on.
