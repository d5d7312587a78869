# In a full catalog, an object's grant could not be revoked

**State:** fixed. **Found by:** a tester of the core, who did not write the code.

**How it showed.** `PutObjectAcl private`, DeleteObjectTagging, and dropping one of two lifecycle rules all got 507. Anonymous reads went on.

**Cause.** Every change of an object's settings counted as growth, and so did any of a bucket's that was not empty.

**Fix.** In a full catalog the gateway compares the new settings with the stored ones, and lets them pass if they are no larger.

**Test.** `TestAFullCatalogLetsGrantsTagsAndRulesBeTakenAway` in `internal/store`, which fails without the fix.

**Cost.** One more read for such a change, only while the catalog is full.
