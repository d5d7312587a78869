Stands

# A node's own lateness is not its peer's silence

## The problem

CI failed on a fresh clone of b4d63ebe while the hypervisor withheld cores: in two tests a linked GET got 503 with no fault.
[An earlier fix](bugs/pauses-fail-tests.md) had given a second more to a watchdog that fired late, and nobody could repeat the failure after it.

It repeats if the test's process is stopped for 450 ms of every 500, under the race detector, with `GOMAXPROCS=32` and `-test.parallel 32` on three busy cores.
Of the 85 tests of `internal/s3api` that match `Link|Download`, 19 then failed, `TestAResumedDownloadOutlivesAnOverwrite` among them. The error was "it stopped answering".
All 85 passed on one core without the stops. So did the two tests alone, with even longer stops: it takes a process that is both short of time and has other work.

There were two causes.

1. The limits of 1.5 and 3 s were of the wall's time. The earlier fix looked only at the moment when a timer fired, so it missed any pause that had ended by then.
2. An overdue try was cancelled, and the next began from nothing. So a request that needed 3.1 s could never succeed, and each try added to the load.

## Options

| option | verdict |
| --- | --- |
| Longer limits | An outage must be reported within 10 s, and any limit is too short for some machine. |
| One goroutine that measures the process's lateness for all timers | It is the most exact. But it is a mutable global, wakes an idle node all the time, and would leak real time into tests on a fake clock. Not built. |
| Each timer waits in 16 steps, and counts a late step for little | Chosen: `base/owntime`. It has no shared state, costs nothing more for a wait that ends within its first step, and is exact on a fake clock. |
| Keep an overdue try open beside the next | Also chosen, [for links](bugs/late-linked-answer-is-never-awaited.md). It covers the lateness that no timer of ours can see, such as one thread on a core that is withheld. |

The timers replace three private ways of doing the same: in a link's watchdog, a stream's limit of silence, and the scratch disk's.
They also bound the silence of the store's own bucket, and an agent's dials and probes, which had no such care.

## What it gains

With the same stops, on a busier machine (a load average of up to 270, against 150), 9 tests failed in place of 19, and no GET of an object got 503. That build still gave the reads of a change only two tries.
The two changes were not run apart under these stops. Each has a test of its own, which fails on b4d63ebe: `TestAPauseOfTheGatewayIsNotTakenForAStallOfTheBucket` and `TestAListingThatIsSlowToBeginIsWaitedForWhileItsBucketAnswers`.

Of the nine, one measures 3 s on the wall's clock, two count requests, and one has writers that race a copy. In the others a change was refused or answered late.
The limits of a change, a lock and a commit stay on the wall's clock, since clients are promised an answer in so many seconds.

## Wrong guesses

- The first version took each step's lateness off the step too. By arithmetic, wake-ups that are 30 ms late would then nearly double a limit of 1.5 s, and endanger the 10 s. Now only a delay of more than a step does that.
- An agent's ticks were moved to these timers, and moved back. With its process stopped half of the time, b4d63ebe's agent failed three of 117 tests, and took no gateway for silent in them.
  Two of those measure the wall's time, which longer ticks would only make worse.

## Cost

A node that runs for a tenth of each half second takes up to 64 half seconds to give up on a peer that is really gone. A wait that lasts wakes its process 16 times.

## Run again

At 9e448a7f, with the same stops and a load average of up to 140, 86 of 92 tests passed, among them the two that had failed in CI, and four were skipped.
The other two have writers that race for one linked key, and some of those were refused: `TestRacingWritersOfALinkedKeyNeverHearOfOurCondition` and `TestACopyOfALinkedRangeIsNotStarvedByDirectWrites`.
