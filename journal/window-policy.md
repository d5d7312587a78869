Stands

# The window, against plain LRU

## The problem

Memory should hold what is about to be read, survive a scan, follow the load, and be gone within 90
minutes of the last request. A sleeping instance costs one call every 15 s or so, about $0.00005 an hour
in calls, so the window saves few dollars. What it decides is what is evicted at the cap, and how many
instances the platform has to keep.

[misses.md](misses.md) later refined the order of eviction by a stripe's position in its object.

## The policy

- **Stripes** stay for one window after their last use. At the cap the order of eviction is: deleted,
  then on trial (if those have over 10 % of the pool), then least recently used.
- A stripe that a read brings back is **on trial** until it is read again, 2 s or more later, since ten
  ranges of one download are one read. One evicted from trial is remembered, and a second miss admits it
  in full. Stripes evicted from the main list are *not* remembered: a scan of recently evicted data would
  otherwise pass as hot.
- **Instances** are young while the load needs them and they have room: one for every 6 MB/s of the
  last 10 to 20 minutes' peak. Then they age. An empty one is released at once. After a window, one that
  is half full of survivors stays whole, and otherwise its survivors move and it is released.

A textbook generational pool would start fresh instances every span. This one takes back old instances
that are half empty first. The pool is as wide as its bandwidth needs, and mostly not full, so fresh
generations would multiply its size by six for nothing.

## Measured, in simulation

One day at a fifth of Larkspur's size ([simulated-day.md](runs/simulated-day.md) has the workload and the
model's error). One run each; the days differ by about 2 % in traffic, so differences of a tenth of a point
mean nothing.

    bin/mayfly-lab simulate --scale 0.2 --max-instances 1000 [flags]

| policy | flags | stages' reads from memory | references | all, 15:00 to 16:00 (peak and scan) | instances at 04:00 | instance-hours | $ |
| --- | --- | --- | --- | --- | --- | --- | --- |
| plain LRU | `--window 1000h --trial-share 0` | 97.5 % | 93.1 % | 87.0 % | 1,000 | 22,500 | 68 |
| 60 min, no trial | `--trial-share 0` | 97.4 % | 88.9 % | 86.8 % | 502 | 14,800 | 66 |
| 15 min | `--window 15m` | 97.0 % | 82.4 % | 87.4 % | 323 | 10,300 | 65 |
| 30 min | `--window 30m` | 97.8 % | 85.9 % | 88.4 % | 344 | 10,600 | 65 |
| **60 min** | | **98.0 %** | 89.1 % | 88.5 % | 466 | 14,500 | 65 |
| 75 min | `--window 75m` | 97.9 % | 89.8 % | 88.2 % | 539 | 16,200 | 65 |

Chosen: 60 minutes, with trial. The main job gains nothing beyond it, and 75 minutes plus the platform's
12 leaves almost no slack under the 90. The span, 10 minutes, is InfiniStore's and was not varied.

**Where LRU wins:** rarely read references, by 4 points, because it never lets go. Over all bytes the two
are level (94.3 and 94.4 %). LRU never shrinks, though, and a scan hurts it. In
`internal/fleet/pool/testdata/window.txt` a scan of ten times the pool leaves 65 of 65 hot stripes in memory
with trial, and 0 of 65 without. The price is that a new hot set displaces an old one only from its second
reading, when the pool is full.

## Letting go of an empty pool

The checker found an instance alive after 90 idle minutes, under `rough` (seed 10042). Stripes expired in minute 60, but two things kept the empty pool. Young instances waited for the end of the span, up to ten minutes.
And each lost instance asks for width, which was remembered for up to two spans more. The platform then takes up to 12 minutes to reclaim them.

Mending only the first gave last calls in minutes 68, 68, 68 and **79**, and the last of those runs failed. With both mended, three runs had their last call in minute 59 or 60, and no instance after 71, 71 and 75.
`internal/fleet/pool/testdata/idle.txt` holds the case.

## Wrong guesses

- I expected the window's length to matter for cost. It moves the day's bill by under 1 %.
- The first version widened a shard to 125 instances whenever a full one died, to rebuild it quickly. With
  3.5 % dying an hour, the full-size night then kept 3,900 instances. Asking for half that width (`f77b26c`)
  brought it to 2,500, and the day from 95,000 instance-hours to 74,000, with the same hit rate.
- A small pool does not look elastic. One 2 GB read at full speed earns over 100 instances, so with a cap
  of 125 it sits at the cap all day.
