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
So the disk serves only while a gateway has accepted the ticket within a block's life in the table, and the download's lease is renewed early for that.

| a read without a plan: a skim, or one of under 1 MiB | verdict |
| --- | --- |
| always ask for a plan | Built first. Every skim took a second trip, and short reads were never kept |
| take the body, and drop it if the disk has it | Instances would still send it for each task. It remains for the first read of a path after a restart |
| **say what the disk has of the object that the path last led to** | The gateway leaves the body out if its own lookup finds those very bytes. A hit and a miss each take one trip |

A skim that goes on had a stream of its own, so 24 tasks that read a cold reference of 100 MB with htslib drew 2.3 times its size. After 8 MiB it now takes blocks, cut on the usual grid
since it has no plan. Each such task still costs about 10 MB: for twelve at once and 500 MB, gateways sent 1.25 times the reference.

A linked object that can be replaced has a spare GET opened for each long download, whose sockets fill with a few MB. For 300 tasks that
alone would be several times a small reference. So a download that lies wholly on the disk opens none. If its file is then damaged and its
object is replaced as well, that download breaks.

## Measured

[The results](runs/results-of-earlier-builds.md#a-reference-on-one-machine) have the runs of [the trial](trials/reference-on-one-machine.sh) on a quiet machine. The bytes meet their goal, and so do the first read and a repeated one in four streams, but for one disturbed run. At `b4d63ebe`, 50 tasks moved 14 times the reference.

**A repeated read in one stream cannot take a third of the rival's time.** For 500 MB that is 0.12 s, or 4.2 GB/s through one loopback socket. These are seconds for curl, on four shared cores, from a server that does nothing else, and from the agent:

| sender | seconds | its core-seconds a GB |
| --- | --- | --- |
| writes one buffer of 256 KiB again and again, which no real server can | 0.11 to 0.16 | 0.21 |
| `sendfile` from the page cache, with no check | 0.15 to 0.17 | 0.18 |
| writes the file from its memory | 0.15 to 0.24 | 0.28 to 0.33 |
| the agent | 0.20 to 0.25 | 0.82 |
| with huge pages for the table, which was kept | 0.19 to 0.21, and 0.26 to 0.34 in a disturbed run | 0.79 |
| and Reno for the client's socket | 0.20 to 0.25 | 0.82 |
| and a window of 16 MiB | 0.18 to 0.23 | 0.78 |
| huge pages and Reno, past the table, in one goroutine | 0.28 to 0.34 | 0.62 |

[The variants](trials/repeated-read-variants.patch) were two runs of six reads each. A window of 16 MiB leaves a real disk only two reads at a time, so bytes on the disk now get 32 MiB. That [helps a mount's first bytes](mount.md#what-each-change-gained) most.

[A second trial](trials/socket-ceiling/main.go) added larger buffers, and senders that keep the check. It ran on 32 cores that did nothing else, where the rival took 355 ms, so the goal was 118. These are the least and the median of five reads, in ms.

| sender | as it is | a send buffer of 4 MiB | Reno | curl's own core, in its last read |
| --- | --- | --- | --- | --- |
| one buffer again and again | 152, 217 | 127, 152 | 105, 166 | 110 to 173 |
| `sendfile`, with no check | 167, 196 | 222, 266 | 134, 207 | 192 or more |
| maps the file, checks ahead, and then `sendfile` | 173, 199 | 210, 218 | 162, 205 | 161 to 179 |
| reads and checks ahead, and writes | 200, 235 | 158, 203 | 155, 183 | 106 to 128 |
| the agent, once | 211 | | | |

**The limit is the client's own core**, which copies each byte out of its socket. With `sendfile` that copy finds the pages cold, and takes longer than the whole goal, so lending pages gains nothing and `splice` lends the same ones.
No sender's median is under 0.43 of the rival's time, and none that reads a file is under 0.52. In turn with `f7dd1c64`, the agent took 190, 197 and 175 ms against 175, 217 and 199, which is that ceiling and no clear gain.
Only more streams, or a mount's pages in the kernel, get past that.

**Nor does a third come off the agent's processor time for a read from gateways.** Huge pages took 2 to 4 % off a warm agent and about 10 % off its first read, which is within the noise of these runs.

| share of the agent's time, by `perf` | plain, 0.6 core-seconds a GB | TLS, 1.4 |
| --- | --- | --- |
| the kernel's copy from the gateway's socket | 30 % | 16 % |
| its copy to the client's, and the zeroing of those buffers | 31 % | 19 % |
| AES-GCM | | 25 % |
| the copies inside `crypto/tls` | | 9 % |

Only lending pages saves the second row, and nothing tells the agent when an unmodified client has read them. The last two need [a record layer and a cipher of our own](trials/own-tls-records.patch).

## Wrong guesses

- **Files were first named by their object and offset alone.** The test of damaged files failed in 3 of 16 cases on a busy machine: the
  removal of the damaged file came after its successor had been written, and took that. Each name now has a random part.
- **Read-ahead made every file look reused.** For a client that reads in ranges, the agent stores bytes before the client's GET for them
  begins, and that GET then counted as a second reader. Found by reading. Guessed bytes now count as unread.
- **Its six tests through an agent failed a whole CI run**, in which the hypervisor withheld a fifth of the cores, and took a neighbour with them. Side by side under the race detector, each took
  13 to 36 s, most of it in the kernel and the detector. One at a time, the small ones take half a second. They now run so.
- **The disk was first consulted at five places in a download**, with a loop of its own for sending. It is now the first source of a block.
- With 300 tasks at once on four cores, instances and the bucket sent 1.1 to 1.6 times the reference, and I took that for the cache's fault. In the runs that counted it, gateways sent the agent 1.00 times. The rest is probably what starved gateways fetch twice.
- I meant to tell a slow disk from starved cores by the process's count of blocks read. That says nothing on NFS or FUSE. So on starved
  cores the cache can turn itself off for 10 s, which costs only bytes.

## Not built

- Reads of up to 16 KiB get no ticket, and so are not kept.
- A skim of a linked object that can be replaced keeps to its own stream.
- `mayfly evict` does not wait for agents to confirm.
- The chart's cache lasts as long as its pod. A `hostPath` would outlast an upgrade, but needs a privileged step to own the folder.
