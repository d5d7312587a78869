# A linked DELETE waited out a cut of the bucket, where it should have been refused within 10 s

**State:** open. **Found by:** a tester, in the check against the promises.

**How it showed.** In seed 10048 of `mayfly check`, at 5574003, one that began just before a cut of 11 s succeeded after 12.1 s. It was seen once, and
no answer was wrong.

**Cause.** It was not found. A change is now a HEAD, a lock, a commit and a request, each with a limit of its own, and nothing bounds their sum.

**Fix.** None yet. **What a user can do.** Give clients a timeout of 30 s or more.

**Test.** There is none yet, since it has not been reproduced.

**Cost.** None.
