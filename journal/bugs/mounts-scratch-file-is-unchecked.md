# A mount published what its scratch disk gave back, unchecked

**State:** fixed. **Found by:** a tester, by reading.

**How it showed.** With the scratch file changed behind the mount's back, a close succeeded, and the store had the wrong bytes under a valid checksum.

**Cause.** The first checksum of a written byte was that of its upload, which is taken from the scratch file.

**Fix.** Each block of 32 KiB has a CRC in memory, which is taken from the kernel's buffer (`mount/scratch`). Every read checks it, and so does a write or a cut that keeps a part of a block. A mismatch is EIO.

**Cost.** 256 KiB of memory for each GiB that is open, a CRC of each byte that is written or read, and a read of each block that is overwritten. The machine was too busy to time that.

**Left as it is.** The same tester noted that the shell's `tool > out` first publishes an empty file. The shell closes a duplicate, which the kernel reports as it does any close, and the third tenet says that a close publishes. Waiting for the RELEASE instead would let `: > out` return before it is durable, and lose its error. A local disk too has the empty file from that moment on.

**Tests.** `scratchDamaged` in `test/mount`, and the package's own.
