Record

# Power losses and one-way cuts, on separate machines

## The question

On one machine a killed process keeps what it wrote but never synced, and the lab cuts links in both directions. Members now keep their tables in Pebble without syncing each entry, and writes are staged.
Do the promises hold when unsynced writes are really lost, and links fail one way? Ten machines give each role a machine to lose.

## How it was run

One machine had the object server, two a scheduler each, three a member each, and three a gateway each, with no cache and with TLS between nodes. The tenth had two agents and the checker:

    mayfly check --endpoints … --agents … --duration 9m --clients 32 --rate 150 --retries --parts --linked --expiring-keys --keep

The 13 faults were [the same as before](fourth-round-soak.md), except that machines which lose power together now do so at one instant. The history was then judged with `--replay` and `--faults`.

## The first run: 14338a38, seed 7301, direct writes

**Nothing was lost and no answer was wrong**, in 377,268 operations and 90 GB. But the run **failed**, with 22 breaches of four kinds.

| breach | cause | what was done |
| --- | --- | --- |
| 19 writes through agents waited 5.1 to 5.6 s when their gateway lost power | The machine then refused new connections, but had dropped the old ones in silence. Agents take a closed port for a gateway that finishes its requests, and so waited for TCP's first keep-alive | That is sent after 1 s, and not 5. `TestAConnectionEndsSoonIfTheGatewaysMachineHasForgottenIt` |
| A linked read on a gateway that was cut off got 500, and not 503 | The data path's errors were translated when a stream was opened, but not when it was read | They wrap the public errors from the start. `TestAStreamThatLosesTheBucketFailsAsUnavailable` |
| Without the bucket, a copy through an agent was refused after 16 s, and not 10 | A repeat cleared its deadline | Mended in f689cbf9 |
| A copy hung for 30 s, from a client that had itself been cut off from its gateway for 15 s | Probably TCP's back-off: three other requests of that instant were answered after 28.3 to 28.8 s. No packets were captured | Nothing. A gateway cannot hurry a client's retransmissions, and an agent leaves such a gateway within seconds |

Another way to end the first would be to wait only for a gateway that has said that it drains. But an agent can miss that second of notice, and would then fail a large write that was about to succeed.

## The second run: 84ee85f1, the same seed

By a slip in the plan, the fourth fault cut gateway 1 again, in place of member 1. It was judged as it ran.
**Nothing was lost and no answer was wrong**, in 387,095 operations and 98 GB. None of the four breaches came again, though the client that was cut off waited 29.6 s.

But this run **failed** too: 18 changes of two linked keys got SlowDown where the judge allows none.

- One key's PUT was acknowledged just as its gateway was cut off from the catalog, so the gateway could not free the key. It tried for 15 s, as long as the cut lasted, and the lock then took 45 s to lapse.
- The other was refused for 70 s after a write of unknown fate, where 60 are promised. Probably TCP delivered a renewal of the lock long after the cut.

A gateway now tries to free a key for as long as its lock can last (`TestAReleaseGetsThroughAfterALongCut`). **The run was not repeated with that.** During the cut itself the key stays locked, because no other gateway can know that the write has ended.
