# A bucket whose clock drifted ahead was seconded by a client that only echoed it

**State:** the vote among clocks that is described here has been [removed](../last-modified.md#whose-clock). **Found by:** a tester. It came with [the fix for two slow clocks](two-slow-clocks-outvote-the-bucket.md).

**How it showed.** The bucket's clock went ahead by 1, 2, 3 and so on to 40 s, while a client of the Go SDK kept reading. That gateway dated every client's writes 39 s ahead, which is [the bug of a fast bucket](fast-clock-of-the-bucket.md) again.

**Cause.** A lead of under 3 s is not outvoted, so the answers' `Date` follows it. The SDK sets its clock by that, and so seconded each further step.

**Fix.** If that SDK is less than 6 s ahead of the earlier clock, it counts as a witness for the earlier clock (`Clock.NoteEcho`). It still remembers the right time when a gateway's clock jumps back.

**Test.** `TestTheGoSDKDoesNotSecondABucketWhoseClockDriftsAhead` in `internal/s3api`, which fails without the fix.

**Cost.** A gateway and a leader that drift behind together, with no client but the Go SDK, look just the same, and now outvote the bucket by up to 15 minutes. One wrong clock was put before two.
A download in between is still covered, since [the applier goes by the later clock](delayed-write-is-not-modified.md).
