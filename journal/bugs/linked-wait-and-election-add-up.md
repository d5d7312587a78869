# A change of a locked linked key stalled for a little over 3 s across an election

**State:** fixed. **Found by:** the checker, in [seed 41031](../runs/promise-checks.md#the-checkers-own-mistakes).

**How it showed.** Twice in 255,703 operations, on cores that were 90 to 96 % busy. A DELETE of a key that an earlier loss of power had left locked took 3.02 s, and later 3.05 s, each time across an election.
Its other tries took 1.7 to 2.2 s. The run's third stall [has another cause](linked-wait-adds-to-an-election.md).

**Cause.** A change waits 1.5 s for a sign of life from the key's holder. An election did not count towards that, since nobody can renew meanwhile, so the two added up.

**Fix.** The election counts, also if it holds up the join. But the holder must have been silent for 0.8 s in which the catalog answered promptly. After that, a look that is held up is not waited for.

**Test.** `TestAChangeOfALockedKeyIsRefusedInTwoSecondsAcrossAnElection`, `TestAChangeBehindADeadOneIsRefusedWithin3SecondsDespiteAnElection`, `TestAnElectionAtAnyMomentOfTheWaitLeavesHalfASecondOfTheThree`
and `TestAHolderHasTimeToShowLifeAfterAnElection` in `internal/linked/keylock`.

**Cost.** After an election a sound holder has about half a second to renew its place, where it had over one. If it takes longer, its rivals get SlowDown.
