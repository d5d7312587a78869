# Tiny objects take a gateway past its memory limit

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** After 60,000 encrypted objects of one byte, a gateway with a limit of 256 MiB was beyond it.

**Cause.** The cache counted a piece's bytes. Each also takes a buffer of at least 4 KiB, and its bookkeeping.

**Fix.** The cache counts the capacity of a piece's buffers, and 4 KiB more.

**Test.** `TestTheCacheCountsTheMemoryThatTinyObjectsTake` in `internal/datapath`, which fails without the fix.

**Cost.** A cache of the same size holds fewer bytes of objects: up to a fifth fewer where buffers are rounded up most. Not measured.
