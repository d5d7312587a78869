# On versitygw, a read of a busy linked key could have one version's bytes and another's ETag

**State:** open. **Found by:** a tester.

**How it showed.** With no fault, in about 1 of 1,000 reads of a key that was written all the while. A range with `If-Match` got 206 and the next version's bytes, so a download in ranges mixed two versions and looked whole.

**Cause.** versitygw reads the ETag before it opens the file, and deceives its direct readers so too. The gateway [passed on such an answer](bug-linked-unmodified-since.md) unchecked.

**Fix.** While the object's second is running, one of up to 256 KiB is taken whole and held to its MD5. Any other answer, also to a HEAD, counts only if a HEAD that follows it agrees (`linked/label.go`). Otherwise the gateway asks again.
The tester still got 8 wrong ranges in 24,000 by writing two bodies of 300 kB in turn. So a HEAD's word is not enough for a GET that names the ETag in `If-Match` or `If-Range`. If the key is written again in the next second, that gets 412 or SlowDown.

**What remains.** For a read without such a condition, that HEAD is deceived if the key gets its old bytes back before it, in the same second. So it takes two writes within one round trip, and an object that is larger, or was uploaded in parts, or is being copied.
A range carries nothing else that tells its version. To hash the whole object for each range would multiply a download by its ranges, and an ETag of parts cannot be checked so. To refuse every such read would make a key that is written each second unreadable.

**What a user can do.** Do not switch one key back and forth between the same bytes while it is read, or send `If-Match` with every range, the first too. S3 is not affected.

**Test.** `TestARangeOfABusyLinkedKeyHasItsOwnETag` in `internal/s3api` fails without the fix. `TestARangeOfALargeLinkedKeyThatGetsItsOldBytesBackAtOnceHasItsOwnETag` is expected to fail.

**Cost.** On [a server that may keep files](bug-linked-slow-file-clock.md), about one more request for a read of an object of this second. If a key that cannot be hashed changes between the two requests ten times running, the read gets SlowDown. So does one with `If-Match` of such a key that is given the same bytes each second.
