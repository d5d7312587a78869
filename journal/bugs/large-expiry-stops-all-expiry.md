# One bucket's large expiry stopped all expiry

**State:** fixed. **Found by:** a tester who did not write the code, at 505ead59.

**How it showed.** After 260,000 objects had expired, no bucket's objects expired for over 20 minutes, where a rule in hours may be 15 late.

**Cause.** The pass over all buckets rested for twenty times its length, deletes included. By reading, one bucket's long scan also kept the others waiting while it ran.

**Fix.** Each set of rules has a turn of 10 s, and goes on from its last key in the next round. Each rests by itself, only for the versions that it has kept, and never beyond its quarter of an hour or its day.

**Options.** To leave the deletes out of the pass's time would end the rest, but not the wait behind millions of deletes.

**Test.** `TestALargeExpiryHoldsUpNoOtherBucketAndEarnsNoRest` in `internal/metadata/gc`, which fails without the fix.

**Cost.** A page of the catalog is read again at each turn. The constants are round numbers.
