Record

# The soak, and what the checker found

    bin/mayfly check --seed 3 --duration 30m --idle --min-ops 1000000 --min-faults 1000

[docs/design/promises.md](../../docs/design/promises.md) says what that does. All runs here were on one 32-core machine that was busy
with builds and benchmarks throughout, at load averages of 50 to 500.

## Results

| | at 09e8772 | at bbb73bd, after admission was rewritten |
| --- | --- | --- |
| verdict | **passed** | **failed**: 3 violations, all from bug 4 below |
| operations; of them, succeeded | 1,173,941; 1,146,933 | 1,214,724; 1,184,423 |
| reads; of them, of striped objects | 909,510; 608,555 | 942,932; 636,385 |
| bytes checked | 341.7 GB | 356.1 GB |
| faults, of all 25 roles and actions | 1,947 | 1,824 |
| zombies that answered; buffers corrupted | 588; 2,101 | 543; 2,053 |
| wrong, stale, lost or revived | 0 | 0 |
| reads under instance or scheduler faults alone; failed | 105,213; 0 | 110,690; 0 |
| longest stall under one node's fault (limit 3 s) | 2.46 s | 2.57 s |
| slowest return to service (limit 20 s) | 5.8 s | **25.5 s** |
| largest gateway | 495 MB | 453 MB |
| idle platform minutes to no instance (limit 90) | 75 | 75 |
| segments missing or leaked at the end | 0 | 0 |
| cores used on average, cluster included | 4.9 | 6.1 |
| highest load average | 511 | 743 |

Neither soak includes the fix of bug 4; those of [the final check](final-check.md) do.

A round of episodes takes a little over 30 minutes, and with this seed `backlog` had not come up when time ran out. It
was run by itself (below). The episode `alone` was added after both soaks. The catalog held some 2,000 objects, so the
times to recover say nothing about 100,000.

Other runs that passed: the tour on two cores (`make test`, 181 s); the tour with
`--seed 4 --up=--profile=brief --up=--gateway-cache=64MiB --up=--max-instances=300 --up=--min-instances=60 --up=--churn=50`;
and a storm of 16 out of 200 instances with `--up=--tls`.

## Bugs found

No run has shown a wrong byte, a stale read, a lost write, a revived delete, or a read failed by instance faults.

1. **Rival appenders starved each other.** `mayfly check --seed 1 --only '^member-'`.
   Pausing the catalog's leader slows every commit by an election. The other gateways took that for a fault of the
   appender, and one began to append. The first, with nobody to pass its commits to, then lost every number: 32 writes
   stalled for 3.3 to 5.6 s (load 78). Interrupting the rival with a void entry (96dd40c) was enough on the simulation's
   clock, but not on a busy machine: stalls of 6.2 s, and four writes refused (load 139). Fixed in 4be353a, which pings
   a slow appender before replacing it; the longest stall in the same episodes fell to 1.4 s (load up to 137).
   Held by the two `TestAnElection…` tests of `internal/metadata/commitlog/simulation`.
2. **Only 67 % of a slow bucket's bandwidth became acknowledged writes.**
   `mayfly check --seed 5 --duration 1s --only backlog` (load 181 to 220). Of 40 MB/s, 26.7 were acknowledged, 4.1 went
   to reads, 3.8 to writes whose condition had turned false while they queued, and 4.6 to writes unfinished at the end.
   With admission rewritten (9131e6a) it is 89 % (load up to 268). That run read next to nothing from the bucket, so
   not all of the gain is the rewrite's.
3. **Nothing tested the generation on a reply.** With that check removed every test of `internal/fleet/link` still passed,
   since a retired copy's socket is closed anyway. The code was right;
   `TestAChunkIsRefusedIfItsGenerationIsSupersededOnTheWay` now holds it.
4. **One hung upload had a gateway refuse half its writes for 25 s after the bucket was well again.** The second soak,
   in `backing-hangs+gateway-kill+drizzle` (load 450 to 510); it takes a large PUT that hangs just before the undoing.
   A PUT of 20 MB hung, and filled admission's narrowed window. The bucket's client gave up a silent upload early only
   when a later one of like size was quick, and none of that size could now get a turn. So it waited out the full 28 s.
   Now a smaller upload counts too, once its speed would have carried the large one four times over.
   `go test ./internal/backing -run SmallerUploads` fails without the fix. With it `backlog` gives 78 % (load up to 238).

One violation has no fix. In a trial of a longer `flicker`, at load 255, 11 writes broke the 3 s limit during a 0.9 s cut
of the catalog's leader; the first waited 3.2 s, 1.4 s of it before the cut began. The limit leaves about a second of
slack over an election, and a starved machine can use that up.

## Where the checker was wrong, or blind

- **It missed a planted stale read.** Reading one member's own copy (etcd's "serializable") passed the `member-*`
  episodes. Gateways that all use one member see their own writes there, and a member that is cut off answers nobody.
  Cutting each member in turn (`flicker`) caught it in one run of two, and adding brief pauses in one of four: a member
  catches up within milliseconds. So `alone` asks something else, whether any member answers without the other two.
  It caught the bug in four runs of four. A stale read that lasts, a cache of 50 ms, is planted as well, and Porcupine
  caught that in two of two. The lab has no fault that keeps a reachable member behind for long.
- **`rewarm` cut the bucket off for 5 s**, which writes simply waited out, and the run failed because that fault had not
  bitten. The cut now lasts 11 s.
- **`backlog` counted writes under way as waste.** It summed the writes that began and ended within the
  flood's first 30 s, though the bucket stays slow until the flood has its answers. Seed 300420791 failed at 63 %
  (060e666, load 60): the slow readers' two uploads, 268 MB or 22 % of what 30 s can carry, were acknowledged 2 and 4 s
  too late to count. Over all 36 s of the throttle, the same history gives 85 %. The error is always against the store.
  The phase now ends with the flood; limit, load and seed are as they were. A second reviewer recomputed both figures and found
  it as strict: the added time is charged at full bandwidth. A good tail can now offset a poor start, as an average allows.
  The soaks here all used the old window.

## Writes of unknown fate

The usual model gives such a write an endless interval, so that k of them on a key can cost 2^k orders. `lab/check/model`
instead keeps them pending, and lands one only where an answer needs it. A test holds it against the usual model on
5,000 random histories, and another has it reject a history with 200 such writes on one key. Keys are retired after
about 150 operations and read again at the end, so a late landing is still seen.
