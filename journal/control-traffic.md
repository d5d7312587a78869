Stands

# Control traffic

**The problem.** Each agent polled every gateway twice a second. 5,000 agents and 72 gateways would make 720,000 polls a second.

| option | verdict |
| --- | --- |
| believe the lists of a few gateways | a list names a paused gateway for 2 to 3 s, and the promise is a stall of 3 s at most |
| poll the own zone alone | 240,000 a second, and no help to a large store in one zone |
| **poll two for their lists, one in turn, and any that a request waits for** | 30,000 a second when idle, and a request learns of a pause as soon as before |

Polls had a second job: a lease runs out only while its gateway hears from the agent. With a poll every 11 s, a lease of 30 s would have lasted 5 minutes.
So a poll says for how long the agent has run since the last, counting only time in which some gateway answered it.

With 72 gateways the list is about 7 kB, and every new connection begins with a status. So the list has an edition, and is left out for an agent that has it. That gain was not measured by itself.
[Homes](homes.md) brought an instance's sockets down from one for each gateway to 1.45.

## Measured

[docs/results.md](runs/results-of-earlier-builds.md#control-traffic) has the one run of `mayfly-lab control`. Its first trial seemed to need two minutes to warm 3,000 instances. That was `mayfly up`, which waited for them in a scheduler that had none.

What it leaves:

- **Gateways poll the catalog**, for the roster, the claims and readiness: about 15 calls a second each. That takes 3.1 of the members' cores with 72 gateways, and 0.9 with 18. Asking only whether anything has changed would be the next step.
- **A poll costs a gateway 0.4 ms** (12.3 cores for 30,000 a second), which is far more than its signature and its JSON. Waking an idle process is the likely rest.
- **Under the load, waits were long**, with nothing failed: a median of 777 ms for a PUT. Gateways and members had cores to spare by their own count, but the load lasted only 7 s, began on cold
  connections, and shared 32 cores with all agents, instances and the object server. The cause was not found. The run predates staged writes and the log of outcomes.

With few polls, `mayfly check --seed=7 --clients=24 --rate=100 --small --up=--agents=3` passed once for each of two plans, on four cores. With seven gateways in one zone and
`--only '^gateway-(pause|kill|cut)$'`, the longest stall through an agent was 2.23 s. With twelve in three zones and `--only '^zone-'` it was 0.81 s, and 1.00 s on another gateway.

## Again, with staged writes

One run of `mayfly-lab control --ramp 4s --idle 1s --load 4s`, slowed four times, after commits had begun to go [straight to the leader](last-milliseconds.md). A PUT took 191 ms at the median and 791 at p99, and a GET 45 and 235. Nothing failed.
Timers found no step that is capped. An entry held 57 commands at the median, and took 2.7 ms to judge, 72 to store and 2.2 to publish. At the 90th percentile those were 31, 105 and 17, for only twice the commands.
That looks like want of cores: all 72 gateways, the agents and the instances shared 32, and the hypervisor kept them waiting for 138 s of the run's 2,650. Which of the changes in between gained what is not known.
