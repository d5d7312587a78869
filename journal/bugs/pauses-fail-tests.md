# A pause of the process fails linked downloads, and two tests of the directory

**State:** fixed. **Found by:** runs of the suite on a busy machine. The cause had been guessed, and not shown.

**How it showed.** Two tests of linked downloads got 503 with no fault, and the directory's tests failed now and then. Stopping their process for 2.5 or 3.3 s at random moments failed 2 of 12 runs of the former, and 2 of 100 of the latter.

**Causes and fixes.**

| where | cause | fix |
| --- | --- | --- |
| the product | A linked read's watchdog took its own process's pause for a stall of the bucket, and fired before the bytes in the socket were read. | One that fires late gives them a second. Doing so only once still failed 1 run of 24, so it repeats while it is late. |
| the test of a lapsed lease | Its fault did not last. From the second renewal on it answered "lease not found", which got the gateway a new lease, so the shard went back and forth. | The lease stays lapsed. |
| the test of `Evict` | Its own inventory of an instance failed if that was silent for a moment. | It asks again. |

With the same pauses, 60 of 60 downloads and 240 of 240 tests of the directory then passed. The race detector's part in the first failures was not measured, and the two tests with bodies of 40 MB still run alone.

That second did not cover a pause that ends just before the limit, or many short ones. [Timers of the node's own time](../own-time.md) have replaced it.

**Cost.** A gateway that stands still takes a second longer to give up on a linked bucket.

**Test.** `TestAPauseOfTheGatewayIsNotTakenForAStallOfTheBucket` in `internal/linked`.
