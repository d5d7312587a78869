# Salvage made a private bucket public again, and dropped quotas without a word

**State:** fixed. **Found by:** two testers of the operator's tools, who did not write the code.

**How it showed.** The entry that made a public bucket private was lost. After the salvage, a caller without a key could list and delete there. A quota that was set after the lost entry was gone. The report named neither.

**Cause.** Salvage dropped every lifecycle rule, since a lost entry may have narrowed it, but an ACL only if a surviving entry changed its bucket. It never looked at the entries' accounts.

**Fix.** It drops every ACL, of buckets and of objects, and says so. It names each quota that a surviving entry shows to have changed. Any write logs its accounts whole, so that finds most changes in lost entries too.

**Options.** Only listing what is public would leave it open until somebody has read the report. Taking the last quota that an entry shows would be a guess, since that entry may be void.

**Cost.** ACLs that no lost entry touched must be set again too, and salvage reads the versions once more.

**Tests.** `TestSalvageRevivesNoACL` and `TestSalvageNamesEachQuotaThatItDrops` in `internal/metadata/salvage`.
