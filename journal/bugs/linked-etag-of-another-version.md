# On versitygw, a read of a busy linked key could have one version's bytes and another's ETag

**State:** fixed. **Found by:** a tester.

**How it showed.** With no fault, in about 1 of 1,000 reads of a key that was written all the while. A range with `If-Match` got 206 and the next version's bytes, so a download in ranges mixed two versions and looked whole.

**Cause.** versitygw reads the ETag before it opens the file, and deceives its direct readers so too. The gateway [passed on such an answer](linked-unmodified-since.md) unchecked.
A first fix hashed small objects, and believed any other answer if a HEAD that followed it agreed. The tester still got 8 wrong ranges in 24,000, by writing two bodies of 300 kB in turn. A copy could be deceived in the same way.

**Fix.** No HEAD is believed. An answer counts only if it was asked for once its date's second was over, or if the whole object has been held to its ETag (`linked/label.go`).
One of up to 256 KiB is hashed at once. A larger one is hashed, on the scratch disk, only if its key is written again in the next second. That works for an ETag of even parts too.
An ETag that is a checksum is compared with the checksum that the server takes from the open file. A copy hashes its young source, or else waits for its second to end.
An answer that versitygw would not give, with an ETag of another form or with encryption, is passed on as it is.

**Test.** `TestARangeOfABusyLinkedKeyHasItsOwnETag`, `TestARangeOfALargeLinkedKeyThatGetsItsOldBytesBackAtOnceHasItsOwnETag`, `TestALinkedKeyThatIsAlwaysBusyIsReadOnlyIfItsETagCanBeChecked` and
`TestACopyOfABusyLinkedKeyHasTheBytesOfTheETagThatItAskedFor` in `internal/s3api`, which fail without the fix. On versitygw, three keys were given two bodies in turn, of 1 kB, 300 kB, and two parts. 3,451 ranges, HEADs and copies all succeeded.
That shows the cost and not the cure, since the old code showed no wrong range in 5,627 either.

**Cost.** On [a server that may keep files](linked-slow-file-clock.md), a range or a HEAD of a small object of this second fetches all of it. So it does for a larger one whose key is written every second, and takes about 2 s where it took 1.
Such a key's reads get SlowDown, for as long as that goes on, if the object has over 64 MiB or uneven parts, is rewritten in place under its old ETag, or is read by `partNumber`; and without a scratch disk, if it has over 256 KiB.
A copy from such a key may get 503, also a copy of a range of over 256 KiB. From a key that was written once, it waits for up to 1.2 s.
