Stands

# A window of the bytes under way to and from instances

**Under the profile `bursts`, small reads' p99 fell from 525 to 671 ms to 92 to 98.** The bare bucket takes 750, 148 and 250, so no way of reading is slower than it any more.

## The problem

All of a zone's functions share one limit, which serves their packets in order of arrival. Every frame waits a whole round of that queue, and a fetch needs over a dozen rounds.
A round grows with the number of instances that are moving bytes, which nothing bounded. [The earlier entry](hand-over-by-expected-end.md) has the traces.

## The rule

[The file](../internal/fleet/link/window.go) has the steps. These were the choices.

**The signal is a body's own speed**, from its head to its last byte. The time from a request to its answer also grows at one hot instance, and at a gateway that is late in reading.
In both cases the body itself still comes quickly, since an instance sends one at a time, and a late reader finds it whole in the socket. One quick body ends a run, so a few slow instances cut nothing.

**Fetches do not wait for room.** The bucket is idle, and a large download's read-ahead covers its delay. A fetch that is turned away at its start has woken nobody.
It takes the path that a spent budget takes, so the instances are still asked if the bucket fails or is silent for a second. The race of a fetch did not change.

**Chunks do wait**, before their instance is woken, so nobody is billed for it. One that waits out its stripe's youth is left to recovery, as before.

## Measured

Each row is one run. The cells are p99s in ms, for one stream, ten ranges and the CLI. No operation failed.

    make peak PEAK='--reads 0 --no-bucket --duration 10s --warmup 2s --seed 701 --slowest 3 --up-flag=--profile=bursts'

| a fifth of the peak, on a quiet machine | small | medium | GB from the bucket | $ an hour |
| --- | --- | --- | --- | --- |
| before | 527, 525, 671 | 1,776, 2,340, 1,525 | 3.0 | 225 |
| a hand-over by the expected end | 279, 240, 250 | 534, 516, 518 | 7.6 | 162 |
| **the window** | 98, 92, 98 | 504, 366, 341 | 8.0, of which 5.2 for the window | 108 |

    make peak SLOW=8 PEAK='--share 0.07 --gateways 2 --machines 10 --reads 0 --no-bucket --duration 6s --warmup 1s --seed 5 --slowest 8'

| on six cores | small | medium | GB-seconds a GB | $ an hour |
| --- | --- | --- | --- | --- |
| `bursts`, a window for fetches alone | 325, 323, 92 | 211, 221, 211 | 32.5 | 134 |
| `bursts`, **for chunks too** | 115, 112, 112 | 180, 196, 193 | 22.8 | 117 |
| `aws`, where the first variant never cut it | 86, 79, 84 | 102, 138, 100 | 15.2 | 102 |

Later builds were run on seeds that nothing was tuned to.

| | withheld, % | small | medium | GB for the window | $ an hour |
| --- | --- | --- | --- | --- | --- |
| a fifth for 8 s, seed 941, `bursts` | 4.0 | 114, 78, 100 | 304, 281, 303 | 2.5 | 89 |
| the same under `aws` | 0.9 | 105, 57, 85 | 244, 184, 211 | 0 | 90 |
| the small run, seed 915, `bursts` | 0 | 96, 93, 93 | 391, 285, 359 | 2.0 | |
| that at 0.083, seed 913, with TLS, and one of the two gateways dead from half way | 0 | 901, 743, 901 | 1,421, 1,148, 1,377 | 1.3 | |

The last row's one gateway had twice its load, and its slowest reads waited for their plans and its link. No run under `aws` cut a window, even with 32 % of the cores withheld.
The bucket's figures are of other seeds. A check with faults passed under `bursts` with a limit of 0.005 of the peak's (seed 850047368), but does not count whether a window was cut.

**A wrong guess:** that chunks need no window, since they leave evenly and are two fifths of the limit. One upload of 1 GB exceeded the limit by itself, and a small read that met its batch spent 290 ms in the transfer.

## What is left

The first burst after a quiet minute builds its queue before the window is cut. Chunks alone cut no open window, because a put's time includes the instance's processor time, and on a starved machine that would send reads to the bucket for nothing.

On AWS the signal is untested. It takes a function to send at more than 50 MB/s, and the bucket too. A bucket whose connections are all slower than that holds the window open.
