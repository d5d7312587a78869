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
Hashing what has just been written to the second reader makes each hash a deadline: 45 ms later the frame is overdue. If that reader itself blocks a write for 40 ms, the hashes end, and the next reader takes its place.

**The cipher.** AES-CTR under a key for one agent's one extent. GCM would authenticate a second time. The source draws the key and sends it with its request, so it is ready before anybody can be referred.

**The tree.** Each source gets two children, in order of arrival, and is a source from the moment that it is referred. 400 readers are seven deep. An agent that asks again is sent only to those that came before it, which rules out cycles.
A home does not know the load that other homes put on an agent. The model counts that as worth a fifth of the medium p99, and it is left to try.

**Connections** are dialled for each block, which is 0.36 ms of processor time for 8 MiB, and needs no pool. The host is the one that the home saw, so an agent cannot send others to a third machine.

**On by default.** Behind a firewall that drops connections, a dial costs 20 ms. The home then shuns that source for 30 s, and after three such dials the agent asks for none, for 10 s and doubling up to an hour.
None of these times was tuned. The limits of 20, 40 and 45 ms follow from the 100 ms that another agent may cost.

## Limits

- Only equal runs meet. One stream and the AWS CLI share whole blocks, and readers in ten ranges share with each other.
- A linked object that can change, or is under 2 s old, gets no plan, and so no relay.
- Relays know nothing of zones.

## Wrong guesses

- That the port could stay open while the agent drains. Under a fake clock a goroutine in `Accept` stops time, and the tests hung. A draining agent is a poor source anyway.
