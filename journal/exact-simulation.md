Stands

# One seed, one trace

## The problem

One seed of the commit simulation gave 14 traces in 15 runs, so a failure seldom replayed. The seed decided every delay and fault, but Go's runtime decided the order within one instant.

## The choice

`make simulate` builds the simulation with an edited runtime, through the compiler's overlay ([`replay/edits.go`](../internal/metadata/commitlog/simulation/replay/edits.go)), as slow motion does.
A scheduler of our own would have needed every goroutine, timer and select of the product to go through it. A new Go release may move the edited lines, and the build then says which.

Each run hashes all its calls, with their times and order. Of 400 seeds, each run twice:

| after | seeds with two traces |
| --- | --- |
| one thread, no collector, no preemption, and fixed choices for timers, selects, maps and random numbers | about one in five, in the part that was read |
| contexts cancel their children in the order of their birth, and not of their addresses | 10 |
| no look at the global queue of goroutines at every 61st switch | 1, and 3 in another run |
| one queue for all goroutines, since the runtime's own shifted the point at which the local one overflowed | 0 in three runs, and 0 of 4,000 in a fourth |

`TestASeedGivesOneTrace` holds that, also against a new process. The planted bugs use the same runtime, so none is caught by luck. The run under the race detector does not.

**Cost.** A process has one thread, so each test gets its own. The 10,000 seeds take about 8 minutes of one core, by 200 of them.

## Seed 494

`TestUploadSeeds` once ended with a gateway that did not read, and did not print why. That trace cannot be had again: at c93c8c82, the commit before the suspected fix, the seed passed 4,000 more runs.
The [suspected cause](staged-writes.md), an answer with one catalog's entry and another's opening, gives just that symptom, and did in `TestRepeatedSeeds`.
But with that mistake put back into today's `collectReceipts`, 5,000 seeds of uploads passed. So the cause stays likely, and is not shown.

The exact runtime was then brought to the two commits between which it had failed, with a salt that gives one seed other orders within an instant. **None of these runs failed:**

| commit | runs |
| --- | --- |
| c93c8c82 | seed 494 with 1,000 salts; 27,000 seeds of uploads that, like it, lose the catalog and change its leader; 15,000 more that lose the catalog |
| 6c800b03 | seed 494 with 2,000 salts; the first 4,500 seeds of uploads |
| c93c8c82, `TestRepeatedSeeds` | its seed 298 with 400 salts; 4,000 seeds with both of those faults |

The last row is the control: it does not find the failure whose cause is known, either. So the search says nothing against that cause. Both failures may have needed two threads, or edits that were never committed.
How many different traces the salts gave was not counted. Seed 494 is still not explained.
