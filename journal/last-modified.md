# Dates that never go back

## The problem

A version's `Last-Modified` was the clock of the gateway that wrote it. If the next version came through a gateway whose clock was
behind, the date went back, and `If-Modified-Since` answered 304 to a client that held the older version. That was found by reading.

No wrong clock is needed for it, either. HTTP spells dates in whole seconds, so two versions in one second have the same date. S3
answers 304 there too. Mayfly promises that a read is never stale, and a 304 is a read. A third way in is to delete the key in between,
which leaves no record to compare with.

## The options

These were weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| Take the date from the appender's clock | The appender changes, and so does the clock. Two versions can still share a second. |
| Date each version at least a second after the last | Exact, but a key that is written ten times a second is nine days in the future after one day. Lifecycle rules then fire late, and tools that compare dates (`aws s3 sync`, Snakemake) take an output for older than its input. |
| Make a write wait for the next second | Limits a key to one write a second. |
| One clock for the whole catalog, which only rises | One fast gateway would freeze the date of every new object for as long as it is ahead. |
| **Never go back, and mark a version that shares its second** | Chosen. |

The catalog settles the date when it applies the write, so every gateway and every replay agree (`catalog/dates.go`). A proposal in
a later second than the previous version's stands. Any other becomes that version's second, with a mark. `If-Modified-Since` and
`If-Range` do not accept a marked version's own date, and send the object in full.

The mark is millisecond 999, which no other version is given. So no record changed its layout. One version in a thousand from
before this change is marked by chance, which costs a download.

A delete leaves its version's date in one of 4,096 slots, chosen by a hash of the key. A record for each deleted key would be exact,
but would need a clock to say when it may go. The slots never grow. Their price is one more key in the batched read before
each write, and at most one more write for a delete.

What an op does is part of the format, so Put, Copy, Delete and Complete have new kinds. A log that was written and applied by
e720583 is kept in `catalog/testdata`, and must give the same records, byte for byte.

## What it does not do

Conditions that name a version by its date [have been mended since](bugs/condition-by-date-takes-a-later-version.md).

- **The date rises or stands still; it does not rise with every version.** After a write through a gateway that is ten minutes
  fast, the key's date stands still for ten minutes, and gets no 304. A gateway that is over 15 minutes off refuses signed requests,
  which bounds this.
- `If-Unmodified-Since` on a read, and `x-amz-if-match-last-modified-time`, still compare whole seconds, as on S3. Being strict there
  would give 412 to a client that quotes the current version's own date, and nothing that it could do would help. On a write,
  `If-Unmodified-Since` is refused with 501.
- A client that quotes its own clock, and not a date that it was given, could get a stale 304 if the writer's clock was behind. [The bucket's clock is now a second witness](bugs/one-wrong-clock.md).

## Testing it with wrong clocks

The store may not know that it is in the lab, so it has no flag for a wrong clock. Linux has no wall clock for one process, and
Go programs do not use the C library's, so `faketime` cannot help. A second build with a changed `time` package would
compile every dependency again, and could not step a clock while it runs. So the lab changes one constant in the running process's `time.Now`,
as a debugger would (`lab/cluster/process/clock.go`). That works on linux/amd64 only, and says so elsewhere.

`mayfly check --clocks` records a 304 as a read that found the client's cached version, so the ordinary search for a linearization judges it.

| run, on a shared machine | operations | 304s | in full for a shared second | violations |
| --- | --- | --- | --- | --- |
| `--clocks --seed=1 --clients=16 --rate=60` | 2,388 | 36 | 129 | 0 |
| `--clocks --duration 80s --seed=2 --clients=24 --rate=100`, with a gateway killed and a majority wiped | 17,667 | 227 | 798 | 0 |

With the old behaviour planted, the checker saw a date go back 582 times.
