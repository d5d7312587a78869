# A salvage brought back a removed CORS rule, and did not say so

**State:** fixed. **Found by:** a tester, by reading the code.

**Cause.** A salvage drops ACLs and lifecycle rules, since a lost entry may have narrowed them. It [keeps CORS rules on purpose](../cors-and-classes.md), because they give nobody a right, but its report did not name them.

**Fix.** The report names each bucket that keeps CORS rules, so that its owner can check them. Dropping them would have broken every viewer after a salvage that lost no such change. It costs nothing.

**Test.** `TestSalvageNamesTheCORSRulesThatALostEntryMayHaveRemoved`.
