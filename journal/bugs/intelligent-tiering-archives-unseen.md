# A rule that led to Intelligent-Tiering's archive passed for harmless

**State:** fixed. **Found by:** a tester who did not write the code, by reading 505ead59.

**Cause.** That class can be read at once by default, so a rule that moves objects there was let through. Its archive tiers are a separate setting of the bucket, and objects in them cannot be read.

**Fix.** If such a rule covers the store, the node reads that setting too, and refuses writes if it covers the store as well. To refuse every such rule would have stopped sound stores at their upgrade.

**Test.** `TestIntelligentTieringStopsWritesOnlyWithAnArchiveTierForTheStoresObjects` in `internal/backing`, which fails without the fix. It has not been run on S3.

**Cost.** With such a rule, one request more every 10 s. It needs `s3:GetIntelligentTieringConfiguration`, without which the tiers are still unseen.
