Stands

# A cache on the agent's disk

## The problem

An agent kept a block for under 2 s. In a user's trial, 24 tasks that read one reference of 1 GB, four at a time, moved 17 GB to one
machine. No gateway can be quicker than the reader's own link, so only bytes that are already on the machine can do better.

## Choices

These were weighed on paper, unless a figure is given.

| question | options | chosen, and why |
| --- | --- | --- |
| What names the bytes? | the key and its ETag; the id in a gateway's plan | The id, as in [the table](agents-table.md). Each GET still goes to a gateway, so nothing is ever invalidated, and the cache needs no idea of rights. |
| What is the unit? | a fixed grid of pages; one sparse file for each object; runs of any offset | Runs. Blocks follow stripes, and clients' ranges follow nothing, so on a grid the pages at every edge would never be whole. A sparse file needs a map of its holes that outlasts a loss of power. |
| How is a torn file found? | sync, then rename; a hash for each cell | A seeded XXH3 for each 16 KiB, over the object's id and the offset. No file is synced or renamed, and a file that is cut is a shorter run. Rot is found too, which a sync would not do. |
| Who calls the disk? | the download itself, or `sendfile`; a goroutine with its own buffer | A goroutine, at the price of one copy in cache. A call of a hung disk cannot be interrupted, so it must be possible to leave it behind, and `sendfile` would skip the check. |
| What makes room? | LRU; S3-FIFO's small queue; two lines with ghosts | Two lines. With a fixed share for new files, a reference that fills the cache loses that share to any scan. A ghost's time also keeps a fixed part of a file that is larger than the cache, where LRU misses all of it on each pass. |
| A library? | Pebble, Badger or Ristretto | None. They log and compact values that never change, lock their folder against a successor, and cannot abandon a call. |
| How does `evict` arrive? | in the status of every probe; a call of its own | Its own call, each second, to one gateway. Every gateway hears each eviction, so in the status each agent would hear it 24 times. Entries carry ages, so hearing one again is harmless. |
| A slow client? | one stream from a gateway, as without a cache; keep to blocks | It keeps to blocks. They reach the disk at the network's speed, and it reads them there once the table has dropped them. |

A download from the disk asks no gateway for blocks, so a revocation would have ended it only at its next renewal, 8 s later, or never.
It now asks for its ticket's renewal whenever the last word is older than a block's life in the table.

A linked object that can be replaced has a spare GET opened for each long download, whose sockets fill with a few MB. For 300 tasks that
alone would be several times a small reference. So a download that lies wholly on the disk opens none. If its file is then damaged and its
object is replaced as well, that download breaks.

## Measured

[The results](../docs/results.md#a-reference-on-one-machine) have three runs of [the trial](trials/reference-on-one-machine.sh) on a quiet machine. The bytes and the first read meet their goals.
A repeated read of 500 MB takes 0.19 to 0.23 s, where a third of the rival's time is 0.12. That is 2.2 to 2.6 GB/s in one stream, so I take the one socket to the client for the limit, and have not profiled it.
The trial has 50 tasks, and the goal speaks of 300.

## Wrong guesses

- **Files were first named by their object and offset alone.** The test of damaged files failed in 3 of 16 cases on a busy machine: the
  removal of the damaged file came after its successor had been written, and took that. Each name now has a random part.
- **Read-ahead made every file look reused.** For a client that reads in ranges, the agent stores bytes before the client's GET for them
  begins, and that GET then counted as a second reader. Found by reading. Guessed bytes now count as unread.
- **Its six tests through an agent failed a whole CI run**, in which the hypervisor withheld a fifth of the cores, and took a neighbour with them. Side by side under the race detector, each took
  13 to 36 s, most of it in the kernel and the detector. One at a time, the small ones take half a second. They now run so.
- I meant to tell a slow disk from starved cores by the process's count of blocks read. That says nothing on NFS or FUSE. So on starved
  cores the cache can turn itself off for 10 s, which costs only bytes.

## Not built

- Reads of under 1 MiB get no plan, and so are not kept.
- `mayfly evict` does not wait for agents to confirm.
- The chart's cache lasts as long as its pod. A `hostPath` would outlast an upgrade, but needs a privileged step to own the folder.
