# Without a scratch disk, a prompt DeleteObjects of 1,000 keys fails

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** With the scratch directory gone, it got SlowDown every time.

**Cause.** A document of over 64 KiB always waited on the disk.

**Fix.** If the disk is full or cannot be written, the document comes straight into memory, which it takes from the budget for documents as its bytes arrive. Its sender may then stall for a second at most.

**Test.** `TestAPromptDocumentNeedsNoScratchDisk` in `internal/s3api`, which fails without the fix.

**Cost.** Each large document first tries the disk with a file of one byte.
