# Gateways that are upgraded first do not save a write that 505ead59 has cancelled

**State:** fixed. **Found by:** a tester of upgrades, who did not write the code.

**How it showed.** The gateways were replaced, then [the old leader's log cancelled an acknowledged write](late-entry-cancels-an-acknowledged-write.md), and then the members were replaced. No checkpoint and no recount followed.
A backup had the old version, and a copy lost its bytes once its source was deleted. The guide replaces members first, but the Helm chart has no order.

**Cause.** The leading gateway searched the log for nameless entries once, up to the head that it found at its start.

**Fix.** At level 0 it searches on whenever the catalog has a new leader, and for 10 s more, in which that one applies its predecessor's late entries.
Searching all the time would read every entry of a new store's first hour, and write checkpoints without end under an old leader.

**Left.** A source that is deleted before the recount, some seconds after the last old leader has gone, takes such a copy's bytes, as it does under 505ead59.

**Test.** `TestAGatewayThatIsUpgradedFirstSavesWhatTheLastOldLeaderLeaves`.
