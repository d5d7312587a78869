# A rule for small objects expired a key in doubt

**State:** fixed. **Found by:** a tester who read the code, and did not write it.

**How it showed.** In a test of the collector. The key would then get 404, and nothing would point its owner to the candidates.

**Cause.** The rule went by the placeholder's one byte.

**Fix.** No rule with a size selects a placeholder. Rules by prefix alone still do, since they would have taken any candidate.

**Test.** `TestNoRuleGoesByThePlaceholdersSize` in `internal/metadata/gc`, which fails without the fix.

**Cost.** None.
