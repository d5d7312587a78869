# The checker calls a right history not linearizable, because its search runs out of time

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** An outage failed 30 PUTs of a key under a lifecycle rule, and 12 later versions expired. The search of those 54 calls did not end.

**Cause.** Each 404 was explained by the version's own expiry, and also by every failed PUT followed by that PUT's expiry. So each multiplied the states by about 30.

**Fix.** If an answer says that the key is absent, and the expiry of the version that it holds is pending, only that is tried. Every other way ends at the same absence with fewer writes pending, so no legal history is lost.

**Test.** `TestFailedPutsThatMayExpireDoNotExplodeTheSearch` in `lab/check/model`, which fails without the fix. `TestExpiriesAgreeWithTheTextbookModel` compares 5,000 random histories with the plain model.

**Cost.** None: the store is unchanged.
