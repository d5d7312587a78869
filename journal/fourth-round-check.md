# The check of the fourth round

A reviewer who wrote none of the store listed its promises afresh, extended the checker, and made trial runs. This entry has that preparation.
**The final runs have not been made yet.**

## What the checker lacked

The list came from the customer's requirements, the README and `docs/`. [The list of promises](../docs/design/promises.md) now has the new ones, and says which have no test under faults.

| what was missing | now |
| --- | --- |
| Linked buckets | `--linked` |
| Expiring keys | `--expiring-keys` |
| Parts sent at the same time. Every client sent its parts one after another, and none gave up a part | `--parts` |
| On separate machines: agents, linked buckets, and every rule but those of safety. Earlier runs read their times from the histories by hand | `--agents`, `--linked-buckets` and `--faults` |
| Most of a crowd of slow clients could not reach a gateway over HTTPS | They trust the lab's authority |

Clients that retry as SDKs do (`--retries`), HTTPS and agents were covered already. No existing client's draws have changed.

**Linked clients reuse the racing clients.** The key's name decides the bucket, and some clients are pointed at the object server. So one history holds the writes of both kinds, and the model that judges it is unchanged.

**A refused key is an answer that changes nothing.** The model ignores such a write, so one that took effect leaves a version that nobody wrote.

Seven bugs were planted for the new rules, and all seven were caught in their first run. The read that goes on in a new version was caught only twice in 20 s, so the linked runs now last 50 s.

## What the trials found

No run found a wrong, stale, lost or revived answer. The machine was shared, with load averages of 40 to 270 on 32 cores.

1. **Through an agent, a linked read was not refused within 10 s while the bucket was cut off.** It was still waiting when the cut ended, after 11 s. d652c71 fixed that.
2. **With no fault, a copy got 503 if its linked source was replaced meanwhile.** d652c71 fixed that too.
3. **A linked GET that was past its HEAD when the cut began also waited over 10 s.** The guide and the checker were changed to allow it 16 s. [A review](fifth-review.md#the-core) mended the store instead, and restored the 10 s.
4. **One instance was alive after 90 idle platform minutes (10042). This is not fixed.** In four more runs the fleet was gone after 78, 80, 81 and 89 minutes. In the last of those an instance was called in minute 77,
   and the platform may keep one for 12 more. So the promise has no slack. The first guess, a duplicate made by the platform, is not needed to explain it.
5. **Only 68 % of a slow bucket became acknowledged writes beside the new clients, and two writes got 503 instead of SlowDown (10048).** Reads took 15 % of the bucket, and the load average was 250. The cause is not known.

The table leaves out the runs that only measured cost or tried a planted bug. N is `--linked --expiring-keys --parts`, and the other letters are those of [the last round](third-round-check.md#the-final-pass).
The numbers in the results are those of the list above.

| seed | product | flags | operations | result |
| --- | --- | --- | --- | --- |
| 10010 | 850afc6 | M N, two agents, instances killed | 9,016 | **failed**: the checker's wrong guess, below |
| 10011 | 850afc6 | M N, two agents | 37,098 | **failed**: the same, and 1 and 2 |
| 10010 | 1491aef | as before, with MD5s | 9,065 | passed |
| 10012 | 1491aef | M N, two agents | 36,936 | **failed**: 1, 2 |
| 10021 | 1491aef | C256 `--clients 600 --rate 4000 --duration 8m` | 1,283,376 | **failed**: 13 stalls of up to 3.53 s around `blink`, at a load average of 160 |
| 10031 | 7121738 | N X, `--endpoints` on loopback, with faults by signal | 48,276 | safety passed; with `--faults`, **failed**: 2 |
| 10013 | 7121738 | L A N X R S `--transfers` | 140,425 | **failed**: 1, 2 |
| 10022 | fd0fa0e | R C256 `--clients 600 --rate 3000 --small --duration 6m`, short episodes | 1,061,131 | passed |
| 10042 | fd0fa0e | L A N X R C24 `--chores --settings --idle` | 131,827 | **failed**: 1 to 4 |
| 10043 | fd0fa0e | L A N X `--rivals --duration 2m` | 121,091 | **failed**: 2 |
| 10044 | fd0fa0e | L N X `--slips` | 46,936 | **failed**: 2 |
| 10045 | fd0fa0e | L A X `--linked --parts --clocks` | 10,342 | **failed**: 2; and wrong clocks alone give `--retries` nothing to repeat |
| 10046 | fd0fa0e | L A `--linked --expiring-keys --days 3 --time-scale 2880` | 31,597 | **failed**: 2 |
| 10047 | fd0fa0e | L A R `--linked --storm 40` | 43,344 | **failed**: 2; and in the finale an agent got no answer to two writes, at a load average of 274 |
| 10048 | fd0fa0e | L A N X, four long episodes | 97,392 | **failed**: 1, 5 |
| 10049 | fd0fa0e | M A N2 `--linked --stream`, gateways killed and paused | 18,360 | **failed**: 2 |
| 10012 | 5491f7f | M N, two agents | 37,391 | **failed**: 3; and two stalls of up to 3.34 s, at a load average of 215 |
| 10051 | 5491f7f | L R `--linked`, two agents, the bucket cut and paused | 46,553 | passed |
| 10052 to 10055 | 5491f7f | M R `--idle`, instances killed | 4,985 | passed |

**A wrong guess.** The checker's first draft expected every ETag in a linked bucket to be an MD5, and reported over a thousand violations. The lab's object server draws a random ETag for a body of over 1 MiB that
comes with no hash. Linked writes now send their MD5, so every ETag is still worked out by the checker.

## What an operation costs

Many clients share each batch of the catalog, so they cost less for each operation. These figures count every process, from the start of a run to its verdict.

| clients | gateways' cache | operations for a second of one core |
| --- | --- | --- |
| 96 | none | 95 |
| 96 | 256 MiB | 120 |
| 600 | 256 MiB | 317 |
| 600, with `--small` and `rough` | 256 MiB | 366 |

Side by side, at 480 clients, `--small` saved a tenth of the processor time.
