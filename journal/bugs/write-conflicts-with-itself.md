# On a busy member, a write to the catalog could conflict with its own first try

**State:** fixed. **Found by:** a run of the test suite.

**How it showed.** `TestTheLargestCompleteFitsItsBatch` failed once under load with "the catalog has moved on", although it has no other writer. In a store the appender starts again from the head, so it cost only time.

**Cause.** Inferred, since the failure did not recur: a try ran out of time and took effect, and its repeat failed the compare-and-swap.

**Fix.** A repeat that fails its guard after an unanswered try looks at the head. If that is the one that it writes, it has succeeded.

**Test.** `TestAWriteWhoseFirstTryTookEffectIsNoConflict` in `internal/metadata/catalog/etcdkv`, which failed without the fix. Both went with that package: [a leader now publishes a batch once](../catalog-on-pebble.md), and does not repeat a try that ran out of time.

**Cost.** None expected, not measured.
