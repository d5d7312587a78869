# A linked read whose answer takes over 3 s to begin gets 503 at every try

**State:** fixed. No answer was wrong. **Found by:** a tester of clients, who did not write the code. 505ead59 has it too.

**How it showed.** A proxy delayed the listings of one prefix, or the GETs of one key, by 3.5 s, and nothing else. Through Mayfly they got 503 after 4.6 and 6.4 s, however often they were repeated. At 2.5 s all succeeded.

**Cause.** Each try was ended after 1.5 or 3 s without an answer, so that an outage would be reported within 10 s, also by an agent that asks two gateways.

| option | verdict |
| --- | --- |
| Give each try longer than the last | The two tries take 4.5 or 6 s already. The 10 s leave no room for a longer one. |
| Wait on while the bucket answers a HEAD, as a change does | A read whose second try is lost would hang for 20 s, and then fail all the same. |
| Do that, and keep each try open beside the next | Chosen (`linked/tries.go`). A further try starts every 3 s while the bucket has answered anything during the last one, for up to 20 s. |

**Cost.** A read of a key that the bucket never answers, while it answers others, is refused after 20 s, where it took 4.5 or 6. An outage is reported as soon as before.
A late request has up to seven connections open, and a gateway sends up to three HEADs a second meanwhile. A change whose reads are late holds its key for longer, within its own limit of 27 s.

**Test.** `TestAListingThatIsSlowToBeginIsWaitedForWhileItsBucketAnswers` in `internal/linked`.
