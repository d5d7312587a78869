# On versitygw with a slow disk, a large copy into a linked bucket could never finish

**State:** fixed. **Found by:** a tester.

**How it showed.** Once an upload had 600 parts, on a disk whose metadata calls took 2 ms, every UploadPartCopy got 503.

**Cause.** For each copied part the gateway lists one part, to learn the upload's checksum algorithm. The server first looks at the file of every part, which took longer than a listing may.

**Fix.** It asks only for parts beyond number 9,999. The algorithm is the upload's, and is told all the same.

**Test.** `TestAPartThatIsCopiedToALinkedBucketAsksAboutNoOtherParts` in `internal/s3api`, which fails without the fix.

**Cost.** None.
