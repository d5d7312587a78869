# A write through an agent waited over 5 s at a gateway that had lost the bucket

**State:** fixed. **Found by:** the soak of 84ee85f. The checker was then loosened, and an engineer who did not write that change put its 3 s back.

[The soak](../runs/checks-that-can-fail.md#all-four-on-an-idle-machine) has since had such a stall of 3.04 s again, on full cores.

**How it showed.** Under `long-gateway-cut_bucket`, writes through agents succeeded after up to 5.9 s: 111 of them in one cut of a soak, and 8 under a light load. No answer was wrong.

**Cause.** Agents waited for the verdict that also takes a gateway out of DNS. That needs a second without answers, and a probe that fails after 1.5 s. They then waited one more second, as they must for an election.

**Fix.** A gateway tells agents that it is slow once the bucket has answered it nothing for 0.3 s, nor a probe in 0.3 s more, and another gateway's probe has succeeded ([`unheard.go`](../../internal/gateway/bucketwatch/unheard.go)). The bucket's next answer ends that.
Agents already leave a slow gateway at once, with writes that they can repeat and no others. Nothing new is sent, so those of 505ead59 do too.

**Options.** Shorter times for the verdict would take gateways out of DNS for a hiccup, and fail writes that cannot be repeated. An agent that repeated every late write would double the load of a bucket that is slow for all.

**What is left.** Any answer counts. So a tester of this fix saw 8.2 s where only PUTs hang, and 3.9 s behind a proxy that answers 503. Both are within the promised 10 s. The same rule on the tally of writes was not tried.

**Test.** `TestAgentsMoveWritesFromAGatewayWithoutTheBucketWithin3Seconds` in `test`: with its flags the longest stall of a write that succeeded was 5.26 s without the fix, and 1.87 s with it. `TestAgentsAreSoonToldOfABucketThatAnswersOnlyOthers` has the rule.

**Cost.** One more lock for each request to the bucket. A gateway whose only request is late reads one key about three times a second. Not measured.
A tester of the fix saw 3.9 s behind a proxy that answered 503, and 8.2 s when only PUTs hung. Both are within the promised 10 s, and the guide says so.

**A slip in the fix.** Only an answer of the bucket ended the warning. So if all gateways then lost the bucket, agents went on avoiding this one. `TestAGatewayWithoutTheBucketStandsAsideUnlessNoneHasIt` failed for that in CI.
The verdict that none has the bucket now ends it too (`TestAgentsComeBackOnceNoGatewayHasTheBucket`).

**Still too late under load.** In the soak's `linked` cluster, with seed 963622183 and its six cores full, five writes through agents took 3.04 to 3.27 s. They were up to 0.85 s old at the cut, and the agents heard of it 1.7 s later.
The gateway looked for silence only every 0.3 s, and asked the others only after its own probe, so it needed up to 1.2 s. It now looks four times as often, and asks them when its probe is half over. The evidence is the same, and comes up to 0.37 s sooner.
`TestAgentsAreToldWithin900MillisecondsOfTheLastAnswer` fails without that. The cost is a probe by the others whenever a silent gateway's own takes over 0.15 s, where it was 0.3 s. The margin under that load stays thin: four such cuts then stalled writes for up to 2.78 s, and four without the change for up to 2.38 s. The whole run was not repeated.
