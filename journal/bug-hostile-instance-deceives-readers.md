# A hostile instance can give a reader wrong bytes

**State:** open. **Found by:** review of ced245f.

**How it showed.** An instance's memory was changed so that its checksums still fitted, and a GET returned the changed bytes. No crash, pause or cut can do that: it takes
hostile code inside a function.

**Cause.** A cell's checksum is a CRC-32C, which anyone can compute.

**What was tried.** Copies no longer trust memory, so [the bucket is safe](bug-hostile-instance-changes-the-bucket.md). For reads, the stored format has nothing to check against.
The ETag is an MD5 only for an object of one part, covers no range, and is known to be wrong only after the bytes have been sent. Reading from the bucket alone is safe, and is
`--max-instances 0`.

A fix is possible for new objects, and was not built. Each cell would end in a MAC of at least 16 bytes, under a key that is in the blob's record and that no instance is given.
Instances compute parity over cells and their checksums alike, so they would need no key. That changes the layout of segments, the blob's record, tickets and the instances' program, so it needs
a format of its own. Objects that exist could not be protected without being written again.

**Test.** `TestAReaderIsNotGivenForgedBytes` in `internal/datapath` is expected to fail.

**What a user can do.** Let nobody but the gateways invoke or change the functions. Upload with a SHA-256 checksum, and have clients verify it when they download whole objects.
