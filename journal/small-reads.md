Stands

# A read of one or two cells wakes only their holders

## The problem

The least that a read took from instances was a row. So 4 KiB woke all 14 holders, and drew 160 kB from ten of them.

## Options

A wake-up takes 13 ms at the median, and 50 at the 99th percentile. The first ten of 14 are awake after about 17 ms, with hardly any tail.

| option | verdict |
| --- | --- |
| Wake only the holders of the wanted columns, and fall back on the bucket | A lost holder would then fail a read while the bucket is away, though parity could serve it. |
| The same, and wake the others if one is lost or late | Chosen, for one or two columns. The others are woken after 29 ms. The figures below are of 50 ms, unless they say otherwise. |
| That for any short range | By arithmetic, the last of five holders wakes after 25 ms at the median. So a range of 64 kB still wakes all 14, and ends with its own columns or any ten. |

The race (`datapath/hedge`) has one rule for all of this: a piece is whole once it has the wanted columns, or any ten.

## Figures

These are from `mayfly up` with an agent, no gateway cache and the profile `aws`, on four shared cores, with 60 to 100 reads at random offsets of a warm object. Every byte was compared.

| | before | now |
| --- | --- | --- |
| 4 KiB: calls | 14.2 | 1.6 |
| bytes from instances | 167 kB | 21 kB |
| p50 and p90, ms | 30, 41; 26, 34 | 30, 50 |
| 64 KiB: calls | 14.2 | 14.3 |
| bytes from instances | 247 kB | 170 kB |
| p50 and p90, ms | 33, 45; 26, 34 | 30, 41 |

**Cost.** A read of 4 KiB now has the tail of one wake-up, which parity used to hide. In 400 reads of each build:

| 4 KiB | calls | p50, ms | p90 | p99 |
| --- | --- | --- | --- | --- |
| b4d63ebe, on busier cores | 14.4 | 25.5 | 31.3 | 34.7 |
| now | 1.7 | 20.9 | 34.9 | 56.3 |

**Three calls and the old tail cannot both be had.** A cell has one holder, and the only other way to it is ten. These are 40,000 draws of the platform's wake-ups, for each time at which the others are woken.
A real read takes about 7 ms more.

| the others are woken after, ms | 0 | 10 | 20 | 25 | 30 | 50 |
| --- | --- | --- | --- | --- | --- | --- |
| calls | 14 | 10.5 | 4.6 | 3.3 | 2.4 | 1.4 |
| p99 of the wake-ups, ms | 25 | 33 | 40 | 44 | 47 | 52 |

Asking the bucket at once as well takes 1 to 3 ms off those. So the time is now 29 ms, which is the earliest that keeps within three calls. Three runs of 120 reads on quiet cores had 2.1 to 2.8 calls, a median of 19 to 21 ms, and a p99 of 42, 47 and 52.
Setting `fewWanted` to 0 brings back the old tail, at 14 calls.

## A query of samtools

samtools 1.16 sends four GETs with no end: for the header, for the last 28 bytes, for the header again, and for the region. It leaves each open until the next is answered.
Meanwhile the sockets take all that they are sent, so a stream could not tell such a client from one that reads on, and fetched further.

Such a stream now pauses after its first 512 KiB, for twice as long as those took, between 15 and 50 ms (`reading/skim.go`). With no cache, an object's first piece stays for 250 ms, for the second GET of the header.
An agent also closes its connection to the gateway as soon as its client hangs up, where it used to wait for the next bytes.

| medians of 20 queries into 350 MB, through an agent, with no cache | ms | calls | MB from instances |
| --- | --- | --- | --- |
| 1 kb: the bare bucket | 234 to 263 | | |
| b4d63ebe | 182 | 78 | 5.3 |
| 1a3612a1 | 152 | 65 | 6.0 |
| the pause alone, with a read-ahead that then grew four times as fast | 72 | 58 | 6.9 |
| **and the hang-up passed on** | 66 | 39 | 1.7 |
| the same, on cores that a test suite filled | 99 | 45 | 3.0 |
| 500 kb: b4d63ebe | 260 | 147 | 21.5 |
| with that faster growth | 235 | 110 | 49.4 |
| **as chosen** | 222 | 95 | 18.9 |

The calls include about 2.5 that an idle fleet makes meanwhile.

**The goal of 12 calls is missed.** The header and the region each wake 14 holders. The region needs nine columns, and the last of nine wakes twice as late as the first ten of 14.
With a gateway cache the header stays there, which should leave the region's 14. That was not measured, since the cache then had the whole file.

**Cost.** A client that reads on loses the pause once, and wins it back from a larger second fetch.
