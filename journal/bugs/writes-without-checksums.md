# A body that was cut short or changed on its way to the bucket was stored, and acknowledged

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** On versitygw, with no fault, the cancelled copy of a hedged PUT was stored over an acknowledged segment, and over both copies of a checkpoint's part. A killed node left half a part, which was completed, or half a log entry, which stopped all writes. On any server, a bit that flipped on the way was acknowledged.

**Cause.** PUTs to the bucket carried no checksum, and their payload was unsigned. `Tier.Durable` asked only for a segment's first byte.

**Fix.** Every PUT carries a signed `x-amz-checksum-crc32c` (`backing/checksum.go`). Before a gateway or member commits anything, it proves on each server that a body with a wrong checksum is refused and leaves the object as it was, and exits otherwise. `Tier.Durable` asks for each segment's last byte.

**Test.** `TestABodyThatIsCutOrChangedOnTheWayIsNotStored` and `TestEveryServerMustVerifyChecksums` in `internal/backing`, and `TestABlobWithASegmentThatWasCutShortIsNotDurable` in `internal/datapath`, which fail without the fix.

**Cost.** One pass of CRC-32C over what is written, and four small requests for each server at a start; not measured. A server that does not verify this checksum can no longer hold a store.
