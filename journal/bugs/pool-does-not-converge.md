# In some histories a pool left a stripe degraded for good

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** `TestAnyHistoryConverges` failed for 18 of its first 3,000 seeds. Review had also seen an instance keep bytes that its pool did not
know of.

**Cause.** There were four. A stripe whose writer was told to wait, and then got no targets, was never queued for recovery. The coldest stripe of a
full pool waited for room that only its own eviction could make. Fills that failed together each doubled the wait, which so reached five minutes in
three rounds, and a restore that had nearly succeeded doubled it again. And an instance that was adopted again kept its stale chunks until its next
probe.

**Fix.** Such a stripe is queued when its puts would have timed out. The coldest stripe is evicted. A round of fills counts as one failure, and a
restore that stores anything ends the wait. An instance that is adopted with useless chunks is told to drop them at the next tick. No stripe now stays
degraded in 20,000 seeds. Two of those still end with an instance holding a few chunks more than is thought. In the like cases that were traced, a
duplicate had made a probe take an instance for lost just before the end, and the drops of that recovery were waiting for the next call, as they are
meant to.

**Test.** In `internal/fleet/pool`: `TestAStripeWhoseWriterWaitedAndLeftIsLoaded`, `TestTheColdestStripeOfAFullPoolDoesNotWaitForRoomForEver`,
`TestFillsThatFailTogetherDoNotPutRecoveryOffForMinutes` and `TestAnInstanceThatIsAdoptedDropsUselessChunksPromptly`. Each fails without its fix.

**Cost.** Recovery tries a failing bucket more often at first. This was not measured.
