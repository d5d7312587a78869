# A mount's write undid a tagging in a link, and put an encrypted file's bytes into the log

**State:** fixed. **Found by:** a tester of the mount's fixes.

| how it showed | cause | fix |
| --- | --- | --- |
| In a link, the close of a large file brought back tags that had been replaced while it was written | An upload takes its tags when it begins, and a linked id does not cover tags | A Complete that names an id needs its key as it was at the start, tags included. A PUT compares them under the key's lock. The mount then writes again, with the new tags |
| An append to a short object that was written with `--sse` left its bytes in the clear on the members' disks | New bytes in an own bucket asked for no encryption, and so could travel in the log | They ask for the old bytes' encryption, or the bucket's present one if that has changed. If it has none, the write is refused |

**What is left.** A grant that is changed directly in a linked bucket while a file is being written is still undone. No lock covers that, and S3 has no condition on an ACL.

**Cost.** A mount's overwrite in a link sends one more HEAD, and reads the tags again if there are any.

**Tests.** `TestNewBytesUndoNoTaggingOfALinkedObject` and `TestNewBytesOfAnEncryptedOwnObjectStayOutOfTheLog` in `internal/s3api`.
