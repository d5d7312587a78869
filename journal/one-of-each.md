# One piece of code for each idea

## The problem

Several ideas had been written out more than once, each time a little differently, and some of them are in any library. Whoever mends one copy does not
know of the others. The aim was to join them and leave behaviour as it was.

## What was joined

| idea | before | now |
| --- | --- | --- |
| remembering recent keys | Three copies of a map that forgets its older half, and a cache of buckets that emptied itself when full | `hashicorp/golang-lru` |
| insertion by due time | A binary search, a scan of a slice, and a scan of a linked list | `base/bydue` |
| when a request to the bucket is late | The client sorted its last 64 requests. The log nudged a delay up and down | `backing.Latencies`, which is the client's way |
| the bucket client's pauses, with jitter | Our own | `cenkalti/backoff`, with the same range of pauses |

`salvage` and `fsck` already shared their opening lines. A search of the product for runs of five or more like lines found nothing else to join: only imports,
blocks of constants, lists of metrics and flags, and the catalog's encoders, each of which is a format.

**The caches.** A map of two halves kept between n and 2n keys, so each LRU was given 2n. It then forgets nothing that the map would have kept. An entry
costs a node of a list more. The guesses are bounded by bytes, so each is reckoned at 80 more, and they drop their oldest until they fit.

**The two hedges.** This is the one change of timing. The log's p99 in ms, simulated with 1 % of requests slow, at 5, 50, 150 and 1,000 commits a second
(`go test ./internal/metadata/commitlog/simulation -v -run SlowRequest`):

| the log's delay | p99 | PUTs for each entry |
| --- | --- | --- |
| its own estimate, as before | 126, 135, 141, 152 | 1.05 |
| **the client's estimate** | 124, 149, 142, 140 | 1.06 |
| the client's whole rule, which waits a fifth longer | 139, 171, 160, 157 | 1.01 |

With no slow requests, all three had a p99 of 91 to 97 ms. The new estimate follows a change in the bucket within four entries, where the old one took over twenty. So a
spell of slow entries now lengthens the delay for the next 64, up to 250 ms. That case was not timed. The change saved no lines.

The rest of the two hedges stays apart, because they promise different things. The client has a budget, never repeats a failure, and waits for the losers to
end, since they hold pooled buffers. The log repeats failures, and must hedge however slow the bucket is, because every commit waits behind that entry.

## Where a library does not do the job

| ours | the library | why not |
| --- | --- | --- |
| `pause = min(2*pause, limit)`, in five loops | `cenkalti/backoff` | It is shorter than the library's settings. The appender's jitter must also repeat in a simulation, and the library draws from the global generator. |
| the pool's backoff and its budget for recovery | that, and `x/time/rate` | The pool draws only from its own seed. Its budget is also paid down by users' misses, and bounded within any one second. |
| the budget for hedges | `x/time/rate` | It earns by requests as well as by time. |
| turns at a link | `x/time/rate` | The library serves in order of arrival, and the point is to serve the earliest due. |
| the allowance for a crowd on one block | `x/time/rate` | A read of any size is let in while the bucket is under its brim, and the library wants all its tokens first. |
| the cache of pieces, and the pool's queues | `hashicorp/golang-lru` | Pieces that have readers cannot be evicted. A stripe moves between several queues, and is evicted by its age and position together. |

`x/time/rate` does serve the collector's deletes, `provision`, and the agent's log.
