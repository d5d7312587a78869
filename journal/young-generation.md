# The young generation, and batches

## The problem

Each new part woke its own 7 to 18 instances, and its write waited for them. Its first reader, who usually comes a moment later, then woke them again.

## The design

A stripe stays at its home gateway from when it is durable until its chunks have landed, for 1.9 s at most. Chunks leave in batches, and those for one instance share an invocation.
Other gateways fetch from the home, which replaces the offers of [sharing-between-gateways.md](sharing-between-gateways.md). It has not been measured at the peak yet.
