# Lifecycle rules run on a plain copy of a store whose catalog this release has never rebuilt

**State:** open. **Found by:** a tester of [the fix for copies](rules-run-on-a-restored-store.md). All five objects of the copy expired, and `status` reported nothing.

**Cause.** The bucket's name and date are recorded only when an epoch is opened, and a rolling upgrade opens none.

**A fix that is left to try.** Store them under a key of their own when a member of this release first leads. There was no time for that.

**Test.** `TestACopyOfAStoreThatOnlyAnEarlierReleaseHasOpenedPauses`, which is expected to fail.
