# `provision --delete` deleted the functions that it was to keep

**State:** fixed. **Found by:** two testers of the operator's tools, who did not write the code.

**How it showed.** Without `--zones`, the guide's command deleted a zoned fleet whole. Without any zones, going from 130 to 128 left 65.

**Cause.** Names depend on the zones and on the number of shards. It deleted all but the names that the new flags call for, whether or not those existed.

**Fix.** It lists every endpoint first, and deletes nothing unless all that it is to keep exist. The error says what to do.

**Test.** `TestProvisionTagsItsFunctionsAndDeletesNoOthers` in `test`, which fails without the fix.
