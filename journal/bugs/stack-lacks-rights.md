# The stack's roles lack rights that the guides rely on

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code, by reading.

**How it showed.** It has not been seen, since nothing has run on AWS. The gateways' role has neither `s3:PutObjectAcl` nor `s3:GetObjectAttributes` on a link. Nor may it use a link's KMS key or a backup's bucket in another account.

**Cause.** Across accounts, AWS needs a right on both sides, and the guides ask only for the other account's.

**Fix.** The role has both actions. It may use any KMS key, but only through S3 and for a linked bucket. The option `backupBuckets` gives it a node's rights on those buckets, and their keys likewise.

**Test.** `gateways have the rights that links and backups rely on` in `deploy/aws/test/template.test.js` fails without the fix. It reads only the template.

**Cost.** Each link adds a statement to the role's policy, whose size IAM limits.
