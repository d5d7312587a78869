# A rename happened twice for one client token

**State:** fixed. **Found by:** testers, on 62376a93.

**How it showed.** A job renamed its result into place, and began the next under the same temporary name. The repeat of its rename then moved that draft over the result. This happened after a salvage, and after another account had made 32 renames in its own bucket.

**Cause.** A salvage cleared the tokens with all that was under way. And a token's slot was a public hash of its user and its text, so whoever guessed a token could choose 32 others that pushed it out.

**Fix.** A salvage keeps the tokens, and adds those of the entries behind a gap. If such a rename was never acknowledged, its repeat now moves nothing, but both of its keys are in doubt anyway.
Each token is also noted in a second table, whose slots depend on the store's id. No client is told that id. A token counts if either table has it.

| option that lost | why |
| --- | --- |
| hash the cluster secret in at the gateway | Tokens would be forgotten at the upgrade, and at each change of the secret |
| only the second table | Likewise at the upgrade, and when a backup is opened under a new id |
| a table for each account | Each could take 7 MB for good |

**Tests.** `TestARenameIsNotRepeatedAfterASalvage` in `recovery/salvage`, and `TestNobodyCanAimRenamesAtAnothersToken` in `catalog`. Both fail without the fix.

**Cost.** A rename with a token reads and logs a second slot, of up to 600 bytes, and the tables take up to twice their room. Release 62376a93 ignores the second table.
