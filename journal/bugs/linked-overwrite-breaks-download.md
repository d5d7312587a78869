# An overwrite broke off a linked download that the bucket itself would have finished

**State:** open. **Found by:** review of ced245f.

**How it showed.** Every run of real clients met it. A tester saw it on a versioned bucket of versitygw too.

**Cause.** Mayfly asks for one range after another, and the later ones ask for a version that is gone. versitygw also gives a replaced version a new date, so its bytes were refused even by their id.

**Fix.** A download of over 1 MiB of which any stripe is not in memory (a tester showed that asking about its ends is not enough) opens one GET of all its bytes, and leaves it unread. If the version goes, the download finishes from that. An agent takes such a download from one gateway. A version that is named by its id may have another date.

A download still breaks off, and never mixes, if the version goes and one of these holds too: memory loses the object meanwhile, the gateway dies, the bucket has closed the unread GET, or 256 downloads have a spare already. To cover those, every read would have to take all its bytes from the bucket or keep them on a disk.

**What a user can do.** Turn on versioning in the linked bucket, and give the link `s3:GetObjectVersion`.

**Test.** `TestLinkedBuckets` in `test`, and `TestADownloadWhoseEndsAloneAreWarmGetsASpare` and `TestAVersionThatIsDatedAnewWhenItIsReplacedIsStillRead` in `internal/s3api`, which fail without the fix. `TestAWarmDownloadOutlivesAnOverwriteAndTheLossOfItsMemory` in `internal/s3api` is expected to fail.

**Cost.** Each download asks the directory about each of its stripes. A cold download costs one more GET, its time to the first byte, and what the sockets buffer of it. Through an agent it is not spread over the gateways. A cold read of 10 MB [went from about 155 to 221 ms](linked-late-write.md).
