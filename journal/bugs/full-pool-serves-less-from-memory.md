# A full pool served 94 % of a simulated day's bytes from memory, where the goal is 95 %

**State:** fixed. **Found by:** review of the test changes.

**How it showed.** `TestTheDayIsServedFromAPoolThatFollowsTheLoad` failed at 94.1 %, and its limit was then replaced by a looser one for large
objects.

**Cause.** A full pool left the tails of large objects to the bucket.

**Fix.** [It no longer does](hot-tail-stays-in-the-bucket.md).

**Test.** That test, in `lab/bench/daysim`, has its 95 % again, and fails without the fix.

**Cost.** See the same entry.
