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
So the rate is measured only while reads are late without a break, and a small read counts only the bytes that it cannot pass. Large downloads spill from 150 ms on.
The first rule took any line for that, and [spilled a quarter of the peak's blocks](read-path-cores.md#spills-were-the-slowest-small-reads).

## Figures

One gateway on one core, with no cache, and one agent. Objects of 10 MB arrive at random, four reads to a write, and clients try three times. Each load lasts 7 s. b4d63ebe and this design, with [credits](credits.md),
ran in turn three times on a machine of their own, with the `aws` profile. The loads are multiples of what b4d63ebe carried in its first run: 38 requests a second on the core, and 9.2 on a link of 1 Gbit/s.
The new build also has the other changes of the same day, so the table does not show what spilling gains alone.

Each cell has the reads' p99 in ms, and the share that failed, for the three runs. The hypervisor withheld 0, 0 and 11 to 15 % of the cores from b4d63ebe, and 0, 20 to 24, and 3 % from the new build.

| limit | load | b4d63ebe | spilled | the bare bucket |
| --- | --- | --- | --- | --- |
| the core | 1 | 763; 651; 19,209 | 137; 477; 331 | 192 to 219 |
| | 2 | 17,104, 29 %; 18,505; 16,421, 66 % | 290; **1,329**; 161 | 193 to 195 |
| | 4 | all failed; 13,314, 14 %; 2,785, 99.9 % | 194; **5,268**; 184 | 192 to 221 |
| the link | 1 | 689; 536; 448 | 208; **660**; 199 | 192 to 196 |
| | 2 | 2,694, 18 %; 3,209, 18 %; 3,304, 28 % | 216; **592**; 178 | 191 to 196 |
| | 4 | 3,271, 61 %; 3,980, 64 %; 3,567, 65 % | 221; 208; 240 | 192 to 195 |

No read of the new build failed. Its p99 was within twice the bucket's in the two calm runs, and **not in the one from which a quarter of the cores was withheld**.
A spilled read still needs two answers from the gateway and a lookup, and passes through the agent, so it waits when those get no core. That cause was not traced.
Addresses in the GET's own answer would save one of the two trips. That was not built.

`mayfly check --spills --small --linked --only '^(agent|gateway)-(kill|pause)$' --clients=16 --rate=100 --up=--agents=2` ran four times with seed 782124265, each time after a change, on a machine with a load average of 80 to 200.
About 4,000 reads spilled, and none gave a wrong byte or version. The planted read of a wrong version is caught. **None of the four runs passed.** The first three found what the next section lists, and a workload that was wrong.
In the last no read failed, but one write got SlowDown from a full gateway, and twelve writes on all gateways stalled together for 3.0 to 3.5 s. Those were not traced.
The checker has no row for a full gateway, so it holds these narrow links to the promises of idle ones. The run is not part of `make test`.

## What went wrong

- **A linked download broke.** `mayfly check --spills --linked` (seed 782124265) slowed the bucket and overwrote a key under a deferred read. The agent gave the slow GET up, and that GET was all that was left of the version.
  A gateway now says when an address is the last source, and the agent then waits for it as a client of the bucket would.
- **Reads that could have spilled got writes refused.** In the same check, reads kept a link just full, which their credit allows, and uploads waited behind them until they were shed. Now a user's reads all spill while that user's writes are behind.
- **A crowd that arrives at one moment met no pressure**, since no line had stood yet. Reading the rule showed it. Beyond 0.3 s of the link's speed, or of 1.5 GB/s a core, reads now spill regardless.
- **Presigning was dear.** The SDK's client took 334 µs for an address, which is a quarter of a core at 75 blocks of ten columns a second. The signer alone takes 103 (`go test ./internal/backing -bench Presign`, on a busy machine).
- **Spilling alone collapsed at four times the capacity**, in one run on a busy machine: 681 reads piled up at the gateway, and 3 % failed. The gateway had let in hundreds of writes, and their kept bodies counted against the frames that spilled reads may have.
  Those now have a share of their own, and [writes wait outside](credits.md). Which of the two mattered was not measured.
- **An agent that was itself the limit buried its gateway.** It had a cap on open GETs, and beyond that it simply did not offer to spill. On starved cores, at about 15 times a link of 1 Gbit/s, it reached the cap.
  Then 872 reads piled up at the gateway, they took up to 80 s, and every new read failed for 9 s after the load had fallen. Reads beyond the cap now wait in the agent.
- **The scenario's capacity grew with the feature.** It measures capacity through an agent, which now spills: 71 requests a second on a link that carries about 9. Its multiples must be of a fixed number.
