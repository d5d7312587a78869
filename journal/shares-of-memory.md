Stands

# Fair shares of the fleet's memory

## The problem

A full pool evicted by age alone. `make bench BENCH='neighbours --rows hoard,scan'` showed what that does to a quiet user whose hot set is a quarter of the fleet.
These are single runs through two gateways on a busy machine. They count bytes, not time.

| hot data left in memory, after | 45033b0 | now |
| --- | --- | --- |
| another user writes twice what the fleet holds, and reads nothing | 0 % | 100 % |
| the same user scans that much once | 100 % | 100 % |
| another user scans it twice | 0 % | 100 % |

## Whose stripe is it?

- **The user of the request, passed down to the pool.** It would cross the data path, the calls between gateways and the agents' tickets. A shard's new owner, who has only the instances' inventories, would know nobody. Not built.
- **The writer, in the content's id.** Chosen. The last four of its sixteen random bytes are a checksum of the account's name. That is two lines where ids are made, it changes no format, and it outlives every node.
  A tag that matches no account (linked buckets, older data, removed users) counts as one common tenant.

The price: one who reads another's data spends the writer's share. The rule for scans bounds that.

## The rules, and what each gains by itself

They are in `internal/fleet/pool/shares.go`, and `testdata/shares.txt` plays each on a pool of about 257 stripes.

- **The tenant with most for its weight loses.** With weights of 3 and 1, two who each write 400 stripes keep 192 and 65. By itself this would cut a hot set of 220 to half of the pool (arithmetic), for data that nobody reads.
- **A hoarder takes nothing from a reader.** A tenant may hold 5 % of the pool, and twice what was lately read of its data, before it counts as one. All 220 stay. Misses count as reads, or a tenant with too little could never earn more.
  The rule only stops a tenant from *taking*. My first draft also made hoarders lose first, which would evict a stage's output while it waits for its first reader: the main job.
  What is left of that: on a pool that is full of another's busy data, a new user's first outputs get only 5 % until some of them have been read.
- **Misses are remembered for one pool's worth of bytes.** The memory of misses had a floor of 1,024 stripes, which is more than a small pool holds. So a scan's second pass counted as hot, and evicted everything. That, and not the lack of shares, was the third row's cause.
- **Probation has 5 %, not 10.** With the 4 % that a full pool keeps free, 10 could not leave 90 % of a hot set that fills the pool. A new hot set of 60 stripes now finds 4 of them in memory at its second reading, where it found 8. All are there at its third, as before.
- **After a quarter of the window a stripe has no claim.** That hands over an idle user's share. Fifteen minutes is what a full fleet holds at the peak ([misses.md](misses.md)); no other value was tried.

## What it costs one user alone

Nothing that shows. In the simulated day (`bin/mayfly-lab simulate --scale 0.2 --max-instances 1000`, one run each), 96.8 % of stages' reads come from memory, against 96.7 % at 45033b0, and 87.7 % of references, against 87.9 %.
