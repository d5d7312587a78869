Stands

# A read of one or two cells wakes only their holders

## The problem

The least that a read took from instances was a row. So 4 KiB woke all 14 holders, and drew 160 kB from ten of them.

## Options

A wake-up takes 13 ms at the median, and 50 at the 99th percentile. The first ten of 14 are awake after about 17 ms, with hardly any tail.

| option | verdict |
| --- | --- |
| Wake only the holders of the wanted columns, and fall back on the bucket | A lost holder would then fail a read while the bucket is away, though parity could serve it. |
| The same, and wake the others if one is lost or late | Chosen, for one or two columns. The others are woken halfway to the time at which the bucket joins, so after 50 ms. |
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

**Cost.** A read of 4 KiB now has the tail of one wake-up, which parity used to hide.

## Not done: a query of samtools

A query of 1 kb takes 64 to 74 calls and 5 to 6 MB, as before. The goal was 12 calls and 2 MB.

samtools 1.16 sends four GETs with no end: for the header, for the last 28 bytes, for the header again, and for the region. It leaves each open until the next is answered.
Meanwhile the sockets take all that they are sent, so a stream cannot tell such a client from one that reads on, and fetches further.

- The region alone needs about 140 kB, which is nine columns. With the other three GETs, 12 calls leave no holder to spare, and the last of nine wakes twice as late as the first ten of 14.
- Holding a stream back for 60 ms after its first bytes would save about half of the calls and most of the bytes, by arithmetic. But a client that does read on would then be slower than on the bare bucket. It was not built.
- With a gateway cache, the header and the end are in it after the first query.

What might work is for the agent, which is on the client's machine, to ask the kernel how much the client has really read.
