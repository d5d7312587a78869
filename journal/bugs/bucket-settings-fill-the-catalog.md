# Any user could fill the catalog for good with lifecycle rules

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** With a quota of 32 MiB, a user put 300 long rules on each of 70 buckets. After that even deletes failed, and so did removing the rules.

**Cause.** A catalog that is 80 % full refuses the ops that make it grow, and a change of a bucket's settings was not among them.

**Fix.** Rules, tags and grants on a bucket count as growth. Removing them, or making the bucket private, does not.

**Test.** `TestAFullCatalogLetsABucketsSettingsOnlyShrink` in `internal/store`, which fails without the fix.

**Cost.** A full catalog also refuses to replace a bucket's rules, tags or grants with fewer. They can be removed altogether.
