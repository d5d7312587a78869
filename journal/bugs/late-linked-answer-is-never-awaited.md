# A linked read whose answer takes over 3 s to begin gets 503 at every try

**State:** open. No answer is wrong. **Found by:** a tester of clients, who did not write the code. 505ead59 has it too.

**How it showed.** A proxy delayed the listings of one prefix, or the GETs of one key, by 3.5 s, and nothing else. Through Mayfly they got 503 after 4.6 and 6.4 s, however often they were repeated. At 2.5 s all succeeded.

**Cause.** Each try is ended after 1.5 or 3 s without an answer (`ask` in `linked/send.go`), so that an outage is reported within 10 s, also by an agent that asks two gateways.

| option | verdict |
| --- | --- |
| Give each try longer than the last | The two tries take 4.5 or 6 s already. The 10 s leave no room for a longer one. |
| Wait on while the bucket answers a HEAD, as a change does | A read whose second try is lost would hang for 20 s, and then fail all the same. |
| Do that, and keep each try open beside the next | Not built. It is the likely fix. But it changes how long every linked read can take, and so needs runs of the checker under each fault of the link. |

**Cost.** None.

**Test.** `TestAListingThatIsSlowToBeginIsWaitedForWhileItsBucketAnswers` in `internal/linked` is expected to fail.
