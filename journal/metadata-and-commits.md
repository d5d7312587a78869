Stands, as amended by [appender](appender.md) and [outcomes-in-the-log](outcomes-in-the-log.md) and [catalog-on-pebble](catalog-on-pebble.md)

# Where metadata lives, and how a write commits

## The problem

The bucket alone must be enough to recover every acknowledged write and delete. But a bucket request
takes 30 to 80 ms, and a whole 10 MB read should take less than that, so lookups cannot go there.
Conditions, copies, DeleteBucket and garbage collection all need changes to be judged in one order.
The load is about 1,000 commits and 5,000 lookups a second.

## The rivals

These were weighed by arithmetic. Only the last was built.

| design | for | against |
| --- | --- | --- |
| etcd alone, backed up to the bucket | a commit takes milliseconds | losing its disks loses acknowledged writes |
| a head object per key, changed by `If-Match` | no appender, no checkpoints | no order across keys, so a copy races its source's collection; a rebuild lists and reads 10 million objects, 30 minutes of one prefix's limit; 1,000 writes a second cost $18 an hour |
| a log per shard of keys | no single appender | copies and DeleteBucket span shards, and need two phases; each shard adds requests |
| **one log, indexed by etcd** | one order for everything; at most 100 writes a second, $1.80 an hour | one appender at a time; the log needs checkpoints |

The log carries only metadata, so at 1,000 commits a second an entry holds about ten commands of a
possible thousand. [docs/design/format.md](../docs/design/format.md) has the rules.

## One entry at a time, or a pipeline

The plain appender waits for entry n before it sends n+1, so a commit waits for the rest of one
request and the whole of another. The pipelined one sends an entry every 10 ms, naming the hash of
the one before; if that one is lost, those after it are void. Both are the same code, at
`Config.Depth` 1 and 12. On the simulation's clock (bucket 30 to 80 ms, catalog write 2 to 8 ms):

    go test ./internal/metadata/commitlog/simulation -v -run OneTrip

| commits a second | one at a time, p50 / p99 | pipelined, p50 / p99 |
| --- | --- | --- |
| 5 | 71 / 147 ms | 65 / 89 ms |
| 50 | 93 / 155 ms | 68 / 94 ms |
| 1,000 | 94 / 148 ms | 72 / 94 ms |

Chosen: the pipeline. It takes a third off the p99, for up to five times the requests.

## Who appends

This section and the next describe the first design. [The catalog's leader](appender.md) appends now.

Gateways forward to the first in the roster by name. There is no lease to wait out: a gateway that
gets no answer offers the same command to the next, and in the end appends it itself. Receipts in the
catalog make that safe. The longest wait of any commit, simulated (`-run Stalls`):

| the appender is | longest wait |
| --- | --- |
| killed | 0.3 s |
| paused | 1.2 s |
| cut from one gateway only | 0.4 s |
| cut from the bucket only | 2.1 s |
| cut from the catalog only | 2.3 s |
| stalled, like everyone, by a 1.2 s election | 1.3 s |

Two guesses were wrong.

**"Two appenders will share the log."** They do not, and it took [three designs](rival-appenders.md) to get past that.

**"One second of silence means a dead appender."** An election in etcd stalls it for about that long,
so everyone took over at once, at the worst moment: a 1.2 s election cost commits up to 2.1 s. Now a
slow appender is pinged, and is kept for 2 s if it answers. The price is the two slowest rows above.

## Commits on a starved machine

With 400 writers of 10 MB and too little CPU, most commits passed their 6 s. I suspected that entries queued behind
segments, but timing each step showed the bucket to be the smaller part. Two loops fed themselves:

1. **A batch read the catalog once for each overwrite in it.** The share count of a version written in the same batch was
   not prefetched. A slow batch makes the next one larger, and single batches took up to 26 s. With the prefetch, 100
   overwrites take 2 reads in place of 93.
2. **A slow appender got a rival,** because its pings were late. Each then lost the other's races, and looked slower still.
   Now (`standing.go`) a late reply counts as a sign of life, the limits stretch with the pace of recent commits, and
   after a slow ping the appender may be silent for 2 s, and answer nothing for 5.

Measured with everything on 2 cores of a machine at a load of 50 to 270, one figure for each run:

    GOMAXPROCS=32 taskset -c 0-1 go test ./test -run '^$' -bench 'Backlog/^200MBps/400x10MB/during' -benchtime 1x

| version | writes answered ServiceUnavailable |
| --- | --- |
| before | 676, 741 (against 208 and 128 acknowledged) |
| with the prefetch | 172 |
| and limits that follow the pace alone (9ab1981) | 287, 165, 258 |
| never pass over a slow appender, which would break the 3 s limit | 11 |
| **and slow pings too** | 0, 0 |

The simulated stalls above are unchanged. The price: an appender that fails within 6 s of looking starved is waited for
longer, 2.6 s in the simulation, and a little over 3 s if the last commit took 1.5 s. That did fail a fault check, and
[the 2 s are now 1.2](full-cores.md#a-starved-appender-that-stops).

Left: with up to 1.2 s added to every catalog call and pings still quick, the simulation gets rivals and fails about one
commit in seven (measured before slow pings were counted). Complete and Abort still scan their parts one after another.

## Not built: parts that skip the log

A part's segments could serve as its record, which would save each part about 70 ms. But a part also
has an ETag and a checksum, can be sent again, and can race Complete, Abort and the collector. The log
settles all of that already. Parts of 8 MiB at 6 GB/s are 715 commits a second, which fits.

## The evidence

`make simulate` runs the real store, log and catalog on three gateways, on a fake clock. Any call may
be lost, lose its reply, land seconds late or stall; its process may pause or crash before or after
it; or every catalog disk may be lost. Each history is checked for linearizability, each final
catalog against a rebuild from the bucket, and each blob for being released at most once.

- 10,000 seeds: 172,161 writes answered, 38,180 of unknown fate, 100,010 faults, no violation.
- Each of the nine faults at each of the 68 steps of five kinds of write, direct and forwarded.
- Ten bugs are planted in copies of the source, and all are caught, nine of them by random seeds
  below 25. The tenth escaped all 10,000 seeds: a replay that does not look for a newer checkpoint. It needs
  a truncation inside a window of about 100 ms, so it has a scripted test.

Seed 1805 once failed on a mistake in the check, which required a rebuild to stop at the same entry
number as the live catalog. A void entry may lie just beyond. The check now allows a higher number,
and still requires equal records, hash and count of commands.

The seed fixes every delay and fault, but Go's scheduler breaks ties within an instant: 11 of 500
seeds gave a different history when run twice. A failure therefore prints its history.
