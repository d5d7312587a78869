# A clock that was 1 to 2 s behind was refused again and again

**State:** a limit, since [no steady lag is believed any more](steady-lag-passes-for-a-slow-clock.md). **Found by:** a tester of the core, who did not write the code. [An earlier fix](late-write-on-a-prompt-connection.md) had named it as its cost.

**How it showed.** Two clients shared an access key and an object. One's clock was 1.5 or 1.9 s behind, and 9 to 15 of its 25 to 33 PUTs on one connection got 503.

**Cause.** In whole seconds its lag is 1 and 2 in turn, and each 1 ended the proof that it was steadily behind.

**Tried, and undone.** A connection also kept its least lag in milliseconds. Once it had been behind, a write less than a second above that counted as on time. That left 1 refusal in 69 to 76 PUTs.
But a tester of the fix, who did not write it, delivered three writes 1.7, 2.1 and 2.5 s after their dates, with right clocks. The third revived a key whose delete was signed 2 s after it, in 6 of 6 runs.
A clock that is 1.6 s behind gives just those lags. So any proof of such a clock also admits such a proxy, and a longer proof only makes that rarer. A refusal is the lesser harm.

**A second fix, undone too** ("Believe a clock that is 1 to 2 s behind after one refusal"). A connection whose writes were all 1 to 3 s late was believed 2 s after one of them had been refused.
On real programs, clocks 1.5 and 1.9 s behind then got one 503 in 69 to 78 PUTs, and the tester's story kept its key deleted. But a reviewer, who did not write it, made that story longer: right clocks, and a queue that delays
writes by 1, 2, 1, 2, 2, 1 and 2 s. Without the fix all four that are 2 s late count as late. With it only the first did, and each of the others could undo a later call.

**Why no fix is possible.** Take a client whose clock is 1.5 s behind, and one with a right clock behind a queue of 1.5 s, which gives up after 1 s. Their gateway gets the same bytes at the same times, and both sockets stay open.
The first began its write after its rival's had ended, and must succeed. The second had given its write up before the rival's began, and must be refused. A numbered repeat does not tell them apart, since the queue delays that just as much.
To acknowledge the write and drop it would lose the first one's.

**Checked** by a developer of the log, who did not write this argument, by reading. It holds for any one write. Which of the two is harmed is a choice, and a refusal loses nothing.

**Test.** `TestAClockThatIsAFewSecondsBehindSucceedsWithinFourAttemptsAndNoProof` in `internal/s3api` holds what is left: such a client succeeds within four attempts.
