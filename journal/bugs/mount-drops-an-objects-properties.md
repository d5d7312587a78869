# Changes on a mount dropped an object's KMS key, grants and tags

**State:** fixed. **Found by:** a tester.

**How it showed.** `mv`, `chmod` and `touch` took a linked file from under its KMS key, and dropped grants, the storage class and `Expires`. New bytes dropped tags and metadata too.

**Cause.** The mount sent six headers again, and nothing else. S3 gives a new version only what its request names.

**Fix.** The mount sends all the headers and metadata that a HEAD tells, less those that describe bytes which it has changed (`remote/properties.go`). The gateway keeps the rest, by `x-amz-mayfly-keep`, which now also applies to a PUT and to the start of an upload (`s3api/inherit.go`). A key that could not set the tags or the grants is refused.
Metadata can now fill up, so the mount leaves out its own entries while there is no room: its token first, and then whatever the defaults supply. A `chmod` that still does not fit gets ENOSPC, where it got EIO.

**A design that lost.** The mount first read the ACL and the tags itself. A link masks the accounts in an ACL and takes no grants from clients, so that could not work there. A key that may not read an ACL would also have dropped it in silence.

**A slip.** The first pattern for digests matched anywhere in a name, and so dropped `metagenome`, which has `etag` in it. It now matches whole names.

**Cost.** Replacing a linked file waits for one more trip, in which the gateway reads the object's headers and its ACL side by side. [The contest's page](../mount-contest.md#what-the-mounts-fixes-cost) has the times. A tag that is set on a linked file during its upload in parts is still lost, since a link's ids do not cover tags.

**Tests.** `keepsProperties` and `fullMetadata` in `test/mount`, and `inherit_test.go` in `internal/s3api`.
