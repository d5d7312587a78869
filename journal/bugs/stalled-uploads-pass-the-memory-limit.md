# Stalled uploads take a gateway past its memory limit

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** 1,000 uploads that stopped after 480 KiB took a gateway beyond its limit of 256 MiB.

**Cause.** Each kept a row of 160 KiB, a block of 256 KiB for its hashes, and a block of the scratch disk's. Nothing counted the first two.

**Fix.** A stripe on the disk is read straight into the disk's block. Blocks for hashing are only for as many bodies as the memory limit allows, and any other is hashed as it is read.
No upload is refused for this, so the crowd cannot shut out a prompt writer.

**Test.** `TestStalledUploadsHoldLittleOfASmallGatewaysMemory` in `internal/s3api`, which fails without the fix.

**Cost.** Beyond 25 uploads at once on a gateway of 256 MiB, or 1,346 on one of 2 GB, hashing no longer overlaps receiving. Not measured.
