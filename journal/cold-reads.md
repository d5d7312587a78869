Stands

# A cold read moves what it needs, and copies only what will be read again

## The problem

A study of b4d63ebe under stress found three kinds of waste in reads of what memory lacks.

- Any miss put its whole stripe back. So a seek of 64 kB moved about 10 MB from the bucket, and 14 MB into instances.
- Each column was a request of its own, so a cold GB took over 1,000 GETs, and a new bucket's limit allowed under 5 GB/s.
- A full fleet copied everything that a scan read, and evicted it unread.

The figures below are from `mayfly up` with two gateways, an agent, no gateway cache and the profile `aws`, on four shared cores of which 2 to 38 % were withheld.
Every byte was compared. Counts are sound. Times are medians of 5 to 30 reads, one for each run, and only large differences mean anything.

## A short range fetches its cells

A range that is shorter than a row asks for the columns that it lies in, row by row. The pool asks for a refill only once more than half of a new stripe has been missed, and counts each miss as a sixteenth at least.
So one seek copies nothing, and the ninth does. So does a second read, 2 s or more after the first.

| a seek of 64 kB into a cold object of 10 MB | before | now |
| --- | --- | --- |
| bytes from the bucket, for each that is read | 160 | 1.25 to 1.27 |
| the same on a link | 160 | 1.28 |
| bytes into instances | 219 | 0 |
| GETs | 20 | 5 |
| time, ms | 90, 88, 91, 96 | 78, 90, 101 |

By arithmetic, leaving out the refill alone would give 3.5 bytes for each, since a row has 160 kB. The cells give the rest.

A crowd of misses used to be cut down to cells after the lookup, and only if nobody shared them yet. That mechanism is gone.
Such pieces were never cached. Now they are, and a stripe that has anything in the cache is fetched by whole rows again. Otherwise a reader of consecutive 4 KiB would miss at every cell.

## Fewer requests, where nobody notices

A segment holds its columns end to end, so one request can read them all. But a connection carries 90 MB/s, and the first row is whole only when the last column begins.

| cold reads | a request for each column | for each segment, always | chosen |
| --- | --- | --- | --- |
| 10 MB, one at a time: GETs a GB | about 1,000 | 260 to 290 | about 1,000 |
| its time, ms | 105, 105, 126, 123 | 140, 141 | 101, 115, 123 |
| 100 MB: GETs a GB | 1,060 to 1,080 | 340, 370 | 357, 434, 295 |
| its time, ms | 318, 245, 299, 305 | 323, 340 | 295, 294, 333 |
| 10 MB, 30 at once: GETs a GB | 1,240 to 1,430 | 595, 743 | 712, 865, 733 |
| 100 MB on a link: GETs a GB | about 450 | | 194 |

The counts have the idle store's requests taken off, which leaves an error of about a tenth. They include hedges.

Segments make a small file a fifth slower. So a fetch reads runs of columns only if it is part of a download of over 64 MB, if eight other misses are under way, or if the bucket throttles.
A run has 8 MiB at most. On a link it is two pieces, or 5 MiB.

**The goal of 250 GETs a GB is missed for most own objects.** A stripe of 10 MiB is three objects in the bucket, so 286 is the least. Parts of 8 MiB allow 238, and a stripe in one large segment takes 191.
Fewer segments would slow writes. A range that covers only part of a stripe still takes a request for each column.
So `mayfly bench cold-ranges`, which reads files of 10 to 64 MB in ranges, took 2,640 and 2,550 GETs a GB before, and takes 2,680 now. A refill at a quarter of the stripe, in place of half, gave 2,590 and 2,570.
To mend that, a cold download in ranges would have to fetch whole stripes, and keep them for its other ranges.

## A full fleet waits for a second read

A stripe that the pool does not know is refilled only if that evicts nothing. One that is read again is protected, as before, and is then refilled.
New data of another zone is exempt, since its first read is what the load was for.

| | before | now |
| --- | --- | --- |
| a scan of three times the fleet: bytes copied for each that is read | 0.95 | 0.00 |
| of ten times | 1.27 | 0.00 |
| its share from memory | 36 and 11 % | 35 and 10 % |
| a working set of three times the fleet: bytes copied for each that is read, writes included | 1.47 | 0.72 |
| its share from memory, beside plain LRU's on the same trace | 31 and 22 % | 34 and 28 % |

Those two runs drew different traces. On one trace, in `BenchmarkAWorkingSetOfThreeTimesTheMemory` of `internal/fleet/pool`:

| for each read | before | now |
| --- | --- | --- |
| reads 12 s after the write, at the median: hits | 0.304 | 0.305 |
| copies that were never read | 0.83 | 0.34 |
| 3 s after it: hits | 0.805 | 0.810 |
| copies that were never read | 0.30 | 0.14 |

Most of the unread copies that are left are of writes. In `mayfly-lab simulate --steady --gateways 2 --scale 0.04 --max-instances 200 --instance-memory 96MiB --read-lag 8s --churn 0`, the share from memory went from 85.0 to 84.5 %, on different draws of traffic.

**Cost.** In a full fleet, a cold object's second reader misses too, unless a gateway's cache has it. Before, it hit if it came soon enough.

**A regression.** The pool forgot a protected stripe when it evicted it, so its next read passed for a first one. The tail of an object that was read every 25 s then never
came back whole: 206 and 216 of its 256 MiB in two runs of an outside reproduction, which held before. An evicted stripe that a client has read now leaves a ghost, and two runs held.
