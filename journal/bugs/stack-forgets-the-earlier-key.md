# Changing the stack's `kmsKey` made all earlier data unreadable

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** In the template, the nodes' roles lost `kms:Decrypt` on the earlier key, under which the objects stay.

**Cause.** The right was given on the present key only.

**Fix.** Both roles may decrypt with any key of the region, but only through S3 and for the store's own bucket. That also covers a stack from which `kmsKey` is removed. It was checked in the template only, not on AWS.

**Test.** "nodes can read what an earlier KMS key holds" in `deploy/aws/test/template.test.js`, which fails without the fix.

**Cost.** A wider right, under two conditions.
