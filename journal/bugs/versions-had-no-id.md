# A client could not tell two versions with equal bytes apart

**State:** fixed. **Found by:** a tester of the mount. This is the gateways' half of the fix.

**How it showed.** A mount's close undid another machine's `chmod`, and overwrote a file that had been made anew with equal bytes. In a linked bucket, two renames that crossed deleted the only copy of a file. A rename or `touch` there took a file from under its KMS key.

**Cause.** A condition could name a version only by its ETag, which equal bytes share. A linked rename was a copy and a delete that the mount sent one after the other, and anything could come between them.

**Fix.** A version has one id, which every `If-Match` takes in place of an ETag (`object/id.go`).

- In the store's own buckets it is a hash of the stamp, the content, the time of the write, the ACL and the tags. The stamp is enough until a restore gives it out again, and the rest covers that. The judge compares it, so it is as atomic as an ETag.
- A write learns its id from its receipt, in the text that held only an upload's id. So no layout changes, and an agent's repeat learns the id too.
- In a link it is a hash of what a HEAD shows. The gateway compares it under the key's lock, and then sends the ETag (`linked/version.go`).
- The gateway renames in a link. The copy takes the locks of both keys in one step, just before its last byte, and keeps them until the source is deleted (`linked/move.go`). A token in the copy's metadata lets a repeat finish what a dead gateway began.

**Designs that lost.** New headers for the condition would have needed a new field in every command, and their own rules for rights. Looking a key up after its write, to learn the id, could return the id of somebody else's later change. The bucket's own CopyObject would move no bytes through the gateway, but it can go on for longer than a dead gateway's lock lasts.

**What is left.** In a link without versions, two writes of one second with equal bytes and equal metadata have one id. A mount's writes never do, since each has a token in its metadata. A direct writer can still come between the gateway's look and its write, if it keeps the ETag.

**Cost.** The receipt of a write is 31 bytes longer. A linked write that names an id and asks for the new one sends two more HEADs, both under the lock. A linked rename reads the ACL too. The times were not measured.

**Tests.** `ids_test.go` and `linked_rename_test.go` in `internal/s3api`.
