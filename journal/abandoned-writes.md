Stands

# A write that was given up must not undo a later one

## The problem

A review paused one gateway for 5 s beneath 800 clients that put and deleted keys of their own through an agent. After 2 s the agent
answered 503 for the writes that the gateway held. Each client repeated its write, as every SDK does, and went on. Then the gateway woke and
committed the first copies. Deleted keys came back and acknowledged PUTs were lost, although every caller had seen only successes.

The checker called such a history linearizable, because it let a failed write take effect at any later time, and its clients never retried.
All that stood in the way was a race between the woken gateway's commit and its noticing that the agent had hung up.

Four things make this hard to mend.

- The agent must answer within 10 s even if it can reach no gateway, so it cannot first record that it has given up.
- The later write may go through another agent or straight to a gateway, and the first agent may be dead by then.
- A paused gateway may first read the request after it wakes, so nothing that the gateway notes on arrival shows when the request was sent.
- A gateway can be paused after any check that it makes. Only the log can have the last word.

## What was chosen

Before each commit the gateway reads the log's position, and then asks the agent whether it is still waiting. The command carries that position.
A write that is sent after the agent gave up reads a position at least as high. The catalog keeps, for each key, the highest position at which a write
began, and a command whose position is not above it has been *overtaken*. It does nothing. [`catalog/fence.go`](../internal/metadata/catalog/fence.go) has the
argument and an example. No clock takes part, and no closed socket: without the agent's reply there is no commit.

An overtaken write may only have been concurrent, and must then succeed. It is sent again with a new position, if the agent says again that it is waiting.
Two kinds are spared that. A PUT whose condition fails, or a DELETE of an absent key, can undo nothing and is judged as usual. And a PUT or DELETE without a condition
that lost to another such write, which began at a strictly later position, is acknowledged as if it had been made just before that write (Thomas's write rule).

| option | why not |
| --- | --- |
| The agent commits a fence, or has its next write carry one | It may reach no gateway, or die, and the later write need not pass through it. |
| A deadline in the request | A clock would decide, and a gateway can be paused after it has looked at its clock. |
| The agent sends a position that it heard in a probe | It is up to half a second old, so a client's second write of a key would be refused. Renewing it needs the question anyway. |
| `100 Continue` as the question | boto3 and the Go SDK send the body after a second without one, a DELETE has no body, and it can be asked only once. |
| The agent replies by a call of its own | A draining or full gateway takes no new connection, so writes that it already holds would fail. The reply is one byte on the write's own connection. |
| Refuse a write if its key *changed* after its position | Of many writers of one key, only one would succeed for each trip to the bucket. |
| A fixed table of hashed keys | The 1,000 keys of one DeleteObjects would overtake each other. The records are exact, and are cleared as receipts are. |

These were rejected by reasoning, and none was built.

## Wrong guesses

**That writers of one key could afford a second commit.** The first version sent every overtaken write again. The simulation's timed tests delete
one key from all gateways, and they failed. These are their figures, on the fake clock, with no slow requests:

| deletes of one key, a second | before (662a557) | every loser sent again | with Thomas's rule |
| --- | --- | --- | --- |
| 5 | p50 63 ms, p99 89 ms | 71 and 166 ms | 64 and 89 ms |
| 50 | 69 and 92 ms | 99 and 272 ms | 69 and 93 ms |
| 150 | 71 and 93 ms | 143 and 430 ms | 73 and 95 ms |
| 1,000 | 72 and 93 ms | 491 and 1,225 ms; 3,199 of 20,000 failed | 74 and 94 ms |

What is left is one more read of the catalog for each commit. The question adds a round trip to the agent, which the simulation lacks and which was not timed.

**That Thomas's rule could settle a tie.** While the log stands still, a write that is given up and the one sent after it read the same position. If the first
reached the log first, the later one was acknowledged and dropped. [A review](runs/third-review.md) paused the bucket for 8 s: a PUT got 503, a DELETE then got 204, and the key existed.
The log cannot tell which of two such writes is the later, so the loser must ask its client, and that takes a second commit. The deletes above find their key absent, and
still take one. With PUTs of one key in their place, p50 and p99 are 73 and 163 ms at 5 a second, 100 and 178 ms at 50, and 146 and 182 ms at 1,000. None failed.

**That a position need stay good for only 128 entries.** A busy log makes those in 1.3 s. A commit that had waited 2 s for a paused node was then
refused for its age and waited again, up to 4.9 s in all, which failed another timed test. It now stays good for 1,024.

## What remains

This is the list as it was then. [The direct client](bugs/late-write-of-a-direct-client.md), [the late copy and DeleteBucket](bugs/late-copy-and-late-delete-bucket.md) and
[the lost races](bugs/racing-writers-are-refused.md) have been mended since.

- **A client that comes directly cannot be asked.** The gateway asks the kernel instead whether the client has closed the connection, and an SDK that times
  out does close it. If that news does not arrive, because the network between them is cut or a proxy keeps the connection open, the write counts as wanted. It
  can then undo later calls, whether it was waiting in the socket or is renewed after being overtaken. A write that the *gateway* has answered with an error is always fenced.
- **The same holds between a client and a paused agent.** They share a machine, so only a client that gives up and keeps its connection open is exposed.
- **A write that was given up may still take effect if nothing has overtaken it**, as on S3.
- **Only writes of the same thing are ordered.** A late copy reads its source as it is by then. A late DeleteBucket removes a bucket that is empty by then,
  unless the bucket was created again, had its settings changed, or had an upload begun or added to.
- **Writes that race for one key or part can take a second commit.** That needs the other write to have read the same
  position or a later one, and to have reached the log first. After 16 such losses the client gets 503.
- **A salvage that lost the later write's entry** has also lost what it overtook, so the earlier write may then take effect.

## Tests

`store`: `AnAbandonedWriteUndoesNoLaterOne` pauses each kind of write just after its client was seen waiting. `agent`:
`AWriteThatTheAgentGaveUpCannotReviveADeletedKey` pauses a gateway before the request and after the reply, and hides the hang-up from it.
`store`'s `ALaterWriteIsNotLostToAnAbandonedOneJustAheadOfIt` has the two in the other order.
`mayfly check --retries` has clients that retry, and judges them by what their callers saw.

It catches the planted bug, in which the gateway always loses the old race. It did not catch the race itself in 662a557, in one run of
160 s in which 85 calls were repeated. The review needed 800 writers for that, and the checker has eight for each endpoint.
Nor could it catch the tie, because its clients repeated a failed write before they sent a different one. It now has clients that do not, and catches it.
