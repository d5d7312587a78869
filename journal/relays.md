Stands

# Agents relay blocks to each other

## The problem

All readers of a block meet at its home, so a crowd queues at that link, and then spills to other gateways, which each fetch it again. 400 machines on one file of 100 MB were modelled at 1,155 ms, where the bucket takes 190.
[Relays were the fastest rival at the peak](the-peak.md#the-rivals), and were left out because one agent could forge bytes for another. With the gateway on the path, it can vouch for them.
[The package](../internal/relay/relay.go) describes the exchange.

## Choices

**The hash.** It must resist whoever knows everything, since every receiver is a source too. That rules out the cells' keyed tags and GMAC. On one core, for frames of 256 KiB in cells of 16 KiB, on a busy host:

| | GB/s |
| --- | --- |
| SHA-256 | 1.2 |
| zeebo/blake3 0.2.4 | 2.2 to 2.9 |
| lukechampine.com/blake3 1.3.0, 1.4.1 and **1.5.2** | 3.9, 0.4 and **4.9** |
| AES-CTR, for comparison | 5.0 |

**When the home hashes.** Hashing every block would cost 0.2 core-seconds a GB, and 1.7 ms on the way of every first read, though most blocks have one or two readers. So it begins with the second reader, who is sent the bytes as well.

**Where it hashes.** A stream of its own would give the hashes before the bytes had left the home, so a receiver could not tell a stalled source from one that waits at a busy link. Heartbeats would let a liar stall for ever.
Hashing what is being written to the second reader makes each hash a deadline: 70 ms later the frame is overdue. If that reader leaves, or blocks a write for 25 ms, a request that waits for hashes reads the rest itself.

**The cipher.** AES-CTR under a key for one agent's one extent. GCM would authenticate a second time. The source draws the key and sends it with its request, so it is ready before anybody can be referred.

**The tree.** An agent is a source from the moment that it is referred. One that asks again is sent only to those that were placed before it, which rules out cycles. For 400 machines of 25 Gbit/s on 100 MB, the last byte comes after
the start (5 ms from a cache, 40 from instances, 80 more for a linked HEAD), the busiest machine's link (36 ms for each copy, in or out), and about 2.5 ms for each hop: a frame of 256 KiB at a twentieth of the link, and a queue.

| tree | the busiest sends | depth | roofline from instances, ms |
| --- | --- | --- | --- |
| a chain | 1 copy | 200 | 576 |
| two children each, in order of arrival, as at first | 2 | 7 | 130 |
| four each | 4 | 4 | 194 |
| four in a third of an agent's blocks, leaves placed as they come | 1.3 | about 15 | 125 |
| **the same, leaves placed last** | 1.3, and the first two agents 1.7 | 7 | 105 to 118 |

A home cannot know the load that other homes put on an agent, so the agent says for which blocks it has room. A hash of agent and block would spare that, but the unluckiest of 400 would again send two copies. Smaller frames would gain 9 ms at most, and cost wake-ups.

**A broken branch.** At first an agent that lost its source asked for the rest as a new run, which met no other. So its whole subtree went to the home, whose link filled, which made everybody else's frames late.
Now it says how many frames it has, gets another source in the same tree, and keeps its children.

**Connections** are dialled for each block, which is 0.36 ms of processor time for 8 MiB, and needs no pool. The host is the one that the home saw, so an agent cannot send others to a third machine.

**On by default.** Behind a firewall that drops connections, a dial costs 40 ms. The home then shuns that source for 30 s, and after three such dials the agent asks for none, for 10 s and doubling up to an hour.
None of these times was tuned. The limits of 25, 40 and 70 ms follow from the 100 ms that another agent may cost.

## Limits

- Only equal runs meet. One stream and the AWS CLI share whole blocks, and readers in ten ranges share with each other.

## Wrong guesses

- That the port could stay open while the agent drains. Under a fake clock a goroutine in `Accept` stops time, and the tests hung. A draining agent is a poor source anyway.

## Measured

**A crowd of 32 machines** on 100 MB in ten ranges, through two gateways with no cache: `mayfly-lab peak --crowd --machines 32 --gateways 2`, slowed 16 times, one run on a busy host. It had the table and the relays together. No read failed.

| | p50/p99, ms | the bare bucket | copies sent by instances | withheld, % |
| --- | --- | --- | --- | --- |
| a fresh file | 129/129 | 189/191 | 1.0 | 31 |
| an old one | 84/85 | 189/191 | 1.0 | 9 |
| a fresh linked one | 1,529/1,747 | 189/191 | 0, and 41 from the bucket | 3 |
| an old linked one | 144/151 | 189/191 | 1.1 | 20 |
| eight tasks on one machine, whose link took in one copy | 53/53 | 361/469 | 1.0 | 27 |

Two links of 25 Gbit/s would need 512 ms for 32 copies, so the first two rows are the relays' gain. The last is the table's alone: `45033b0` took 289/444 there, with eight copies.
The old linked row no longer holds: since [downloads outlast overwrites](bugs/linked-overwrite-breaks-download.md), such a file gets no plan. In the whole run, agents left a source 17 times because it had dropped the block, and 30 times because the hashes ended.

**At a fifth of the peak** ([the results](the-tail-at-the-peak.md#a-fifth-of-the-peak)) the table and the relays were measured only together with the one-trip writes and Pebble, on a noisy host. The gateways' links went from 54 to 45 % full outwards.
Agents went from 1.6 to 2.1 core-seconds a GB in the calmest runs, and gateways from 3.3 to 3.0. Packets dropped on the way to pipelines rose from 63 to 366 a run to 1,024 to 2,423, since more senders now meet at one machine.
Their gains by themselves are still to be measured there: `--agent-flag=--relay-listen=off` leaves the table alone.

**400 machines** ([the results](the-tail-at-the-peak.md#crowds)) did not follow the 32. An old file went from 808 to 357 ms at p99, but a fresh one from 773 to 915, and instances sent 11 copies of it, as without relays. So most of that crowd fell back on the gateways.
The cause was not traced. It was the run's first crowd, so no agent had a connection, and its host was 67 % busy. The first things to look at are the dial's 20 ms and the frame's 45, whose expiry shuns a source, silences an agent for 10 s, or ends a whole tree's hashes.
`--agent-flag=--log-level=debug` says why each relay was left.

**With the balanced tree.** p50/p99 in ms. No read failed, and no packet was dropped. *First* is the agents' first large download, with cold tables. Fresh files now come from the gateways' young generation, so instances sent 0.3 copies at most.

| machines, slowed | cores for each | withheld, % | first | fresh | fresh linked |
| --- | --- | --- | --- | --- | --- |
| 400, 32 times | 2 | 14 to 27 | 1,171/1,345 | 541/688 | 1,340/1,380, with one copy from the bucket |
| 400, 64 times | 4.6 | 19 to 20 | 192/235 | 166/204 | |
| 80, 64 times | 3.2 | 0 and 5 | 88/93 | 130/132 | |

**The lab's cores are the limit, and not the links.** An agent and its client take 2.3 to 3.4 core-seconds for each GB of a crowd, so two cores need 115 to 170 ms for 100 MB, where a real machine of 25 Gbit/s has at least eight. `make crowd` is therefore slowed 64 times now.
Even then, the requests alone took 45 ms to go out. In the first two rows the hub still copied every ARP question to all machines.

The first row shows what overload does. Dials timed out because the machines were busy, and only 1,070 of the first crowd's 8,400 runs were relayed. Probably the warm-up's timeouts had been taken for firewalls.
So an agent that has reached a source in the last 10 s no longer stops asking, and a home that has sent a block 16 times tries even shunned agents. Their gain was not measured.

**On calm hosts,** slowed 64 times, with all of the above. One run each, p50/p99 in ms. The old and linked files were not played on 400 machines, since that takes half an hour.

| machines | first | fresh | old | fresh linked | old linked | eight tasks on one |
| --- | --- | --- | --- | --- | --- | --- |
| 400, with 0.5 % withheld | 412/477 | 134/140 | | | | |
| 60, on five cores | 83/84 | 85/86 | 82/84 | 728/731 | 133/134 | 73/73 |

The first crowd of 400 is still slow. The guess is that the virtual machine must get its 40 GB of cold tables from its own host, which was not traced. Eight tasks took 48 ms before; that build fetched short ends of young blocks from the bucket.

**Relays by themselves,** in `make peak PEAK='--reads 0 --seed 212 --old 0 --duration 12s'`. One run each. The p99s are for one stream, ten ranges and the CLI, and the bucket's are [of a longer run](lost-packets.md).

| | withheld, % | small | medium | large | core-seconds a GB: gateways, agents | drops |
| --- | --- | --- | --- | --- | --- | --- |
| with relays | 3.5 | 137, 103, 118 | 420, 272, 419 | 801, 620, 785 | 2.7, 2.4 | 506 |
| `--relay-listen=off` | 3.4 | 87, 73, 90 | 894, 506, 386 | 1,142, 1,602, 1,532 | 2.8, 2.0 | 333 |
| `--way-in dns` | 0.3 | 625, 262, 345 | 9,747, 1,742, 3,629 | 12,498, 1,799, 3,527 | 4.5, 0 | 0 |
| the bare bucket | | 750, 146, 250 | 5,707, 644, 1,034 | 20,974, 2,171, 3,440 | | |

Relays halve most medium and large p99s, but the small ones were 30 to 50 ms longer with them. Next to try: let a home whose link is idle send a small download's block to more than two readers.

**Without agents, six cells of nine are worse than the bucket.** At 0.04 of the peak on two gateways, all small and medium ones were better, before and after the gateways lost their read-ahead across ranges. That served only bytes which memory lacked, and the bucket sent 1.5 % here.
The likelier cause is that a direct client's bytes now cross two gateways, its own and the home. That was not isolated.

## Small reads, traced

The pair above suggested that relays lengthen small reads. Agents were made to log each block's referral, dial, first byte and last.

`make peak SLOW=16 PEAK='--share 0.083 --machines 17 --old 0 --storm 0 --warmup 0s --duration 6s --reads 0 --seed 303'`, on four cores of a busy host. The plan was changed to half the writes with twice the readers, and five gateways were held to one core.
**Each row is one run**, of 131 small reads and 32 medium ones. The agents' processor time shows how much the host's speed varied.

| five gateways; mean and p99 in ms | small | those in groups of 8 or more | medium | small blocks whose source had dropped them | agents' core-s a GB |
| --- | --- | --- | --- | --- | --- |
| no relays | 31, 66 | 46, 68 | 139, 339 | | 1.2 |
| relays as they were | 28, 54 | 40, 56 | 114, 209 | 34 | 1.7 |
| exact sources | 30, 68 | 41, 56 | 119, 217 | 0 | 1.8 |
| **exact sources, and a paced link** | 25, 48 | 34, 48 | 104, 223 | 0 | 1.3 |
| the same, and homes send small blocks themselves | 29, 58 | 43, 59 | 108, 213 | 0 | 1.5 |

**The loss did not show here.** With cores to spare, relays shorten small reads too. [At a fifth of the peak](the-tail-at-the-peak.md) all agents share 22 cores, which fill in a burst, and a relayed byte takes more of them.
The earlier pair was not repeated. The traces did show three faults:

- **Referrals came too late.** A leaf was referred at the first hash. By then a short block had left its source and its home, so it came from instances again, and took 73 ms in place of 50.
  *Exact sources* means that a group of under eight is referred within 4 ms, that the home knows which branches it is still feeding, and that a finished extent can be lent for 20 ms more. That is no cache: no local download finds it.
- **A source's link was shared by connection.** A small block took 61 ms from its first byte to its last, and the source's own acknowledgements wait in the same queue. So what an agent sends was paced, [until that too showed no gain](the-tail-at-the-peak.md#bursts-again-and-again).
  Its row above was also the host's quickest run. On two gateways, whose links were the limit, pacing changed nothing in two pairs of runs. So its gain is not shown.
- **Homes sent every block twice.** Now a large download's first reader is hashed if a second comes before the bytes leave, and passes on one copy. A block with one reader still costs no hash. Small downloads keep two copies, which spares pairs a hop.

| two gateways, two runs each | medium: mean | p99 | small: mean | p99 |
| --- | --- | --- | --- | --- |
| two copies | 145, 143 | 304, 299 | 30, 31 | 63, 64 |
| **one** | 125, 120 | 224, 209 | 32, 30 | 61, 65 |

**A home that sends small blocks itself lost.** It had 20 ms of its link for that, and a quarter in the long run. A hop costs 2 to 3 ms, and each further copy from the home costs all its readers 2.7. The commit "Try a home that sends small downloads' blocks itself while its link has room" has it.

## 400 machines again

One run, slowed 64 times on 32 cores, with all of the above. To fit ten minutes, nothing was restarted: old files had waited for over 1.7 s with no cache, and the counters show that instances sent them. No read failed.

| | p50/p99, ms | withheld, % | copies from instances | dials or frames that were late |
| --- | --- | --- | --- | --- |
| first | 130/207 | 0.1 | 0 | 97 |
| fresh | 125/129 | 3 | 0 | 9 |
| old | 175/181 | 18 | 2.0 | 100 |
| old, with no pacing | 145/148 | 10 | 1.2 | 8 |
| old, with two copies from the home | 143/147 | 9 | 1.2 | 56 |
| old, with three children in half of the blocks | 151/153 | 12 | 1.1 | 3 |
| old, with leaves that wait for 8 ms at most | 218/230 | 24 | 2.5 | 755 |
| old and linked | 174/326 | 3 | 1.3 | 81 |

The old rows follow what was withheld, so they rank no variant. [A fresh linked file](linked-plans.md#the-floor) was not played.

**The slow first crowd was mostly the lab.** A new virtual machine gets each page from its own host when it is first touched, and 104 GiB took 32 s. This run did that beforehand, and the first crowd's median went from 412 to 130.

**The long p99s are broken branches.** Single dials took up to 45 ms, for a reason that was not found. In the linked row 81 were late, and 84 more blocks than needed came from homes. An agent that asked again stayed marked as failed and as finished, so its branch found no source.
Now it starts afresh, next to its new parent, and nobody is sent below a source that has failed. In a scripted crowd the home sends the rest 3 times at most, and not 78. **That was not played on 400 machines.**
An old linked file will still miss 150, since its HEAD adds about 45 ms to the 125 of a fresh one.

With that change, 24 machines and four gateways, slowed 32 times on four cores, had these p99s in one run: first 98, fresh 64, old 83, old and linked 145, fresh and linked 1,201.

**The 421 stays.** Relays do not reach [the readers that it is for](agents-table.md#across-ranges): htslib, reads under 1 MiB, and machines that take no connections.
