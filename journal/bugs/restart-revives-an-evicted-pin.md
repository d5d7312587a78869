# A restart right after `evict` pinned the objects again

**State:** fixed. **Found by:** a tester, in [the fix that saves the pins](restart-ends-a-pin.md).

**How it showed.** With 4,000 pinned objects, 300 were evicted, and the gateway was restarted at once, as the guide says. 57 to 78 % of them were pinned again, and were loaded with no reader.

**Cause.** After saving many pins, an owner pauses for seconds. `evict` did not wait for the next save, so the next owner inherited the old record.

**Fix.** An eviction is complete only when the catalog's record does not name the stripe.

**Test.** `TestEvictReturnsOnceThePinIsOffTheRecord` in `internal/fleet/directory`, which fails without the fix. In the tester's case nothing came back, after a clean restart or a kill.

**Cost.** Each 64 pinned stripes wait for a save, which takes 0.1 s, and 0.9 s more for each 1,000 pins in the shard. The tester's 300 took about 24 s.
`evict` fails while the catalog takes no record, for a pinned stripe, and for any stripe if the shard's owner has saved none yet.
