# A linked DeleteObjects got 503 as a whole when a second of its keys was stuck

**State:** fixed. **Found by:** review.

**How it showed.** Only in the test below: a key that got stuck while the batch waited for the others failed them all.

**Cause.** The batch left out the keys that were stuck, and tried its lock just once more.

**Fix.** It goes on leaving keys out until it has the lock, or its 15 s are up. It keeps its place for the others meanwhile: when it queued anew, a tester saw
it take 3.2 to 5.2 s on a busy machine.

**Test.** `TestABatchLeavesOutEveryKeyThatIsStuck` in `internal/s3api`, which fails without the fix.

**Cost.** None expected, and none was measured.
