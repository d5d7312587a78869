Stands

# The layout of a stripe, in memory and in the bucket

## The problem

Three users want different layouts. A ranged read wants to depend on no particular instance. A
recovery wants a lost chunk to be one request away. A write wants few, large requests. The options
below were weighed by arithmetic from the platform's numbers; only the chosen one was built.

## In memory: contiguous chunks, or dealt cells

With **contiguous chunks** (chunk i is the i-th megabyte), a 1 MB range lives on one instance. If that
instance is slow to wake, the way round it is to read ten other megabytes and decode. A 10 MB object
read as ten ranges then waits for the slowest of ten wake-ups, about 97 ms at p99: no better than
the bucket's 91. Coalescing the ranges helps only if they reach the same gateway at the same moment.

With **dealt cells** (16 KiB at a time, round the columns), every range is a run of rows, and any ten
of the columns give it. Ranges get the same protection as whole objects, with no coalescing.

Chosen: dealt cells. What it costs:

- A range is rounded out to rows of 160 KiB: 16 % more bytes for a 1 MB range.
- A small range wakes a whole stripe's instances, and not one.
- The gateway copies each byte once more, to put the cells back in order.

## In the bucket: stream order, or column order

In **stream order** a cold range is one request, but a column is scattered, so rebuilding any lost
chunk reads its whole stripe: 15 GB for one full instance.

In **column order** a lost data chunk is one ranged read, and the bucket is simply one more holder of
each data column. A read that has lost five columns of fourteen asks the bucket for one, not for the
stripe. A cold range costs ten requests in parallel.

Chosen: column order. Cold reads are the rare case, and ten parallel requests wait about as long at
p99 as one does.

Parity is not stored. It would take 29 % of the bucket's write bandwidth to save work in recovery only.

## Segment size

A stripe is uploaded as segments of at most 4 MiB. One 10 MB request would take 111 ms on its
connection, after the stripe had arrived in full and before the commit could begin. One request for
each column would be 6,000 a second at peak, over a prefix's limit of 3,500. Three for each stripe is
1,800. Keys start with a byte of the stripe's hash, which gives 256 prefixes for S3 to split on.

## Checksums

A table of checksums in the catalog would be 500 KB for a 2 GB object. So each cell carries its own
CRC-32C, over the stripe's id, the cell's place and its bytes, and it is stored in the bucket with the
cell. Parity is computed over cells and checksums alike. That has a useful result: an instance can
rebuild parity without ever making a checksum, and whatever is decoded from it is still checked
against the writer's. The drawback is that parity cannot be checked by itself, so when several parity
columns went into a bad piece, the reader cannot say which was wrong. It drops them all.

A CRC catches faults, not forgery. See [docs/guide/security.md](../docs/guide/security.md).
