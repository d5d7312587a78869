# A write that a direct client gave up undid a later one

**State:** fixed, but for a request that nothing tells from a new one. **Found by:** the soak (seed 41031), and review of ced245f.

**How it showed.** A client timed out, repeated its call, and went on. The first attempt then arrived, and revived a delete or undid a PUT. With boto3's default retries the caller saw only
successes. A cut of a few seconds was enough, as was a proxy, or a paused gateway or agent beneath a client that had forked.

**Cause.** A client counted as waiting unless its FIN had arrived.

**Fix.** Three things, each of which is enough.

1. Before each commit the gateway, or the agent, sends the first bytes of the status line, and waits until the client's TCP acknowledges them (`network.HeadStart`). A closed socket resets instead.
   There are bytes for seven questions, and a write that has used them up gets 503. [Racing writers](racing-writers-are-refused.md) need two.
2. A command carries its SDK's id and attempt, and the log refuses an attempt once it has judged a later one.
3. The catalog keeps the latest date of a signature for each signer and key. A request that arrives after a write which was signed 2 s or more later gets 503. An agent that signs anew passes its client's date on.
   A client whose clock is behind looks the same, so once a connection's writes have been equally late for 2 s, their dates are not compared. The refusal takes those 2 s.
   At first only a repeat of the same key counted. A tester showed that a client with eight threads then failed most of its calls, since its pool mixes keys and connections.

The attempts and dates are kept in tables of fixed size. A record for each write, kept for so many entries, would stay for good in a quiet store, and one for each part would outnumber the objects.
[The promises](../../docs/design/promises.md#a-write-that-its-client-gave-up) say exactly what remains.

**Test.** In `internal/s3api`: `TestAWriteIsNotCommittedForAClientThatIsCutOff`, `TestAnEarlierAttemptAtACallIsRefusedAfterALaterOne` and `TestAWriteIsRefusedAfterOneThatWasSignedClearlyLater`.
In `internal/agent`: `TestAnAgentDoesNotVouchForAClientThatIsCutOff` and `TestAnAgentThatSignsAnewKeepsItsClientsDate`. Each fails without the fix.

**Cost.** One round trip to the client before each commit, and up to 40 ms more if its TCP delays the acknowledgement. One to three more records read and written with each commit, and up to 14 MB in the catalog and its checkpoints.
One more read of the catalog for a request whose date is 2 s or more off. A 503 for a client whose clock is behind, as above. Format 3, and two headers from agents.

Medians in milliseconds, from boto3 on loopback, with the profile `aws` and no instances, on four cores of a busy machine. Each is the range of three runs, taken in turn.

| | ced245f | with this fix (04e92ce) |
| --- | --- | --- |
| a PUT of 100 bytes | 63 to 64 | 62 to 66 |
| an upload of two parts of 5 MiB | 370 to 402 | 388 to 416 |
| a GET of 100 bytes | 2.0 to 3.1 | 1.7 to 2.6 |
| a PUT among 32 writers of one key | 177 to 215 | 198 to 212 |
