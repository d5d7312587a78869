# A write through an agent stalled for over 3 s when its gateway was cut off

**State:** fixed. **Found by:** the soak's `direct` cluster, with seed 24836980, alone on its ten cores.

**How it showed.** Under `gateway-cut`, four writes through agents took 3.0 to 3.2 s. No answer was wrong. Earlier runs had the same, which was put down to [full cores](full-cores-stall-requests.md).

**Cause.** The agents left 1.9 to 2.2 s after the cut, where they leave a paused gateway after 1 to 1.5 s. A gateway says that it is out of touch only after 0.7 s, and the agent then counted its two ticks from the start.
The writes were up to 0.35 s old at the cut, and their repeats took 0.55 to 0.7 s at a sound gateway, which is little more than any PUT took.

**Fix.** A write that can be repeated leaves once two answers in a row say so, if another gateway is ready and this one has acknowledged no write for two ticks. That is half a second sooner.

**Options.** Leaving at the first such answer, or at the tick after it, would move writes around each election, since the gateways' answers do not come at the same moment.

**Tests.** In `internal/agent/route`, `TestAWriteLeavesAGatewayThatSaysTwiceThatItIsOutOfTouch` fails without the fix. `TestAWriteStaysWithAGatewayThatOnlyAnswersLastAfterAnElection` guards against that option.

**Cost.** A gateway that is alone out of touch for 1.2 to 1.7 s now has its writes repeated elsewhere. Not measured.
