# Beside a silent gateway, a very large store collected nothing

**State:** fixed. **Found by:** the author of [the sweeps by the minute](../sweeps-by-the-minute.md), by reading.

**Cause.** What a silent gateway may be reading is kept in a Bloom filter of at most 128 MiB. With billions of blobs that says yes to all, also to those written later, for up to six hours.

**Fix.** The same scan already counts blobs by runs of 16 minutes. A blob of a run that had none was not named, whatever the filter says.

**Test.** `TestAFullFilterSparesNothingOfLaterMinutes` in `internal/metadata/gc`, which fills the filter by hand, and fails without the fix.

**Cost.** Those counts stay in memory while a gateway is silent.
