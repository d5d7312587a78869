# A very small store from before format 3 could be upgraded with its first server alone

**State:** fixed. **Found by:** a rerun of the case of [the wrong list on every node](wrong-list-on-every-node.md).

**How it showed.** A store of 24 objects on two servers was upgraded with only the first in `--backing-endpoint`. It was ready, and recorded one server. Reads of what the second holds got 503.

**Cause.** Such a store has neither labels nor a count. All that showed a second server was that the first had just its share of the segments. That takes up to 16 segments to tell, and so a store of about 50 objects.

**Fix.** If the segments are too few to tell, the founder rebuilds the catalog in memory before it upgrades the store, and exits if a segment that this names is missing (`identity.CheckLoneServer`).

**Test.** `TestASmallStoreWithoutLabelsShowsThatItHasASecondServer` in `cmd/mayfly`. The first case now ends with the members' exit, and the store opens with the right list.

**Cost.** One more rebuild, in the founder's memory, at the upgrade of a store before format 4 that has hardly any segments and is not on AWS. If such a store has really lost a segment, the operator must record the count, as the error says.
