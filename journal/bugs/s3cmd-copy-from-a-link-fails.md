# `s3cmd cp`, `mv` and `sync` out of a linked bucket reported a failure

**State:** fixed. **Found by:** a tester of clients, who did not write the code. 505ead59 has it too.

**How it showed.** The object was copied into an own bucket, s3cmd said "Copy failed", and the source of a move stayed. It takes a bucket that answers GetObjectAcl. The tests' versitygw does not.

**Cause.** s3cmd sets the source's ACL on the copy. A link [shows its bucket's accounts as stars](linked-listing-tells-an-access-key.md), and PutObjectAcl refused that owner with 403, as it would those grantees with 400.

**Fix.** In a document, an account that is all stars names nobody. Such an owner is ignored, and such a grant is dropped (`acl/document.go`). The copy keeps the caller's grant and those to groups.
So the copy of a public object still gets 403 without `--allow-public-acls`, as on S3 when public ACLs are blocked.
To show the caller as the owner, and leave the other grants out, would tell a reader that it owns the object, and fail in a bucket that is somebody else's.

**Cost.** None.

**Test.** `TestACopyTakesTheACLOfItsLinkedSource` in `internal/s3api` fails without the fix. The real s3cmd, in the lab, failed all three commands before it and none after, at a gateway and through an agent. [The other direction](linked-s3cmd-mv.md) was mended earlier.
