# The stack's roles lack rights that the guides rely on

**State:** open. **Found by:** a tester of the operator's tools, who did not write the code, by reading.

**How it showed.** It has not been seen, since nothing has run on AWS. The gateways' role has neither `s3:PutObjectAcl` nor `s3:GetObjectAttributes` on a link. Nor may it use a link's KMS key or a backup's bucket in another account.

**Cause.** Across accounts, AWS needs a right on both sides, and the guides ask only for the other account's.

**Fix.** None yet. The two actions are simply missing. The rest needs statements that are limited to a link's bucket, and a setting that names the backups' buckets.

**Test.** `gateways have the rights that links and backups rely on` in `deploy/aws/test/template.test.js`, which is expected to fail.
