# A flipped bit in an epoch record gave the store another id, or kept it from opening

**State:** fixed. **Found by:** a tester, by reading.

**How it showed.** The record was still JSON, so it was believed, although its copy was sound. With another id every running node exits. With another format, address or secret no member starts.

**Cause.** Epoch records had no checksum, so [only some damage](damaged-epoch-record.md) was noticed.

**Fix.** They end in one, and a record that fails it is passed over.

**Test.** `TestNoFlippedBitInAnEpochRecordChangesWhatIsRead` in `internal/metadata/identity`, which fails without the fix.

**Cost.** Format 4.
