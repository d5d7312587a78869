Replaced by [checkpoints-of-tables](checkpoints-of-tables.md)

# Checkpoints, truncation and the rebuild

## The problem

Any restart of two catalog members is a rebuild from the bucket, and the store answers 503 until it
ends. With 100,000 objects it must end well within 20 s. The log grows by up to 100 entries a second.

## What a checkpoint is

| option | verdict |
| --- | --- |
| etcd's own snapshot file | One stream, with history and free pages in it. It can be restored only by replacing a member's disk, so not into someone else's etcd. |
| deltas, merged as in an LSM tree | Less to write for a large catalog, but a second storage engine to get right. |
| **every record at one revision, in parts** | Chosen. Parts load in parallel through ordinary transactions, and a generator can write one. |

Only the last was built. Ten million objects take 1.6 GB in the bucket.

## How often

A fixed interval is wrong at one end or the other, so the interval grows with the catalog: a
checkpoint is due when the replay work since the last reaches a quarter of the number of objects, and
at least 20,000 commands. Each commit thus pays for about four records at most, and the tail stays in
proportion to the checkpoint. An idle store writes nothing. Since [lost-history](lost-history.md), every object of a checkpoint is stored twice.

Truncation deletes 200 entries every 200 ms or more, because deletes share the `log/` prefix's
request limit with appends.

## Many rebuilders, any of which may crash

A lock would need a lease, and a lease is a clock. Instead the catalog's head names the checkpoint
being loaded, and every write of records is conditional on that head. Two rebuilders then write the
same bytes, and a slow one is refused once the head moves on. A part whose last record is present is
skipped, so a rebuild that starts again does not fill etcd with second copies.

## Measured

From wiping all three members until every gateway answers a HEAD. The machine's 32 cores were shared
with other work, so these are upper bounds.

    bin/mayfly-lab full-catalog --objects N

| objects | rebuild | load average |
| --- | --- | --- |
| 2,000 | 1.4 to 1.8 s | 55 to 180 |
| 100,000 | 2.2 to 2.5 s | 60 to 180 |
| 100,000, then 12 s of 1,000 commits a second | 3.4 s | 180 |
| 10,000,000 | 135 to 152 s | 80 to 260 |

Writing the checkpoint of ten million objects took 56 s, and 82 s under 5,000 lookups and 1,000 commits a second.

With each member on a quiet machine of 4 cores, ten million took 109 and 113 s. The log's tail adds to that: 146 and
197 s with 600,000 commits in it, and 232 s with 1.2 million. The longest tail is about twice that, so allow six
minutes (extrapolated).

## The limit

A checkpoint is read at one revision, and the members keep five minutes of history. Under load
that is about 35 million objects, twice what the quota holds. An outside etcd must keep as much. If it does
not, checkpoints fail with a warning and the log grows; nothing is lost.
