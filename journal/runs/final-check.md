Record

# The final check

After the last fix, someone who wrote neither the store nor [its checker](soak.md) listed the promises afresh, read the
checker, and soaked the store again.

    bin/mayfly check --seed SEED --duration 30m --idle --min-ops 1000000 --min-faults 1000

## After the lookahead

A reviewer who wrote none of the store listed the promises afresh, read every change since 46c6cc5, and repeated the runs with their
seeds and limits unchanged. The host took about half of the machine's cores, and up to 64 %, meanwhile, so the clients got less done than before.

| | 4544f16: `--rivals --settings --duration 10m` | 1fe5dec: the same | 1fe5dec: the soak |
| --- | --- | --- | --- |
| seed | 1 | 1 | 364978478 |
| verdict | **failed** | **passed** | **passed** |
| operations; of them, succeeded | 350,343; 345,643 | 372,709; 369,219 | 1,105,546; 1,076,985 |
| bytes checked | 103.7 GB | 106.4 GB | 314.3 GB |
| faults | 39 | 39 | 1,938 |
| wrong, stale, lost or revived | 0 | 0 | 0 |
| reads under instance or scheduler faults alone; failed | | | 168,767; 0 |
| longest stall under one node's fault (limit 3 s) | **3.50 s** | 2.38 s | 2.41 s |
| slowest return to service (limit 20 s) | 1.5 s | 1.3 s | 6.9 s |
| a slow bucket's bandwidth acknowledged (at least 70 %) | | | 82 % |
| largest gateway | 428 MB | 415 MB | 455 MB |
| idle platform minutes to no instance (limit 90) | | | 75 |
| segments missing or left as garbage | none missing | none missing | 0 |
| highest load average | 173 | 189 | 189 |

**The failure** was 27 stalls at one cut of the appender. Writes already took 0.6 to 0.9 s, and a starved appender was waited for
2 s after it fell silent; then its commits had to be made again. 1fe5dec waits 1.2 s.
**One change came after these runs, and the reviewer has neither read nor soaked it:** [a newcomer's first entries](../rival-appenders.md#what-had-to-be-thought-about), found by a failure in `make test`.
The soak had company only for its first ten minutes and its idle end, since with more it would have fallen short of a million operations.

`--chores` is new. It adds DeleteObjects, UploadPartCopy, listings of uploads and parts, and expiry, and found no fault in the store.
Its very first run failed for want of evidence, having seen no expiry; its clients now read a key before they overwrite it.

| other runs | commit | result |
| --- | --- | --- |
| `--chores --settings --seed 693288029 --duration 12m --idle --clients 32 --rate 200` | 59f17de | passed; 154,028 operations, 394 faults; 2,129 batches, 657 copied parts, 10,662 listings, 98 expiries |
| `--chores --rivals --seed 568167096 --duration 5m --clients 32 --rate 200`, with a cache | 59f17de | passed; 80,355 operations |
| `--chores --rivals --settings --seed 40137360 --duration 5m --clients 48 --rate 300` | d2fd740 | passed; 114,608 operations, but a stall of 2.93 s |
| `--seed 906177580 --duration 7m --settings --up=--gateway-cache=256MiB` | 4544f16 | passed; 185,237 operations, and `backlog` gave 78 %. **Not repeated on 1fe5dec** |
| the soak, and `--chores --seed 414099834 --duration 10m` | 4544f16 | stopped for the fix, at 1,124 and 32 s. No violation in the soak's 544,933 operations but those of the interruption |
| a tour with `--chores --seed 666074338 --clients 32 --rate 200` | 1fe5dec | passed; 34,820 operations, 157 faults, longest stall under one node's fault 2.78 s |
| the tests of `make planted`, in three groups | 1fe5dec | 13 of 15 caught. **Stopped for time** during the segment that a copy shares, and the expiry; the latter was caught when it was written |

Reading found no wrong answer. It found that a write's wait for the cores did not count towards its 30 s, mended in e1b13db, and
documents that left out that the collector gives up on a gateway after 30 s of silence.

## After the relay

A reviewer who wrote none of the store read every change since ef5fc0c, and repeated the soak with its seed, plan and limits unchanged.

| 46c6cc5 | the soak | `--rivals --settings --duration 10m` |
| --- | --- | --- |
| seed | 364978478 | 1 |
| verdict | **passed** | **passed** |
| operations; of them, succeeded | 1,340,994; 1,317,482 | 544,713; 541,497 |
| bytes checked | 414.8 GB | 168.7 GB |
| faults | 2,259 | 41 |
| wrong, stale, lost or revived | 0 | 0 |
| reads under instance or scheduler faults alone; failed | 188,198; 0 | |
| longest stall under one node's fault (limit 3 s) | 1.58 s | 2.17 s |
| slowest return to service (limit 20 s) | 3.6 s | 0.3 s |
| a slow bucket's bandwidth acknowledged (at least 70 %) | 83 % | |
| largest gateway | 540 MB | 451 MB |
| idle platform minutes to no instance (limit 90) | 78 | |
| segments missing or left as garbage | 0 | none missing |
| highest load average | 61 | 72 |

`--rivals` is new: the lab could not cut a gateway from its peers alone. In its three plain cuts even the victim failed no request,
and stalled for 2.26 s at most. `--settings` is new too, and adds calls on buckets, tags and ACLs. Each catches a planted bug.

| other runs | commit | result |
| --- | --- | --- |
| `--seed 328481196 --duration 10m --idle` | 6f189d2 | passed; 409,554 operations, longest stall under one node's fault 1.55 s |
| `--rivals --settings --seed 1 --duration 10m` | 6f189d2 | **failed**: 4 violations in 544,093 operations, all [the new client's mistake](../test-changes.md#a-fourth-review-after-ef5fc0c) about a 409 |
| a tour with many uploads of 5 to 32 MiB in parts; `--seed 84262938 --settings --clients 24 --rate 60` | de87cbb with 4cca84c | passed; 44.6 GB checked. The workload was edited for this run only |
| `--seed 906177580 --duration 7m --settings --up=--gateway-cache=256MiB` | 46c6cc5 | **failed**: 1 violation in 333,143 operations, its mistake about a 404. Relabelled, the same record passes. `backlog` gave only 72 % |
| the same, with that mended | 46c6cc5 | passed; 334,330 operations. **`backlog` gave 70 %, the very limit** |
| `make planted` | 6f189d2, 46c6cc5 | all eleven caught |
| `make simulate` | de87cbb, 46c6cc5 | passed |
| `--replay` of the twelve records from separate machines, for safety only | 46c6cc5 | passed |

Reading and simulation found no wrong answer, but [two ways to starve a gateway](../rival-appenders.md#what-had-to-be-thought-about), and
then that the first fix still allowed 3.5 s. They were fixed before the soak.

With this seed, a cache and `--settings`, the slow bucket's 70 % has no slack. The cause was [a fast line for small writes](../busy-links.md#writes-stalled-for-48-s-with-no-fault), which was then removed.
The soak [above](#after-the-lookahead) is the first after that removal (c12c401). A short run had passed, without `backlog`: seed 906177580, `--duration 200s --settings`, a cache,
148,445 operations. A reviewer's (`--seed 875279586 --duration 90s`) was ended by a time limit before its audit, and so **failed**; it reported no wrong answer. Run to its end by the author, it passed.

None of this shows the 3 s on gateways that are short of CPU. There [it is missed](scaling-measurements.md#faults-between-machines), even with no fault.

## The second round

A reviewer who wrote none of it read every change since cf03cd2, and repeated the soak with its seed and checker unchanged.

| | d1572d4, the soak | d965374, `--duration 12m --idle` |
| --- | --- | --- |
| seed | 364978478 | 296654743 |
| verdict | **passed** | **passed** |
| operations; of them, succeeded | 1,330,206; 1,308,062 | 501,641; 493,216 |
| bytes checked | 420.7 GB | 155.6 GB |
| faults, of all 25 roles and actions | 2,275 | 576 |
| wrong, stale, lost or revived | 0 | 0 |
| reads under instance or scheduler faults alone; failed | 187,684; 0 | 62,834; 0 |
| longest stall under one node's fault (limit 3 s) | 1.48 s | 1.60 s |
| slowest return to service (limit 20 s) | 3.5 s | 3.5 s |
| a slow bucket's bandwidth acknowledged (at least 70 %) | 76 % | 79 % |
| largest gateway | 606 MB | 501 MB |
| idle platform minutes to no instance (limit 90) | 77 | 80 |
| segments missing or left as garbage | 0 | 0 |
| highest load average | 59 | 40 |

**d965374, the last change to the product, has had only the shorter run.** It adds three lines to the timing of takeovers.

| other runs | commit | result |
| --- | --- | --- |
| `--seed 300420791 --duration 12m --idle` | 060e666 | **failed**: 63 % in `backlog`, and nothing else in 510,277 operations. [The checker's window was the cause](soak.md#where-the-checker-was-wrong-or-blind). Not repeated |
| the soak | 060e666 | stopped at 1,130 s, since 95a5c3e had changed the product. No violation in 798,493 operations but those of the interruption; `backlog` gave 71 %, and a failing bucket stalled a request for 27 s |
| large objects, 10 minutes each; seeds 518322702 and 994304927 | 060e666, d1572d4 | both passed; 280 and 268 GB checked, longest stall under one node's fault 2.21 s |
| the tour with a cache: `--seed 918393989 --clients 48 --rate 300 --up=--gateway-cache=256MiB` | d1572d4 | passed |
| `make simulate` | d1572d4 | passed |
| `make planted` | d1572d4 | the eight old bugs were caught; a ninth [had to be planted again](../test-changes.md#a-third-review-after-cf03cd2) |

For large objects, `size` in `lab/check/traffic` was replaced in an overlay: 87 % of 1 to 30 MiB, and 3 % of 130 to 160.
The flags were `--clients 24 --rate 40 --only '^(instances-|scheduler-|member-|gateway-|flicker|alone|blink|majority-pause)'`.

Reading found one broken promise. ListBuckets went to the member that takes bulk scans, and waited 3.1 s if that one was
paused. The checker never lists buckets. It is fixed in c5f5bf4, and a test now pauses each member under it.

The checker's record would show bytes read from a wrong guess, and data deleted after a short scan. But its catalog is
small, and few of its sweeps have suspects, so `TestASweepSparesLiveDataWhileMembersStop` tries that by itself. It cannot
show a cut that goes one way, which then [stalled writes for 3.1 s](../rival-appenders.md).

## The first round

| | e271f42 | 6a1536f |
| --- | --- | --- |
| seed | 364978478 | 604067214 |
| verdict | **passed** | **passed** |
| operations; of them, succeeded | 1,297,970; 1,274,485 | 1,302,928; 1,280,822 |
| reads; of them, of striped objects | 1,007,352; 683,591 | 1,010,834; 687,964 |
| bytes checked | 394.9 GB | 392.9 GB |
| faults, of all 25 roles and actions | 2,218 | 1,875 |
| zombies that answered; buffers corrupted | 676; 2,175 | 637; 2,171 |
| wrong, stale, lost or revived | 0 | 0 |
| reads under instance or scheduler faults alone; failed | 184,841; 0 | 135,278; 0 |
| longest stall under one node's fault (limit 3 s) | 2.08 s | 1.65 s |
| slowest return to service (limit 20 s) | 4.3 s | 13.9 s, after `long-backing-hangs` |
| a slow bucket's bandwidth acknowledged (at least 70 %) | 88 % | 83 % |
| largest gateway | 626 MB | 482 MB |
| idle platform minutes to no instance (limit 90) | 78 | 77 |
| segments missing or left as garbage | 0 | 0 |
| highest load average, on 32 shared cores | 343 | 343 |

Both seeds were drawn at random, and each was run once. The two soaks overlapped; the second began because dc7a36f had
changed the product, before the first had a verdict.

A failing bucket leaves little slack: in the soak of 6a1536f, a request stalled for 22 s of the 30 allowed.

An earlier soak (2cf4337, seed 827488182) was interrupted at 905 s, to make room for one of the later code. By then it had
579,734 operations and 586 faults, and no violation but those of the interruption: 50 requests cut short, no final
reading, and too few operations and faults.

| other runs | commit | result |
| --- | --- | --- |
| the tour on two cores, as in `make test` | 6a1536f | passed, in 195 s |
| the tour with a cache: `--seed 21 --clients 48 --rate 300 --up=--gateway-cache=256MiB` | e271f42 | passed; largest gateway 789 MB |
| `--seed 11 --only '^blink$' --duration 60s --idle` | d7cb790, with the new episode | passed; longest stall 1.58 s, at load up to 325 |
| `--seed 12 --only '^long-backing-hangs$' --duration 100s` | just before the fix of hung uploads | passed, but service took 15.9 s to return, and a request stalled for 27 s |
| the same, `--seed 13 --duration 280s` | 2cf4337, that fix | passed; 3.9 s and 16 s |

## The promises

The fresh list had all that [docs/design/promises.md](../../docs/design/promises.md) had, and more from the documents on S3, security,
the catalog and operating. Those are added there, with their tests, and so is [what has no test](../../docs/design/promises.md#not-tested).
One document was wrong: presigned URLs given to instances last 20 minutes, not five.

## The checker

It does record each request and answer, with no hidden retry. It checks every byte against what was written, works out
ETags by itself, and holds each key to Porcupine and each request to the table. A search that gives up is a failure.
It had these holes, now closed:

- **It had gone blind to a segment collected under a running read.** `make planted` caught seven bugs of eight. Since
  25981f5 a lone read of 96 MiB may be fetched whole at its start, so a slow reader never went back for more. One slow
  reader now takes 160 MiB, and the bug is caught in three runs of three. `make planted` is not part of `make test`: run
  it after any change to reading ahead.
- **A soak could leave out long episodes**, and both earlier ones had missed `backlog`. They now come first, and a soak
  fails without a backlog, slow reads, or reads that are owed from memory.
- **Two workloads that had failed were left to chance or dropped**: long hangs of the bucket, and a cut of the leader for
  0.9 s. They are the episodes `long-backing-hangs` and `blink`.
- **Only two faults of nodes had to bite.** Now every way of stopping a gateway, the catalog or the bucket must fail or
  stall a request. That is weak evidence on a crowded machine, which stalls requests by itself.
- **Garbage left at the end was printed, not judged.** With `--idle` it now fails the run.

What it still excuses: any failure for 20 s after an outage ends, and a second member's fault within 20 s of the first.
Safety is never excused. The verdicts on changed tests are in [test-changes.md](../test-changes.md#a-second-review-after-ceaee86).
