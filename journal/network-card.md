Stands

# The stand-in instance's network card

**Problem.** In the `aws` profile an instance moves 75 MB/s each way over all its sockets, and the lab must count
those bytes, cut them and corrupt them. It has no root, so no `tc` and no firewall. In `brief` the same machinery must
cost next to nothing, or the profile measures the lab.

**Options.** A relay in the scheduler, through which every instance socket passes; or a card inside the instance's
process, handed to the function as its dialer.

`go test -run xxx -bench Chunk -count 5 ./lab/fakelambda/sandbox` fetches 1 MiB at a time over loopback, with no cap. Its relay
only splices, which is the least that a relay could do. Medians and ranges, on a shared 32-core machine, 2027-01-04:

| path | µs per MiB | range | CPU µs per MiB |
| --- | --- | --- | --- |
| bare socket | 324 | 299 to 398 | 326 |
| card | 341 | 278 to 387 | 343 |
| relay | 952 | 598 to 1,082 | 961 |

**Choice: the card.** Its cost is lost in the noise; the relay takes nearly three times the time and CPU. A relay also
needs two descriptors a socket: 80,000 for 5,000 instances and 8 gateways, in a process that gets 20,000. And the card
freezes with its instance for free. The price: the lab runs `mayfly-sandbox`, not the shipped `mayfly-function` (they
differ only in the dialer), and the cap binds only a function that uses the dialer it is given.

**Pacing.** A token bucket of 256 KiB, taken in turns of 64 KiB before the bytes enter the kernel. The other 192 KiB
absorb a timer up to 2.6 ms late. `rate.Limiter` was not used because it reserves ahead: reservations that fell due
during a freeze would leave together at the thaw, beyond the burst. `TCP_NOTSENT_LOWAT` keeps the kernel from queueing
megabytes that it would send during a freeze. Measured from outside, over 10 s
(`go test -run xxx -bench Send -benchtime 10s ./lab/fakelambda`): 74.96 MB/s in `aws`, 2,581 MB/s in `brief`.

## The scheduler itself

`go test -run xxx -bench 'Invoke' ./lab/fakelambda`, one function that does nothing, through the AWS SDK:

| | mean | p50 | p99 | billed |
| --- | --- | --- | --- | --- |
| `brief`, 14,461 calls | 0.81 ms | 0.76 ms | 1.9 ms | 1.001 ms a call |
| `aws`, the 1,000 delays that were drawn | 15.1 ms | 12.9 ms | 46.9 ms | |
| `aws`, as the caller saw them | 17.4 ms | 15.2 ms | 49.7 ms | 1.03 ms a call |
| the same with a timerfd | 17.2 ms | 15.0 ms | 49.9 ms | 1.06 ms a call |

So the stand-in is about 2 ms harsher than its model. **A wrong guess:** that Go's coarse sleep was the cause. A kernel
timer (commit f36c60d) gained under 0.3 ms and was removed. The rest is unexplained; waking three idle processes on a
virtual machine is the suspect. It is not subtracted from the delay, since on a faster machine that would be kind.

`go test -run xxx -bench Fleet -benchtime 5x ./lab/fakelambda` holds 5,000 instances and calls them 3,000 times a second
in `brief`. One run each, with other work on the machine:

| scheduler's `GOMAXPROCS` | cores used | p50 | p99 | billed a call | descriptors | instances' threads |
| --- | --- | --- | --- | --- | --- | --- |
| 32 | 2.3 | 1.1 ms | 5.1 ms | 1.04 ms | 10,060 | 15,625 |
| 8 (kept) | 2.2 | 1.1 ms | 3.2 ms | 1.00 ms | 10,028 | 17,368 |
| 4 | 1.9 | 1.0 ms | 3.4 ms | 1.00 ms | 10,032 | 16,974 |

Two cores is more than hoped. A profile at 32 put 29 % in system calls, 22 % in the garbage collector, mostly scanning
idle stacks, and 14 % in waking threads. An instance costs the scheduler two descriptors (its pidfd and its Runtime API
socket), a third while it is invoked, and no thread.
