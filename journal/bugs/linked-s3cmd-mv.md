# `s3cmd mv` into a linked bucket reported a failure

**State:** fixed. **Found by:** a tester.

**How it showed.** The object was copied, s3cmd said "Copy failed", and the source stayed.

**Cause.** s3cmd sets the source's ACL on the copy, and tolerates only 501. It got 403.

**Fix.** PutObjectAcl on a linked bucket gets 501, as GetObjectAcl does. It is still never passed on, and whoever may not write there still gets 403.

**Test.** `PUT /refs/k?acl` in `internal/s3api/linked_test.go`, which fails without the fix.

**Cost.** None.
