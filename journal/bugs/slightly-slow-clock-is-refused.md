# A clock that was 1 to 2 s behind was refused again and again

**State:** fixed. **Found by:** a tester of the core, who did not write the code. [An earlier fix](late-write-on-a-prompt-connection.md) had named it as its cost.

**How it showed.** Two clients shared an access key and an object. One's clock was 1.5 or 1.9 s behind, and 9 to 15 of its 25 to 33 PUTs on one connection got 503.

**Cause.** In whole seconds its lag is 1 and 2 in turn, and each 1 ended the proof that it was steadily behind.

**Tried, and undone.** A connection also kept its least lag in milliseconds. Once it had been behind, a write less than a second above that counted as on time. That left 1 refusal in 69 to 76 PUTs.
But a tester of the fix, who did not write it, delivered three writes 1.7, 2.1 and 2.5 s after their dates, with right clocks. The third revived a key whose delete was signed 2 s after it, in 6 of 6 runs.
A clock that is 1.6 s behind gives just those lags. So any proof of such a clock also admits such a proxy, and a longer proof only makes that rarer. A refusal is the lesser harm.

**Fix.** The promise allows one refusal, and the undone fix had not used it. A connection whose writes are all 1 to 3 s late is believed only 2 s after one of them was 2 s late and refused, and then only for writes that are 2 s late (`clientconn/lag.go`).
Any other lag ends that, and the next such run needs 22 s. So the first late write that could undo anything is always refused, which is the one in the tester's story.

On real programs, clocks 1.5 and 1.9 s behind got one 503 in 69 to 78 PUTs, at a gateway and through an agent. The tester's story keeps its key deleted in all ten variants.

| option | verdict |
| --- | --- |
| Believe writes that are 3 s late too | Built first. A clock 0.9 s behind would then pass its second write that a proxy holds for 2 s. |
| Believe only the repeat of the refused call | Only SDKs number their attempts, and a queue delays a repeat just as much. |
| Acknowledge the write, and order it before the other | If it is a slow clock's, it began after the other had ended. |

**Cost.** The exception for a connection that is steadily late now reaches a second further. A queue that has delayed every write of a connection by 1 to 3 s passes for a clock after one refusal, where one of 2 s or more always did.
No rule can keep the promise without that, since such a queue sends the same bytes at the same times. It takes a client that gives up within 3 s, and a connection that has carried no prompt write, or none for 22 s.
A write whose own delay lifts its lag to 3 s can still be refused, like any that was held up. The header in which an agent keeps the lag has three more numbers. Older gateways drop them, which only adds doubt.

**Tests.** `TestAClockThatIsUnderTwoSecondsBehindProvesItself` in `internal/s3api` counts 15 refusals without the fix. In `internal/s3api/clientconn`, `TestASlowClockIsRefusedOnceOnAConnection` tries every clock up to 4 s behind,
and `TestSlightlyLateWritesAreBelievedOnlyAfterARefusalInTheirRun` and `TestSlightlyLateWritesThatWereNotRefusedProveNoClock` have what must stay refused.
