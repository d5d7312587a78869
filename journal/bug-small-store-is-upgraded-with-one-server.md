# A very small store from before format 3 can be upgraded with its first server alone

**State:** open. **Found by:** a rerun of the case of [the wrong list on every node](bug-wrong-list-on-every-node.md).

**How it showed.** A store of 24 objects on two servers was upgraded with only the first in `--backing-endpoint`. It was ready, and recorded one server. Reads of what the second holds get 503. Nothing is lost, and no answer is wrong.

**Cause.** Such a store has neither labels nor a count. All that shows a second server is that the first has just its share of the segments. That takes up to 16 segments to tell, and so a store of about 50 objects.

**What was tried.** That test of the share. With fewer segments it would refuse stores that really have one server. Looking for the segments that the catalog names would tell, but the count is recorded before the rebuild, and that has not been built.

**What a user can do.** Keep the list of servers at an upgrade. If it is too late, copy the other servers' segments into the first.

**Test.** `TestASmallStoreWithoutLabelsShowsThatItHasASecondServer` in `internal/metadata/identity`, which is expected to fail.

**Cost.** None.
