Stands

# Garbage: ask the gateways, and let the log decide

## The problem

At 60 TB a day nearly every byte written becomes garbage within a month, which is about 1,500 segments a second at
the peak. None may go from under a running read, or a writer that may still commit. A read can last for hours, a
gateway can pause for any time, and the lab runs collection hundreds of times faster than real time.

## Options

These were weighed on paper. Only the chosen ones were built.

| what protects a read | why not |
| --- | --- |
| a grace period after the release | a clock decides the answer: too short fails slow reads, too long keeps terabytes |
| a lease in etcd for each read | two raft writes on the path that matters most |
| **the collector asks each gateway what it has in use** | chosen: costs a read one map entry, and a pass one call a gateway |

| what finds garbage | why not |
| --- | --- |
| only a sweep of the bucket | listing hundreds of millions of segments is far too slow to keep up |
| only a queue of releases in the catalog | it never hears of a write that crashed |
| **the queue for nearly everything, and a rare sweep for the rest** | chosen |

The sweep condemns its suspects through the log, and then looks at the catalog again. A commit that came first keeps
its bytes, and one that comes later is refused. Everything before that (a Bloom filter of named blobs, a minimum age,
asking the gateways) only chooses suspects, and may be wrong.

## Where a clock remains

- A gateway that is out of the roster and silent holds up collection for 30 s, and then no longer. The roster alone
  forgets after 2 s, and forgets everyone when the catalog is rebuilt, so it could not be used as it is. Waiting for
  ever would let one dead machine fill the bucket. A gateway that wakes later may fail the reads that it was serving,
  and have its unfinished writes refused. It cannot give wrong bytes, since segment names are never reused. A
  collector that started after the gateway fell silent does not know of it, and does not wait.
- Tombstones are dropped after 24 hours, by refusing every write that began before. So a single PUT or part that
  takes longer than a day may be refused. A multipart upload as a whole may take any time.

The first never follows the time scale. The second has done so, down to 30 s, since
[the checker lets days pass](unappliable-entries.md#tombstones). These follow it too:

| | at scale 1 | at least |
| --- | --- | --- |
| pause between passes over the queue | 5 s | 0.5 s |
| pause between sweeps | 5 min | 5 s |
| age of a segment before a sweep suspects it | 1 min | 2 s |
| pause between lifecycle passes | 20 s | 1 s |
| a lifecycle rule's day (its dates never scale) | 24 h | 1 s |

A sweep or lifecycle pass that runs for more than 10 s rests twenty times the excess.

## Measurements

    go test ./test -run GarbageTimes -catalog-objects 30000 -v

30,000 objects of one segment each, at scale 1, on a machine at a load average of about 100. Deleting them took
8.3 s, and `fsck` found the last segment gone 27.8 s after the first delete. That includes the pause before a pass,
and `fsck` itself. The collector holds itself to 2,000 segments a second, to fit beside the writes in one prefix's
limit; the sustained rate was not measured apart from this. Nor was a sweep of a large bucket.

Each of these was planted, and turned `go test ./internal/metadata/gc` red: no second look at the catalog; no
condemnation; ignoring what gateways have in use; an unconditional expiry.

## Known limits

- A sweep deletes at most 200,000 segments, and leaves the rest for the next.
- Use is counted by content, so a failed attempt at a part stays while its object is being read without a break.
- `fsck` holds every blob in memory, and checks that segments exist, not what is in them.
