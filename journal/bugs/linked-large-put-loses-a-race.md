# Of racing PUTs of over 1 GiB to one linked key, the losers get SlowDown

**State:** open. **Found by:** a tester, attacking [the lock on linked keys](linked-late-write.md), which caused it.

**How it showed.** Four PUTs of 70 MiB at once got 503, 503, 503 and 200. Nothing wrong is stored.

**Cause.** The gateway's own condition fails, and it kept only 64 MiB of a body to send again.

**Fix.** It keeps 256 MiB, which is more than the 200 MiB that rclone sends in one PUT by default. It keeps a body of up to 1 GiB whole while all such take under an eighth of `--scratch-limit`. Three racing PUTs of 280 MiB then all succeeded, in 6, 10 and 13 s.
A loser still gets SlowDown once it has waited 15 s behind others, since S3 ends its silent upload after 20.
To keep every body would have the client wait in silence, and its rivals in line, while gigabytes are sent again.
It would also let a few PUTs of 5 GiB fill the scratch disk. To lock the key from the first byte would have its rivals refused instead, and would not keep direct writers out.
To acknowledge the loser unwritten, as own buckets do, would be wrong if the winner had a condition, and the bucket does not say whether it had.

**Why the largest cannot be fixed.** A PUT needs its condition, or a late one could undo a direct write. The bucket may refuse that after the last byte, and must then get all bytes again: a minute for 5 GiB at 90 MB/s.
A PUT's answer cannot begin before its ETag is known, so its client would see no progress for longer than the promised 30 s. Parts would be quicker, but give another ETag. Nobody else has checked that argument yet, and it does not cover 1 to 2 GiB.

**What a user can do.** Let the SDK repeat the call, as it does by default, or upload in parts.

**Test.** `TestALargeLinkedPutThatLosesARaceSucceeds` in `internal/s3api` and `TestAPutOfOver256MiBIsSentAgainIfTheDiskHasAmpleRoom` in `internal/linked` fail without the fix. `TestALinkedPutThatIsTooLargeToKeepSucceedsThoughItLosesARace` is expected to fail.

**Cost.** Up to 1 GiB of each linked PUT go to the scratch disk. Not measured.
