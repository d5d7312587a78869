# A linked write that waited for its key and then met a hung request got no answer for over 30 s

**State:** fixed. No answer was wrong. **Found by:** the checker, in [seed 923561903](../runs/promise-checks.md#the-checker-with-all-kinds-of-client).

**How it showed.** Half of the bucket's requests hung for a while. One PUT through an agent had no answer after 30 s, among 169,000 linked requests.

**Cause.** Inferred from the code, and shown in a test: a change may wait 15 s in its key's line, and then up to 25 s for a bucket that still answers other requests. Each step had a limit, and their sum had none. A batch of deletes was no different.

**Fix.** A change or a batch has 27 s in all, not counting the time in which its body comes (`linked/limit.go`). Then it gets SlowDown. With under 5 s left it is refused unsent, since one that is given up in flight locks its key.
Nor does the time count in which a body that is sent again gets on: a tester showed that 64 MiB could otherwise never be put over a delete marker at 2 MiB/s.
A Complete has no such limit, because its client is sent spaces.

**Test.** `TestAChangeThatWaitsInLineAndThenHangsIsAnsweredIn30Seconds`, `TestABodyThatIsSentAgainSlowlyIsNotCutShort` and `TestAChangeWithLittleTimeLeftIsRefusedUnsent` in `internal/linked`, which fail without the fix. That seed's `long-backing-hangs`, played for three minutes, now passes, with a longest stall of 27.2 s.

**Cost.** A change that has waited long is given less than 20 s by a slow bucket, and if it is given up there, its key is locked for 45 s. While a body is sent again, its client still waits in silence, for as long as that takes.
