# On versitygw, a move of a linked object into a folder that is a symbolic link to its own lost it

**State:** fixed. It ended with its cause: [only S3 is linked for writing, or for objects that change](../links-only-on-s3.md). The tests named below are gone. **Found by:** a tester.

**How it showed.** With no fault, and `latest` a link to `run42`, `aws s3 mv s3://b/run42/x s3://b/latest/x` succeeded, and the file was gone under both names. So it was with s3cmd and rclone.

**Cause.** [The check for two spellings of one file](linked-move-to-another-spelling.md) ran only for keys that are equal as paths.

**Fix.** It runs for all keys whose last elements are equal. A listing does not follow the link, so such a copy gets 400 `InvalidRequest`.

**What no gateway can know.** `rclone moveto` still loses the file, while the AWS CLI and s3cmd now fail and keep it. It finds the target equal, and sends only HEADs and a DELETE, each of which is answered rightly.

**What it leaves.** The two keys still have a lock each, and only one of them may be under an immutable prefix. The guide says so. To the gateway, a change under the other key is a direct writer's.

**Test.** `TestALinkedObjectIsNotCopiedOntoItselfThroughASymbolicLink` in `internal/s3api`, which fails without the fix.

**Cost.** Off S3, a copy or a copied part to the same name in another folder costs one more lookup, and up to four if the target exists. One between two equal files of one second is refused if either is below a symbolic link.
