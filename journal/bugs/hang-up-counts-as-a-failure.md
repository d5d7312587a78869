# Clients that hung up still raised `requests-failing`

**State:** fixed. **Found by:** the testers' reproduction, once, on busy cores.

**How it showed.** Five PUTs whose clients hung up raised the critical problem, with no fault anywhere.

**Cause.** A failure was excused only if its error was a cancelled context. Of 500 PUTs that hung up after up to 50 ms, 72 failed in the question to their client, and 51 in a cancelled call to the leader, which gRPC words in its own way. Busy cores only moved the reproduction's five hang-ups into those steps.

**Fix.** A 503 is excused if the client had left by then, as the context or the kernel shows. The error no longer matters. A 500 always counts.

**Cost.** One system call for each 503 whose client still seems to wait.

**Test.** `TestAHangUpIsNotTheStoresFailureWhateverErrorItCauses` in `internal/s3api`.
