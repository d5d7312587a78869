# A restart right after `warm` brought back the pins that it had ended

**State:** fixed. **Found by:** a tester, as a twin of [the evicted pin that came back](restart-revives-an-evicted-pin.md).

**How it showed.** With 4,000 pinned objects, 300 were warmed without `--pin`, which reported that none was pinned. The gateway was restarted at once, and all 300 were pinned again. This costs memory, never an answer.

**Cause.** `warm` did not wait for the next save of the pins, so the next owner inherited the old record. A shorter pin had the same gap.

**Fix.** An owner reports a stripe as pinned for as long as the record may say so. The second pass of `warm` waits until that is no longer than it asked for, so one save serves all its stripes. After 30 s it reports the stripe as failed.

**Test.** `TestAStripeCountsAsPinnedUntilItsPinIsOffTheRecord` in `internal/fleet/directory` and `TestWarmWaitsUntilALongerPinIsOffTheRecord` in `internal/admin/residency`, which fail without the fix. In the case above no pin came back, after a clean restart or a kill.

**Cost.** A `warm` that ends or shortens a pin waits for a save: 3 s in that case, and about 7 s at most while the catalog takes records. It fails if the catalog takes none, or if somebody else pins the same object for longer meanwhile.
