# If a link is pointed at a copy of its bucket in a rolling restart, and its `moves` is not raised, writes through the old gateways stay behind

**State:** open. **Found by:** a tester.

**How it showed.** The bucket had been copied to another server, and one gateway restarted with that `endpoint`. A PUT and a DELETE through the other gateway were acknowledged. After the rollout the key had its
old bytes, and the deleted one was back. `status` showed nothing. The changes are still in the old bucket.

**Cause.** Each gateway goes by its own file. They agree on [a link's prefixes](bug-linked-prefixes-differ-in-a-rollout.md), but not on its endpoint.

**What was mended.** A link has a count, `moves`, which the operator raises along with the endpoint. A gateway that starts notes in the catalog that each lower count has been left behind. Every request looks for the note of its own gateway's count,
and a change of a key looks again under its lock. If it is there, the answer is 503, and `status` shows `linked-bucket-unusable`. Addresses are not compared, so gateways may reach one bucket by many. The notes are never removed,
so an outdated file closes the link on its own gateway alone. With the count raised, the case above gave 503 for the PUT and the DELETE, and a gateway that was then restarted with the old file stayed closed.

**What remains.** If the count is not raised, the case goes as before. And a change that gets its lock between the copy and the first restart stays behind in any case: no gateway can know of that.

**Why the gateways do not find out by themselves.** None of these was built:

| way | why not |
| --- | --- |
| Compare the addresses | It would stop gateways that reach one bucket through a proxy each, by a regional endpoint, or by `http` and `https`. |
| Compare what the buckets hold | In the case above, both servers gave the same headers for a key, and their listings differed only by 0.1 s in the dates. That would catch some copies. One that keeps its dates, or an empty bucket, answers every read as the original does. |
| Write a fresh mark at one address, and look for it at the other | That would tell. But nothing is written to a linked bucket unless a client asks for it, and a link's credentials may be read-only or limited to a prefix. A mark that was written before the copy is in both. |

**What a user can do.** Raise `moves` with the endpoint, and stop writing from the last copy until the first gateway has opened the link with it. Or stop all gateways before the last copy.

**Test.** In `internal/s3api`, `TestAGatewayServesNoLinkThatHasMoved` and `TestAChangeThatWaitedForItsLockIsRefusedOnceItsLinkHasMoved` fail without what was mended. `TestAWriteIsNotUndoneByTheRolloutOfAnotherEndpoint` leaves the count alone, and is expected to fail.

**Cost.** One more read of the catalog for each linked request, and two for a change of a key. It was not measured. A note for each move, in format 5.
