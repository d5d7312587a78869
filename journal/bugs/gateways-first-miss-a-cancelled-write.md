# Gateways that are upgraded first do not save a write that 505ead59 has cancelled

**State:** fixed. **Found by:** a tester of upgrades, who did not write the code.

**How it showed.** The gateways were replaced, then [the old leader's log cancelled an acknowledged write](late-entry-cancels-an-acknowledged-write.md), and then the members were replaced. No checkpoint and no recount followed.
A backup had the old version, and a copy lost its bytes once its source was deleted. The guide replaces members first, but the Helm chart has no order.

**Cause.** The leading gateway searched the log for nameless entries once, up to the head that it found at its start.

**Fix.** At level 0 it searches on whenever the catalog has a new leader, and for 10 s more, in which that one applies its predecessor's late entries.
Searching all the time would read every entry of a new store's first hour, and write checkpoints without end under an old leader.

**A source that was deleted before the recount** still took such a copy's bytes. Holding the collector until the recount would not help: by then one version is left, and its count is right.
So at level 0 the collector looks for versions that name what it is about to delete (`gc/uncounted.go`). That costs a scan of the catalog for each round of collection, until the level rises, an hour after an upgrade or a new store's start.
`TestACopyThatIsNotCountedYetOutlivesItsSource` fails without it.

**A release that outlasted level 0** was no longer looked at, as a tester of the core saw by reading. A backup that runs through the whole hour holds it so. The leader now raises the level only once all that was released in the first half of the hour is collected.
So a long backup or download, or a collector that is stuck, delays level 1. To scan after each backup would cost every store for good. `TestTwoBuildsThatJudgeDifferentlyShareAStoreUnderLoad` holds such garbage, and fails without the fix.
The loss itself was not shown on real programs. By a tester's reading it remains if the first recount is also held up for over half an hour.

**Test.** `TestAGatewayThatIsUpgradedFirstSavesWhatTheLastOldLeaderLeaves`.
