# A write that a proxy had held undid a delete, although its connection had carried writes on time

**State:** fixed. **Found by:** a tester, in [the fix for two late writes on one connection](late-writes-share-a-connection.md).

**How it showed.** It took a proxy that keeps its connections and holds writes, and a client's clock that is a little wrong. Each case revived a deleted key in 8 of 8 runs, direct and through an agent, in own and linked buckets:

1. The clock is 0.9 s behind. The connection's first write takes 0.4 s on the way, and the next five are prompt. Then one PUT is held for 2 s, or two for 8 s.
2. The clock is 3 s fast, and two PUTs are held for 12 s.
3. The clock is 3 s behind, and two PUTs are held for 8 s. The promises named this one as an exception.

So did two late PUTs with right clocks, in 4 of 4, if the connection's only write on time had got the agent's own 503.

**Cause.** A write whose lag was within a second of the last change was not looked at further. So after a first lag of 2, prompt writes with a lag of 1 counted as proof of a slow clock.
A write that was dated 2 s or more ahead did not count as on time. And a rise from one lag to a greater one raised no doubt. An agent learnt of a write on time only from a gateway's answer.

**Fix.** Every write that is less than 2 s late counts as on time, and ends the lag before it. A lag that rises by 3 s or more is doubted as one after a write on time is (`s3api/origin.go`).
An agent takes a write that no gateway has answered for one on time. The three cases are now refused, in 8 of 8 runs each. boto3 with a clock 60 s behind still succeeds with one retry, in eight kinds of call.

**Test.** `TestLateWritesAreNotTakenForAClocksAfterPrompterOnes` in `internal/s3api`, whose four late cases fail without the fix, as does `TestAWriteThatNoGatewayAnsweredCountsAsOnTime` in `internal/agent`.

**Cost.** It falls only on keys that another machine writes with the same access key. A clock that is between 1 and 2 s behind no longer proves itself, and its write can get 503 if the other wrote in that very second.
In that state a clock 1.97 s behind, beside five writes of the key a second, got 503 for 80 of 118 PUTs, against 8 of 299. Retries got through.
A clock that is further behind needs 22 s and not 2 to prove itself again, on a connection where one of its writes was held up for 3 s, or got the agent's own 503.
