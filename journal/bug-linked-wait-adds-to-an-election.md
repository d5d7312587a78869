# A linked change behind a faulty holder of its key can stall for just over 3 s

**State:** open. No answer is wrong. **Found by:** the checker, in seed 41031, for 3 of 255,703 operations.

**How it showed.** Twice, at 3.02 and 3.05 s, a key was still locked by a gateway that had died, and an election fell into the wait for it. Once, at 3.41 s, the holder had been cut off for 5.4 s.
It then showed life again, but its DELETE took 2.6 s more, probably for TCP's backoff, and a PUT through another gateway waited for that.

**Cause.** A change waits 1.5 s for a holder that shows no life. Nobody can show any during an election, so that time is added. Behind a holder that does show life it waits for up to 15 s.

**Why it stays.** Two fixes were weighed, and none was built. To count the election as silence would refuse changes behind sound holders whenever a member fails. To remember a lock that was found stuck, and refuse at once, would help
only from a gateway's second try on, and would spend a client's retries within a holder's short pause. Neither helps behind a holder that is alive and slow.

**What a user can do.** Leave the SDK's retries on.

**Test.** `TestAChangeBehindADeadOneIsRefusedWithin3SecondsDespiteAnElection` in `internal/linked/keylock`, which is expected to fail.

**Cost.** None.
