Record

# A review of the fixes after 662a557

The reviewer wrote none of the code from 662a557 to a62e085. Each defect was shown by a failing test before it was mended.

## What was read

The fence in the catalog, the store, the S3 server and the agent, with every op that it guards; salvage; the leader's handover; the check of connections to etcd; the removal of the
outside etcd; the agent's greeting; tickets; `connlimit`; a gateway's watch on the bucket; recovery's yielding to writers; and [every change to a test](../test-changes.md#a-seventh-review-after-662a557).

## What was found

| defect | how it was shown | the fix |
| --- | --- | --- |
| **An acknowledged write or delete was dropped in favour of one that had been given up before it was sent.** It needed only a log that stood still. | With the bucket paused for 8 s, boto3 got 503 for a PUT through an agent and then 204 for a DELETE, and the key existed. `store`: `ALaterWriteIsNotLostToAnAbandonedOneJustAheadOfIt` | [A tie now takes a second commit](../abandoned-writes.md#wrong-guesses), and the fence needs no stamp. The same steps now leave no key. |
| A GET with a body takes the agent's path for writes, where a zero byte of the object was taken for the gateway's question. The download broke, and a stray reply went to the gateway. | `agent`: `AnObjectsBytesAreNotTakenForQuestions` | Only an answer without a length can hold questions. |
| Requests with no key, whose bodies never came, shut out everyone else. At the agent's readiness path they had no time limit at all. | `agent`: `RequestsWithNoKeyAndNoBodyKeepNobodyOut`. A gateway's 16,384 connections were filled only by hand. | [They are answered at once, and make room](../strangers.md#callers-with-no-key). |
| A PUT that had lost its condition in a race waited for a second commit to be told so. | `store`: `AWriteThatLosesItsConditionInARaceIsCommittedOnce` | What can undo nothing is never overtaken. |

Reading found no way in which the bytes of a dropped write are released while something names them, and no defect at the edges of a span, in checkpoints, or in the other
mechanisms. That is the result of reading alone, and of their own tests.

Three things were left as they are:

- A gateway that starts while one of its catalog's addresses leads to another store exits if that one answers first. It gives no wrong answer.
- Recovery's yielding has a test, but no measurement of what writers gain from it.
- The checker's clients never follow a failed write with a different one of a key that only they write, so it could not have found the first defect.

After the fixes, `mayfly check --retries --chores --settings --up=--agents=2 --seed=1` passed, with 151,735 operations and 186 faults. An earlier start of it was
stopped during its last audit by the reviewer's own limit of 200 s. It reported the keys that it had not read by then, and nothing else.

## The two runs that were left failing

**`mayfly check --rivals --seed=1`, in which nine PUTs stalled for up to 3.22 s.** Its record shows two causes. The object server counts the writes that its own disk or processors made late,
and that count rose by 162 in one second, so entries took 1.3 to 1.4 s each. And each of the nine had a rival for its key that was committed by 5.14 s, and ended with the next entry, at 6.54 s. That is the pattern of a write that is overtaken, though the record does not say so itself.
Seven of them were only to be refused for their condition, and now take one commit. The other two would still take two, as plain PUTs at a tie now do. **So writers that race for a key
can still stall for 3 s if one commit takes half of that.** After the fix the same command ran once, on 8 cores at a load average of up to 37. It passed, with a longest stall of 1.27 s under those faults.

**`mayfly check --seed 962555622 --slow-clients 250 --time-scale 1 --up=--gateway-cache=256MiB`, which read too little from instances.** This command is not in the suite. The reads
did not go to the bucket. They came from the gateways' caches, which at that size hold nine tenths of what the checker reads, as [an earlier check](second-round-check.md) had found. These are all the runs:

| product | cores | GB read | from instances | from the bucket |
| --- | --- | --- | --- | --- |
| 662a557 | not recorded | 47.0 | 4.7 | not recorded |
| 662a557 | 8 | 45.2 | 5.6 | 0.5 |
| before d813326 | not recorded | 44.8 | 4.3 | 0.7 |
| after d813326 | not recorded | 45.4 | 4.2 | 0.4 |
| after this review | 8 | 45.5 | 4.8 | 0.6 |

The two on 8 cores were made for this comparison. The old product's failed for another reason, a stall of over 3 s beside slow clients at a load average of 112. The new one's passed, **but by chance**:
nothing was changed for it, and the rule stands. Five runs cannot exclude a small shift towards the caches.
