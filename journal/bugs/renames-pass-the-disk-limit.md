# Renames took a full catalog past its limit

**State:** fixed. **Found by:** a tester, on 62376a93.

**How it showed.** At a catalog that refused PUTs with 507, 10,000 renames to keys of 1,024 bytes all succeeded, and took its members to 156 % of `--disk-limit`.

**Cause.** A rename was not among the ops that can make the catalog larger.

**Fix.** It is, if the new key is longer than the old one.

**Test.** `TestAFullCatalogTakesOnlyRenamesThatDoNotLengthenAKey` in `catalog`, which fails without the fix.

**Cost.** A full catalog answers such a rename with 507.
