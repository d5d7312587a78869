# A linked DELETE waited out a cut of the bucket, where it should have been refused within 10 s

**State:** fixed. **Found by:** a tester, in the check against the promises.

**How it showed.** In seed 10048 of `mayfly check`, at 5574003, one that began just before a cut of 11 s succeeded after 12.1 s. It was seen once, and
no answer was wrong.

**Cause.** A change waited in its key's line for up to 15 s, and then committed and sent, each with a limit of its own. Nothing bounded their sum.
That run's history was not kept, but the test shows such a change taking 15 s.

**Fix.** From the moment that it joins the line, a change ends when its bucket has answered nothing for 8 s. The commits of those in line [no longer
wait for each other](faulty-node-holds-linked-keys.md).

**Test.** `TestAChangeThatHasWaitedInLineIsStillRefusedWithinTenSecondsOfAnOutage` in `internal/linked`, which fails without the fix.

**Cost.** None expected, and none was measured.
