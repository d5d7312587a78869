# A gateway that had just started dated writes by a fast bucket

**State:** the vote among clocks that is described here has been [removed](../last-modified.md#whose-clock). **Found by:** a tester, as a gap in [an earlier fix](fast-clock-of-the-bucket.md).

**How it showed.** With the bucket's clock 120 s fast, the first PUT after 7 of 16 restarts was dated 119 s ahead.

**Cause.** A gateway first asked the leader for the time with its first proof. A write that waited for that proof had been dated already.

**Fix.** It asks before it joins the cluster, up to three times.

**Test.** `TestAGatewaysFirstWriteIsNotDatedByAFastBucket` in `test`, which fails without the fix. The tester's case held in 8 of 8 restarts.

**Cost.** One more call at the start, and up to 3 s if the leader does not answer.
