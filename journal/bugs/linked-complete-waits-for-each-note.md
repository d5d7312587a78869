# A linked Complete that lost races to direct writers stalled for over 3 s

**State:** fixed, as far as the waits for the log go. **Found by:** the soak's `linked` cluster, with seed 963622183, alone on its six cores. Earlier runs had Completes of 3.7 and 5.5 s, which were not traced.

**How it showed.** At a sound gateway, one Complete took 3.1 s while its key was changed directly three times. Another took 4.0 s, of which it waited 2.7 s for a Complete that met three such changes. No answer was wrong.

**Cause.** A Complete is sent again whenever a direct writer gets in between. Each try left two notes in the catalog, one after the other, and the last removed them in the same way. A commit took about 0.2 s under that load.
So a try took about 0.7 s, which also made it likely to lose again, and the key's lock was held throughout.

**Fix.** The two notes are written at once, and removed at once. They do not depend on each other, and both are still in the log before the request is sent.

**What is left.** Each of up to five tries still takes a commit and two trips to the bucket, and [waits add up in one key's line](linked-wait-adds-to-an-election.md).

**Test.** `TestACompleteWaitsForTheLogOnceBeforeItIsSentAndOnceAfter` in `internal/linked`, which fails without the fix.

**Cost.** None.
