# One damaged epoch record kept every catalog from opening

**State:** fixed. **Found by:** a tester.

**How it showed.** With the newest record emptied, no catalog opened after the next restart, though the record's copy was sound. `fsck` and `salvage` failed too.

**Cause.** `ReadEpochs` read only the first key of its listing.

**Fix.** It goes on to the copy, and then to earlier records. The next epoch is numbered beyond every key.

**Test.** `TestADamagedEpochRecordIsPassedOver` in `internal/metadata/identity`, which fails without the fix.

**Cost.** None expected, not measured.
