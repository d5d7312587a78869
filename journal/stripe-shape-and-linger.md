Stands, as amended by [instance-processor-time](instance-processor-time.md)

# Stripe shape, chunk size, lingering and the cache

Commit `a1a9bf4`, `mayfly bench --against none --mix 10MB=1,100MB=1 --hot 2GB --duration 20s`, with one gateway
flag changed at a time. Three runs each, two clusters at a time on 16 cores each. The tails under that
crowding were mostly the processor's, so the choices rest on medians and cost. Waits are in ms, for one stream.

## Shape (`--stripe`, `--chunk-size`)

| shape | memory | 10 MB p50 | 10 MB p99 | GB-s per GB | calls per GB |
| --- | --- | --- | --- | --- | --- |
| 4+2 | 1.5 | 47, 41, 41 | 127, 106, 109 | 41, 35, 36 | 1,170 |
| 10+2 | 1.2 | 49, 43, 43 | 113, 90, 97 | 34, 30, 30 | 930 |
| **10+4** | 1.4 | 49, 43, 40 | 140, 108, 103 | 41, 37, 35 | 1,050 |
| 10+6 | 1.6 | 43, 40, 39 | 112, 113, 104 | 42, 41, 40 | 1,160 |
| 16+8, 640 KiB | 1.5 | 44, 42, 42 | 157, 161, 122 | 51, 49, 46 | 1,500 |
| 10+4, 4 MiB | 1.4 | 40, 39, 38 | 89, 76, 81 | 29, 29, 28 | 760 |

The guess was that wider is faster, since each instance sends less. 16+8 was the worst: every holder is an
invocation, and invocations cost processor time. For the same reason 10+2 did well here.

10+4 is the default all the same. When 400 of 5,000 instances go at once, 6.5 % of 10+2 stripes lose more than their
parity, against 0.35 % of 10+4, and each of those is a read that waits for the bucket. On the whole machine and the
full mix, 10+6 against 10+4 gave medians of 33 against 34 and p99s of 70, 64, 56 against 63, 62, 78: not worth a
seventh more memory.

Chunks of 4 MiB halve the calls. But on the full mix 100 MB in ten ranges then took 69 at the median where 1 MiB
took 51, because three stripes have too few instances between them. So the chunk grows with the blob: 1 MiB until
it would still have 16 stripes at twice that, and so on up to 4 MiB.

## Lingering (`--linger`), and waking ahead

| | 10 MB p50 | 10 MB p99 | GB-s per GB |
| --- | --- | --- | --- |
| no linger | 46, 39, 39 | 128, 105, 88 | 34, 31, 30 |
| 2 ms | 49, 43, 40 | 140, 108, 103 | 41, 37, 35 |
| 10 ms | 43, 39, 37 | 109, 105, 77 | 49, 47, 45 |
| stay awake 150 ms after a write | 40, 36, 36 | 93, 108, 74 | 84, 83, 81 |

Lingering has [since been deleted](instance-processor-time.md#which-mechanisms-earn-their-place).

Time awake buys little. A p99 improves only if over 99 % of reads find their holders awake, and the budget of 50
GB-seconds per GB keeps 41 instances of 200 awake. The default is 1 ms, which covers back-to-back fetches.

Waking on a HEAD or on a first range is in [before-the-first-byte.md](before-the-first-byte.md).

## Fixed groups or free placement

`TRIAL=hurry,groups` at `f2086c8` (removed in `ab61a27`) gives each stripe to the next of the fixed groups of 14 neighbouring
slots. Only placement was built that way, not recovery. The main job for 55 s on 32 cores, as median / p99:

| | 10 MB, 1 stream | 100 MB, 1 stream | 100 MB, 10 ranges | GB-s per GB |
| --- | --- | --- | --- | --- |
| fixed groups | 28/46, 27/50, 28/52 | 65/108, 67/133, 68/128 | 44/97, 42/86, 43/96 | 24.6 to 24.7 |
| **free** | 27/45, 28/54, 28/50 | 64/133, 67/139, 69/113 | 42/82, 44/93, 44/70 | 24.7 to 24.9 |

(First stripes have 18 chunks, fit no group, and were placed freely in both; so only the 100 MB columns compare the two.)

We expected groups to be clearly slower, since two stripes in one group share all their links, and cheaper, since they share
wake-ups. They were neither. So recovery decides: in a group a lost instance has one successor, which needs 17 s to fill, where
free placement shares the work among many. See [recovery-source.md](recovery-source.md).

## The gateway cache

The main job for 40 s at `f2086c8`, with the same schedules:

| `--gateway-cache` | 10 MB, 1 stream | 100 MB, 1 stream | 100 MB, 10 ranges | GB-s per GB | calls per GB | gateway's peak, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 27/40, 26/39, 26/49 | 70/88, 63/88, 66/94 | 40/60, 40/72, 40/70 | 23.2 to 23.4 | 897 to 961 | 813 to 872 |
| **256 MiB** | 26/37, 25/36, 26/43 | 68/93, 61/80, 63/87 | 39/59, 39/56, 38/66 | 20.2 to 21.2 | 794 to 826 | 923 to 1,021 |

It does next to nothing for the wait, which misses decide. It takes a tenth off the bill, for 130 MB that a gateway has anyway, so
it is on by default. That holds for two gateways and 10 GB of hot data; among twenty gateways and 3 TB it will help only with shared
references. Every other figure for the main job is taken with it off.
