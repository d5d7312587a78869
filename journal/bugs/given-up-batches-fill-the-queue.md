# Batches that had been given up kept the leader's queue full

**State:** fixed. **Found by:** a developer of admission, in one run of a test, and then by CI.

**How it showed.** With the bucket hanging, 24 clients each sent a DeleteObjects of 1,000 keys. In 64 of 600 runs, one got SlowDown after 6 s, where the outage calls for ServiceUnavailable.

**Cause.** The first 16 batches fill the queue's room for batches. Their commands stayed there after their callers had timed out, until the log next took or put back an entry, which a stuck log seldom does.
A batch that had waited for one of them to end then found the queue full.

**Fix.** A full queue drops the commands that nobody waits for before it refuses one. The same test then passed 400 of 400 runs.

| option | why not |
| --- | --- |
| Sweep at every refusal, or whenever a caller gives up | Each takes a pass over 20,000 commands under the queue's lock, just when thousands are refused or time out. So it sweeps only once a 32nd of the queue may have been given up. |
| Drop only from the front | The batch that times out first need not be the first in the queue. |

**Test.** `TestABatchThatWasGivenUpLeavesRoomInAFullQueue`, and `TestInAnOutageABatchThatHasWaitedForRoomIsRefusedInTime`, which is unchanged.
