# On full cores, requests stall for longer than the promised 3 s

**State:** open. **Found by:** the checker, in seeds [10021, 10012](../runs/fourth-round-check.md) and [9718](../runs/promise-checks.md), and [on overloaded gateways](../runs/scaling-measurements.md#full-gateways). No answer was wrong.

**How it showed.** Requests stalled for up to 6.2 s under one fault, and for over 3 s with none. Beside 1,000 slow clients on an agent with 8 cores, others stalled for 3 to 4.8 s.
With a whole cluster and its clients on three cores of a busy machine, it is up to 13 s.

**Cause.** A gateway takes on more work than its cores can do, and every request then waits its turn. Reads may not be refused, so nothing bounds that wait.

**What was tried.** [The leader appends to the log](../full-cores.md), so that a full gateway delays only its own requests. [Small calls go first](../small-calls-first.md), and [a crowd gets no read-ahead](../runs/four-failed-runs.md#a-crowd-on-an-agent-9718). Each shortened the stalls, and none bounds them.

[Shedding](../overload.md) ends it where large transfers fill a gateway's own cores or link. It does not where 600 clients of small objects share three cores with every node, since that queue is in the kernel.
The test's three runs then had stalls of up to 4.6, 13.0 and 8.2 s.

[The entrance](../overload.md#a-gateway-whose-cores-are-full) does the same for small requests on a gateway's own cores. With it the three runs still had stalls of up to 5.8, 8.7 and 4.5 s.
The first run had 13 to 206 stalls of over 3 s, and 14 and 198 without the entrance. All but one of the first stalls that it names were writes. The one log that was read for it had a checkpoint of 5 s, which ended just before.

**A gateway on one core.** On a busy machine, its test failed for small reads and for small writes, with 505ead59 too. Three causes are mended:

- The entrance's least rate was 550 requests a second, and that core committed under 400 writes. So 2,400 waited inside, where nobody is refused. A write now counts for four reads in the line. `TestAFloodOfWritesWaitsAtTheEntranceThoughEachIsSlow` fails without that.
- The rate could grow nineteenfold in a second, while a write's work comes well after its entry. While requests are being refused, it now grows less than threefold.
- By reading, a round of `WatchLoad` that waited 0.4 s for the core passed for a pause of the process, which ends the shedding. That now also needs the process to have hardly run.

With all three, small writes passed four runs of five. Small reads failed all five, for refusals that took 1.3 to 2.1 s. That core gave about 5,500 refusals a second, and 8,000 clients ask for more, so the queue forms before any request is read.
Both kinds also fail if the first rush, which is never refused, is still in line when the counting begins. Two of each five had five times the collector's slack, which did not help enough, and was not kept. No run was on a calm machine.

**Traced since.** [Much of the whole cluster's stalls was the lab's object server](../full-cores-traced.md), and the first rush now leaves the line. That entry also says what still fails.

**Partly mended since.** [Requests now wait once, for a place](../places.md), and a gateway no longer reads refused bodies. "A fault" has passed four runs of five, "a storm" both of two, and the flood of large writes on one core all five. The floods of small writes and large reads pass more often than not.
"A crowd" always stalled. [Later runs](../writes-wait-in-agents.md#a-crowd) trace that. In them the flood of small reads passed once and failed once, and that of large reads passed two runs of nine.

**Three more causes are mended.** [A crowd's short downloads take turns in their agent](../a-crowd-takes-turns.md), [the collector runs less often in a flood](../cheaper-refusals.md), and
[a download in small steps waits in line once for each megabyte](../a-megabyte-for-each-wait.md). Those entries count the runs. "A crowd" and the flood of large reads are no longer expected to fail.
"A fault" and "a storm" keep their marks, since their mean wait is still about a second: one of eight runs of "a fault" had two stalls, of up to 3.2 s, and the two runs of "a storm" had none.
The one whole run of `make full-cores` since then passed all seven cases, with no skip.
A crowd of downloads of over 32 MiB is served as before, and no test has one.

**What a user can do.** Leave the nodes some spare cores, and add gateways when `mayfly status` wants more.

**Test.** `TestNoRequestStallsOrFailsOnFullCores` in `test` is expected to fail in "a fault" and "a storm". It would starve the tests beside it, so it runs only when asked:

    make full-cores

**Cost.** On a full gateway, [a write of 100 MB takes 3.1 to 4.6 s](../full-cores.md#the-price), where it took 2.7 to 3.6. With turns, [two full cores download about a fifth less](../small-calls-first.md).
