# A linked change behind a holder that has just been cut off can stall for over 3 s

**State:** open. No answer is wrong. **Found by:** the checker, in seed 41031, for 1 of 255,703 operations.

**How it showed.** A key's holder had been cut off for 5.4 s. It then showed life again, but its DELETE took 2.6 s more, probably for TCP's backoff. A PUT through another gateway waited for that, 3.41 s in all.
Two other stalls of that run, in which [an election added to the wait](linked-wait-and-election-add-up.md), are mended.

**Cause.** Behind a holder that shows life a change waits for up to 15 s. A holder shows life while its gateway hears from the bucket on any connection.

**What was tried.** Nothing was built. The holder cannot be told from a sound one whose write is slow, and a shorter wait would refuse the rivals of all those.

**Without a fault** the waits add up too. In seed 918109555, on full cores, 4 of 514,473 operations succeeded after 3.0 to 4.1 s. Each had queued behind another change of its key, and had then, by the times, lost to a direct write and been sent again.
One key's changes must reach the bucket one after another, so with enough of them one must wait for over 3 s or be refused. The same holds behind a single request that is slow to arrive. Nobody else has checked that argument yet.

**What a user can do.** Leave the SDK's retries on.

**Test.** `TestAChangeBehindALiveButHeldUpOneIsAnsweredWithin3Seconds` in `internal/linked/keylock`, which is expected to fail.

**Cost.** None.
