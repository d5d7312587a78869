# Control traffic

**The problem.** Each agent polled every gateway twice a second. 5,000 agents and 72 gateways would make 720,000 polls a second.

| option | verdict |
| --- | --- |
| believe the lists of a few gateways | a list names a paused gateway for 2 to 3 s, and the promise is a stall of 3 s at most |
| poll the own zone alone | 240,000 a second, and no help to a large store in one zone |
| **poll two for their lists, one in turn, and any that a request waits for** | 30,000 a second when idle, and a request learns of a pause as soon as before |

Polls had a second job: a lease runs out only while its gateway hears from the agent. With a poll every 11 s, a lease of 30 s would have lasted 5 minutes.
So a poll says for how long the agent has run since the last, counting only time in which some gateway answered it.
