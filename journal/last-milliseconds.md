Stands

# What a commit waits for beside its entry

## The problem

A PUT of 1 kB took 82 ms, of which the slower of an entry's two PUTs explains 65. The goal allows 78. And 4,000 callers got only 8,200 commits a second out of 32 quiet cores.

## What was changed

The gains in ms are arithmetic, since each is below what a run can show. Together they were measured: 82 became 76.

| change | gain |
| --- | --- |
| The guard's looks were spaced by 10 ms for each under way, so an entry's look often began well after its PUTs. It now begins at once. | 1 to 2, and more in a busy log |
| It is also sent twice, and the first to pass counts. | 2 |
| A small PUT read the catalog three times in a row: for its bucket, its condition and its position. The first now serves for all, unless there is a condition. | 2.3; half that for a delete, a Create or a Complete |
| A commit went to the leader by way of the member that served its gateway's lookups. It now goes straight, unless the leader does not answer that gateway. | 0.5 for each call |

[A shortcut that was taken back](staged-writes.md#what-else-a-write-waits-for) let an earlier look serve for an entry. These looks still begin with the entry, so they prove what they did.

**The hop was the cap on commits.** On three busy cores the same benchmark made 15,700 a second, twice as many as on 32. Its client happened to use the leader there. A follower passes commits on through one HTTP/2 connection of `net/http`.
That it was this is inferred from the members' memory, and from the result: 26,000 and 29,100 a second in two runs, at medians of 150 and 135 ms, on 5 cores. The judge now works for about two thirds of the time.

**What failed.** At first any read of the gateway's served for a position, if it had begun after the `Write` was made. Four tests of the store failed, because they use one `Write` for many requests. The product does not, but safety should not rest on that. Now only the request's own read serves, and only once.

## The whole table

One run of `mayfly bench writes --duration 5s --scratch /dev/shm`, and one with `--ways gateways --up=--witnessed`, at the same time on 16 cores each, with throwaway timers. **The hypervisor withheld 4.4 and 4.8 %.** Nothing failed.
Each cell is p50/p99 in ms, and the median's ratio to the bucket's. Bold misses its goal, which is for the direct way.

| | bucket | goal | direct | direct, through an agent | witnessed |
| --- | --- | --- | --- | --- | --- |
| a PUT of 1 kB | 57/83 | 1.35 | 76/96, 1.32 | 83/112, **1.44** | 147/174, 2.45 |
| a delete | 61/82 | 1.35 | 77/94, 1.28 | 79/97, 1.30 | 141/170, 2.64 |
| 12 kB | 59/83 | 1.45 | 82/98, 1.39 | 84/103, 1.42 | 163/192, 2.79 |
| 100 kB | 60/85 | 1.45 | 85/152, 1.41 | 85/131, 1.43 | 177/298, 2.98 |
| 1 MB | 70/94 | 1.45 | 93/**174**, 1.33 | 90/107, 1.29 | 175/253, 2.47 |
| 10 MB | 173/202 | 0.85 | 139/213, 0.80 | 139/172, 0.80 | 230/432, 1.32 |
| the CLI, 10 to 64 MB | 278/320 | 1.05 | 403/**576**, **1.45** | 319/349, **1.15** | 604/887, 2.15 |
| the CLI, 512 MB to 2 GB | 1,995/3,359 | 1 | 2,090/3,321, **1.05** | 2,012/3,174, **1.01** | 3,336/4,854, 1.68 |
| htslib | 655/1,560 | 0.95 | 723/1,494, **1.11** | 740/1,604, **1.13** | 1,234/2,543, 1.98 |
| linked, 1 kB | 58/82 | 1.95 | 126/166, **2.18** | 125/171, **2.15** | 150/216, 2.70 |
| linked, 10 MB | 174/193 | 1.32 | 226/274, 1.30 | 228/278, 1.31 | 232/276, 1.41 |
| linked, the CLI | 277/315 | 1.2 | 322/372, 1.16 | 342/401, **1.24** | 403/488, 1.40 |
| the hand-off, to one stream | 724/2,156 | 0.5 | 357/**1,667**, 0.49 | 373/**1,689**, **0.51** | 628/2,867, 0.85 |
| the hand-off, to the CLI | 557/1,711 | | 369/1,665, 0.66 | 342/1,579, 0.61 | 580/2,690, 1.03 |
| a task | 1,795/1,980 | 0.8 | 1,227/1,390, 0.68 | 1,224/1,381, 0.68 | 2,150/2,320, 1.19 |

The CLI's 403 ms are far worse than the 315 of earlier runs, and than the same row through an agent minutes later. Both clusters were in their first large row then, so I suspect the host, but have not shown it.
Slowed four times on three shared cores, which flatters computing, that row took 280/360 ms with these changes and 285/324 without, beside the bucket's 266 and 272.

## What is left

These are a part's medians in the direct way, in ms.

| | receiving | its two segments | its intent, beside them | resolving | in all | the bucket's own |
| --- | --- | --- | --- | --- | --- | --- |
| 8 MiB | 15 | 119 | 4 + 90 | 2.4 | 139 | 149 |
| 5 MiB | 7.5 | 99 | 3 + 81 | 2.1 | 111 | 114 |

A Create and a Complete together take about 45 ms more than the bucket's, because each waits for the slowest of several requests. So an upload wins only by its parts, and htslib's gain 3 ms each.
Its goal needs 13, and the hand-off's p99, which is thirteen such parts, needs 25. Five segments would gain 10, for two and a half times the fees. Sending a segment while its part still arrives could gain 6 to 9, but needs its checksum in a trailer, and lets a slow client hold a connection to the bucket.
**So those two goals cannot be had together with [the goal for fees](request-fees.md).**

A linked PUT of 1 kB is a HEAD and a PUT in a row, which alone use up its goal. The lock and the record are the other 10 ms.

A witnessed part waits 77 ms after its segments. Its gateway could read the entry back before those have landed, which might gain 7. I left that, since the evidence would then be older than the bytes.
