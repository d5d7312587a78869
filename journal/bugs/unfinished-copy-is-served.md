# Nodes that started on a copy of the bucket before it had ended served an earlier state

**State:** fixed. No fix is possible for a copy that is exactly an earlier state. **Found by:** a tester.

**How it showed.** The copy had the checkpoints and the epochs, but not yet the log or the marks. A delete reappeared, acknowledged keys gave 404, and the sweep deleted their bytes.

**Cause.** Copies are made in the order of the keys. All that could show the log to be longer sorts after the log.

**Fix.** Each rebuild writes two empty objects that sort last, and then one that sorts before the epochs. With that one and neither of the two, a rebuild waits (`commitlog/whole.go`). This does not help with a copy in another order, or of a store that no program of format 3 has opened: such a copy can be exactly [an earlier state](bucket-put-back.md).

**Test.** `TestACopyOfTheBucketThatHasNotEndedIsNotServed` in `internal/metadata/commitlog`, which fails without the fix.

**Cost.** Format 3. A few more requests in a rebuild, and one more listing every 10 s. If both objects are lost with the catalog, they must be put back, empty, or salvage run.
