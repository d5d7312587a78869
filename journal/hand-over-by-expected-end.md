Replaced by [window-of-instances](window-of-instances.md)

# The bucket takes over a fetch that it would end sooner

This is [a trial](trials/hand-over-by-expected-end.patch), and not in the product. Its own tests pass, but it changes every read's hedge, and has yet to meet the checker, an overloaded gateway and a tester who did not write it.

**While holders queue, a fetch goes to the bucket by its expected end.** Under the profile `bursts`, that cut small reads' p99 from 527 to 671 ms to 240 to 279.
The bare bucket takes about 150 in ten ranges, so the goal of never being slower is still **missed** under that profile.

## The problem

The slowest small reads spent over 440 ms in the transfer from instances, on links that were under a third full. All of a zone's functions share one limit, which serves them in order of arrival, so no due time counts there.
The bucket joined 2 fetches of a whole run. Each column that came counted as progress, and the silence that brings in the bucket grew with the usual answer, up to a second.

## The rule

Each open piece is expected to take as long as the present one has so far. If that ends later than the bucket would, the bucket is asked for all that is missing.
The holders are then asked for nothing more, which shortens the queue and the bill. They rejoin if the bucket fails, or takes twice as long as expected.

The bucket's time is measured at the same gateway, so it grows too if the gateway is what is slow. A bucket that is throttled or behind takes nothing over, and nor does a linked one.
The rule holds for a minute after a gateway's usual answer has reached 50 ms.

## Measured

Each row is one run. The cells are p99s in ms, for one stream, ten ranges and the CLI. No operation failed.

    make peak PEAK='--reads 0 --no-bucket --duration 10s --warmup 2s --seed 701 --slowest 3'

| a fifth of the peak, on a quiet machine | small | medium | fetches that the bucket joined | GB from it | $ an hour |
| --- | --- | --- | --- | --- | --- |
| `bursts`, before | 527, 525, 671 | 1,776, 2,340, 1,525 | 6 | 3.0 | 225 |
| `bursts`, **with the rule** | 279, 240, 250 | 534, 516, 518 | 727 | 7.6 | 162 |
| `aws`, before | 64, 72, 63 | 502, 293, 294 | 0 | 3.2 | 100 |
| `aws`, with the rule | 70, 67, 65 | 494, 250, 250 | 0 | 2.5 | 99 |

    make peak SLOW=16 PEAK='--share 0.07 --gateways 2 --machines 10 --reads 0 --no-bucket --duration 6s --warmup 1s --seed 5 --slowest 8'

| on four cores of a busy machine | withheld, % | small | medium | $ an hour |
| --- | --- | --- | --- | --- |
| `bursts`, before, with the cores mostly full | 4.1 | 502, 497, 500 | 846, 681, 633 | 232 |
| `bursts`, **with the rule** | 3.4 | 209, 209, 161 | 292, 428, 292 | 185 |
| `bursts`, with the rule at any time | 0.2 | 161, 158, 145 | 221, 251, 219 | 164 |
| `aws`, with the rule at any time | 9.0 | 81, 79, 85 | 135, 192, 128 | 106 |

## The other options

- **[The rule at any time](trials/hand-over-at-any-time.patch)** was quicker, since the first burst need not show the queue first. But one pause of 25 ms would send a lone read to the bucket, and the tests that demand reads from memory would then depend on the machine.
- **Going to the bucket at a fetch's start** was not built. A hand-over costs the wake and a quarter of the bucket's time before the bucket is even asked, so only this can match the bare bucket. It needs a share of fetches that go on measuring the queue.
- **A window of bytes asked of instances**, which shrinks when answers slow down, was not built. It would move the queue into the gateway, where small reads pass, and no instance is billed. It is the better cure, but writes share the limit and would need it too.

At a fifth of the peak, two of the three slowest small reads still spent about 230 ms in the transfer and never met the bucket. Whether their gateways had seen the queue yet was not traced. The rule has not been run on an overloaded gateway.

## Between the gateway's socket and the agent

This was traced in part, and nothing was changed. In the small run under `aws`, the ten longest such waits took 23 to 48 ms, of which the reader's own link explains 3 to 18.
In two of the three that were taken apart, the request reached the gateway within 2 ms, the gateway's write blocked for about 40, and the agent had the last byte 2 to 9 ms later. So that time is TCP's.

In a run under `bursts`, `ss -ti` showed gateways' sockets to agents limited by the receiver's window for 24 % of their busy time, and never by their own buffers. They sent 0.02 % of their bytes again.
A suspect is [the agent's window](agents-link.md), which is divided among all blocks, also those whose instances are still waking. Another is the kernel's BBR, whose timers slow motion does not slow. Neither was tested.
