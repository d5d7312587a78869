# A change of a locked linked key can stall for a little over 3 s beside one node's fault

**State:** open. No answer is wrong. **Found by:** the checker, in [seed 41031](promise-checks.md#the-checkers-own-mistakes).

**How it showed.** Three times in 255,703 operations, on cores that were 90 to 96 % busy. A DELETE of a key that an earlier loss of power had left locked took 3.02 s, and later 3.05 s, each time across an election.
Its other tries took 1.7 to 2.2 s. And a PUT waited 3.41 s behind a DELETE on a gateway that had just been cut off for 5 s.
In seed 243299635, twelve changes of locked keys took 3.2 to 7.8 s in the 15 s after a majority had returned, and four of them got 503. Why is not known.

**Cause.** A change waits 1.5 s for a sign of life from the key's holder. An election does not count towards that, since nobody can renew meanwhile, so the two add up.
In the third case the holder's DELETE ended only 2.6 s after the cut had. Presumably it renewed its place again meanwhile, and so passed for a slow, sound write.

**What was tried.** Nothing. Counting the election would refuse the rivals of every sound holder after one. The lock could instead say that its holder has given up, or a gateway could remember which entry it has found silent.

**What a user can do.** Nothing is needed.

**Test.** `TestAChangeOfALockedKeyIsRefusedInTwoSecondsAcrossAnElection` in `internal/linked/keylock`, which is expected to fail. The other cases have no test.

**Cost.** None.
