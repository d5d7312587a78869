# If the bucket's GETs are 1.5 s late, half of 400 cold readers get SlowDown

**State:** open. **Found by:** a tester of overload, who did not write the code.

**How it showed.** A proxy delayed each GET's answer, with no limit of rate. At 1 s all 800 reads passed, and at 1.5 s 393 got 503 after 28 s. 505ead59 does the same.

**Cause.** `InTurn` takes each wait of over 1.33 s for a queue at the bucket, and narrows its window to ten GETs. It never notices that this has not shortened the wait.

**Not tried.** Narrow only for a wait well above the least recent one, or widen again when waits at the narrowest stay as long.

**Test.** `TestABucketThatIsOnlyLateServesManyReaders` in `internal/backing` is expected to fail.
