# A linked write that waits for its key and then meets a hung request gets no answer for over 30 s

**State:** open. No answer is wrong. **Found by:** the checker, in [seed 923561903](promise-checks.md#the-checker-with-all-kinds-of-client).

**How it showed.** Half of the bucket's requests hung for a while. One PUT through an agent had no answer after 30 s, among 169,000 linked requests.

**Cause.** Inferred from the code, and shown in a test: a change may wait 15 s in its key's line, and then up to 25 s for a bucket that still answers other requests. Each step has a limit, and their sum has none.

**What was tried.** Nothing yet. The time left could be handed from step to step. A change that is sent with too little of it is given up in flight, and locks its key, so it should be refused unsent.

**What a user can do.** Leave the SDK's retries on, with a read timeout of a minute.

**Test.** `TestAChangeThatWaitsInLineAndThenHangsIsAnsweredIn30Seconds` in `internal/linked`, which is expected to fail.

**Cost.** None.
