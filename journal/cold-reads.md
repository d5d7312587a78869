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
Such pieces were never cached. Now they are, and a read just after a cached piece fetches whole rows again. Otherwise a reader of consecutive 4 KiB would miss at every cell.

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
Fewer segments would slow writes. No rule gives a lone file of 10 MB both few requests and its speed: three GETs take 105 ms by arithmetic, and ten take 87.

A fetch in a hurry reads runs too, of 1 MiB. An answer begins after 30 to 80 ms, so the slowest of n takes 30 + 50n/(n+1), and narrow columns cost more in that wait than they save in transfer.
By itself this took a file of 300 kB from 3 GETs to 1, and one of 2 MB from 10 to 2, with no longer a wait.

## A download in ranges reads each stripe once

Any part of a stripe takes a request for each column. So when memory lacks a stripe of which a download wants a part, that fetch takes over the rest (`reading/gather.go`).
A range counts as part of a download if it has an SDK's size, or a sixteenth of its object.

| GETs for one cold read, directly, of an object from one PUT | the bucket | 1a3612a1 | now |
| --- | --- | --- | --- |
| 10 MB in ten ranges | 10 | 35 | 10 |
| 10 MB as the Common Runtime reads it; its time in ms | 2; 240 | 21; 185 | 10; 101 |
| 30 MB in ten ranges | 10 | 87 | 30 |
| 30 MB as the CLI reads it | 5 | 57 | 30 |
| 100 MB as the CLI reads it; its time in ms | 13; 350 | 170; 223 | 30; 244 |
| 100 MB as the Common Runtime reads it; its time in ms | 12; 331 | 177; 269 | 42; 291 |
| 10 MB in ten ranges, 30 files at once on full cores | 10 | 42 to 52 | 8 to 26 |

**Cost.** Large downloads in ranges are now thrifty, as one stream was, and take a tenth longer. A client that wants only one such range moves its whole stripe.

| option | verdict |
| --- | --- |
| Always fetch whole stripes for a download, warm or cold | Not built. Each edge of ten ranges would be fetched twice from instances. |
| Ask the directory first, and then decide | Not built. It adds a lookup to warm reads. |
| Wait 2 ms for the other ranges, and guess nothing | Not built. The CLI's ranges come further apart than that. |
| Keep only the pieces that the first range did not ask for | The Common Runtime's second range then fetched the stripe again: twice the bytes. |
| With no cache, let go of a piece once two ranges have had it | On full cores, stragglers fetched the stripe again: 1.31 times the bytes. So all stay for 250 ms. |

## A linked read makes one trip

A link's HEAD came before its GET, so a short cold read took twice the bucket's time. That was the worst gap of all sizes and clients. There are now two rules (`s3api/linkedtrips.go`).

- If some gateway has looked the key up, the bytes of that version are fetched beside the HEAD. The client gets them only if the HEAD finds the same version.
- If none has, a read of up to 2 MiB is passed on. So is a GET without a range, and if that turns out long, its headers stand for the HEAD.

| medians in ms, on a link outside immutable prefixes | the bucket | 1a3612a1 | now |
| --- | --- | --- | --- |
| 12 kB: a first read; a second, cold one | 53 to 64 | 114; 117 | 59, 60; 67, 72 |
| 2 MB: the same | 76 to 86 | 143; 145 | 81, 84; 98, 99 |
| a seek of 64 kB | 47 to 57 | 128, 134 | 60 to 68 |
| 10 MB in ten ranges: a first read; a second | 89 to 92 | 181; 164 | 96, 101; **158** |
| 10 MB as the CLI reads it: through an agent; directly | 200 to 215 | 231; 239 | 217, 226; 164, 199 |
| 10 MB as the Common Runtime reads it: the same | 225 to 243 | 345; 345 | **302, 325**; 208, 231 |
| 30 MB in ten ranges, through an agent | 113 | 191 | **190** |
| 100 MB in ten ranges, through an agent | 187 to 194 | 243 | **237** |
| 100 MB as the CLI reads it, directly | 342 to 354 | 486 | **426** |

The second run of each pair shared its cores with a whole test suite.

[Later work](one-trip-for-cold-reads.md) widened both rules, and closed most of the gaps that are bold here.

**Cost.** A linked object of up to 2 MiB enters memory at its second read. The first read of a long one wastes a GET and its connection.
Passing on every short read would be as quick, but would leave a crowd to the bucket's rate limit, and a warmed object unused.

## Mechanisms that the tests do not need

Each of these was switched off in turn, under the tests of slow, late and stalling buckets in `internal/datapath`, once.

| switched off | tests |
| --- | --- |
| shorter turns in a long line; giving up a run's other columns after a stall | fail |
| the lateness that is taken off a turn; growth under throttling; a begun download's head start; a long line for memory as a sign of a slow bucket; more turns beside stuck ones; the limit on a turn's time; a held-up stream's slow ramp | pass |

Passing showed only that those tests lacked their cases. So each rule of the second row was then [switched off under a load that was made for it](trials/rationing-rules-switched-off.patch), on a fake clock.

| rule | load | with it | without it |
| --- | --- | --- | --- |
| the lateness that is taken off a turn | 40 readers; 2.5 s late, and 2 MB/s | 109 s, 105 MB | 319 s, 224 MB |
| growth under throttling | 160 readers; 20 GETs a second | 45 s, and 42 reads fail | 322 s, and none fails |
| a begun download's head start | 800 readers after five that have begun; 300 kB/s | none of the five breaks | four break |
| a long line for memory as a sign | 40 readers a second; 12 and 20 MB/s | the longest wait is 14.9 and 8.8 s | 14.6 and 9.0 s |
| more turns beside stuck ones | one sound read beside 76 of stalled segments | it waits 0.1 s | 6.1 s |
| the limit on a turn's time | 40 readers; 8 MB/s falls to 200 kB/s | none fails | 35 fail |
| a held-up stream's slow ramp | two long readers; 12 MB/s | 11 s, 128 MB | 16 s, 176 MB |

All stay. The fourth showed no gain, but it is one condition, and it is there for reads from instances, which that load lacked.

The second is a trade. [Giving a few cells at a time when whole rows take too long](trials/few-cells-under-a-rate-limit.patch) failed no read at 20 or 30 GETs a second, where today 33 and 3 fail.
But at 45 it took 72 s where today takes 23, since each GET then carries 16 kB. Under steady arrivals such a line might never drain, so a few SlowDowns seemed the smaller harm.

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

Those two runs drew different traces. On one trace of 554 reads, b4d63ebe copied 1.42 bytes for each that was read, and this build 0.72, of which writes are 0.61. Their shares from memory were 34 and 36 %.
The same shows in `BenchmarkAWorkingSetOfThreeTimesTheMemory` of `internal/fleet/pool`:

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
