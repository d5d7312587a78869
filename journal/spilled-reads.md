Stands

# A full gateway sends agents to the bucket

## The problem

Gateways take minutes to start, so every sudden peak finds too few. A full one could only queue or refuse. With one gateway on one core, at twice its capacity, 44 % of the reads of 10 MB failed after three tries, and
the rest had a p99 of 8.4 s. At four times, 80 % failed. The bare bucket, which holds the same bytes, failed none and took 0.2 s.

## The design

The gateway still resolves the key and judges the caller. Then it answers a block's request with presigned addresses, and the agent reads the cells from the bucket and checks their CRCs.
A CRC covers the blob's id and the cell's place, so a sound cell of another version fails it. A linked object has no cells: its address has `If-Match` signed, and the agent checks the same marks as a gateway would.

- **It happens for each block, under the ticket.** So the renewal of addresses, revocation, the collector's lease and the access log needed no mechanism of their own. A body that is too short for a plan is *deferred*: the GET gets a ticket and no body.
- **The bucket is only a short cut.** After any failure there, the block goes back to a gateway and offers no more. An agent that keeps failing uses the backoff that it had for relays.
- **An address is no wider than the ticket.** Cells can be checked only whole. If the agent's own key signed the GET, the addresses cover whole rows of that version. Otherwise the gateway sends the rows at the edges.
  Doing that always would cost a full gateway two small reads for most ranges.
- **A referral to another agent comes first**, since it costs the gateway and the bucket least.

### Segments or columns

A segment holds three or four columns end to end, and the bytes run across the columns. So a GET of a whole segment must be buffered before the first row can be put together.

| | GETs for 10 MB | memory |
| --- | --- | --- |
| a GET for each segment | 3 | 7 MB |
| a GET for each column | 10 | one cell |

Both are built. Whole stripes come as segments while the table can spare the frames, and everything else as columns.
`Table.Borrow` could not be used: it drops extents and waits for their sources to end, and the caller is such a source.

### When is a gateway full?

[A model](trials/spill-model.py) has one core that reads share, 25 ms for each, and a bucket that takes 90 to 150 ms. It gives the p99 in ms, and the share of reads that spill.

| spill when | load 0.5 | 1 | 2 | 4 |
| --- | --- | --- | --- | --- |
| a line at the core has stood for three looks | 143, 3 % | 230, 23 % | 390, 54 % | 674, 75 % |
| the bytes under way need over 100 ms at the recent rate | 147, 15 % | 148, 22 % | 149, 51 % | 149, 74 % |
| both | 143, 9 % | 147, 20 % | 149, 51 % | 150, 74 % |
| **both, at 200 ms** | 137, 2 % | 190, 12 % | 204, 49 % | 214, 74 % |

A line alone lets in too much each time that it empties. A backlog alone spills on a gateway that is merely idle, since its recent rate is low, or whose clients are slow.
So the rate is measured only from the moment at which a line formed. Large downloads spill from 150 ms on, which keeps the last 50 for small ones.

## What went wrong

- **A linked download broke.** `mayfly check --spills --linked` (seed 782124265) slowed the bucket and overwrote a key under a deferred read. The agent gave the slow GET up, and that GET was all that was left of the version.
  A gateway now says when an address is the last source, and the agent then waits for it as a client of the bucket would.
- **Reads that could have spilled got writes refused.** In the same check, reads kept a link just full, which their credit allows, and uploads waited behind them until they were shed. Now a user's reads all spill while that user's writes are behind.
- **A crowd that arrives at one moment met no pressure**, since no line had stood yet. Reading the rule showed it. Beyond 0.3 s of the link's speed, or of 1.5 GB/s a core, reads now spill regardless.
- **Presigning was dear.** The SDK's client took 334 µs for an address, which is a quarter of a core at 75 blocks of ten columns a second. The signer alone takes 103 (`go test ./internal/backing -bench Presign`, on a busy machine).
- **Spilling alone collapsed at four times the capacity**, in one run on a busy machine: 681 reads piled up at the gateway, and 3 % failed. The gateway had let in hundreds of writes, and their kept bodies counted against the frames that spilled reads may have.
  Those now have a share of their own, and [writes wait outside](credits.md). Which of the two mattered was not measured.
- **An agent that was itself the limit buried its gateway.** It had a cap on open GETs, and beyond that it simply did not offer to spill. On starved cores, at about 15 times a link of 1 Gbit/s, it reached the cap.
  Then 872 reads piled up at the gateway, they took up to 80 s, and nothing was served for 9 s after the load had fallen. Reads beyond the cap now wait in the agent.
- **The scenario's capacity grew with the feature.** It measures capacity through an agent, which now spills: 71 requests a second on a link that carries about 9. Its multiples must be of a fixed number.
