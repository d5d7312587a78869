Stands

# Slow nodes and zones in the lab

**The problem.** The lab could kill, pause and cut a node, but not slow one, and it had one zone. So it could not show
what a slow node costs, what crosses zones, or what the loss of a zone does. All figures here are from four cores of a
shared 32-core machine, at a load average of 30 to 50.

## Slow

A slow node is stopped for the rest of each half second, by the same nested pauses as the fault `pause`. So the two combine
without a rule of their own. Slowness stands for a bad machine, and holds for a restarted process too.

The scheduler's delay is in shared memory, so it can be set while the scheduler is paused or dead. The first draft put it
at the end of the ledger. But each program cuts that file to the size it knows, so the instances of an older `--product`
would have cut it off. It has a page of its own, `ledger.Switches`.

## Zones

A border must delay, count and cut, and the store must not help. Bytes within a zone should cost nothing, since at the
peak they are to be 99 % of all. Only the last option was built.

| option | why not |
| --- | --- |
| `netem`, or `TCP_TX_DELAY` with `fq` | this kernel has neither queue |
| netfilter's queue | it needs root, changes the machine's own firewall, and cannot tell agents from clients by their address |
| a relay before each listener, as with `--cut-by=relays` | a gateway advertises one address to all, so bytes within a zone would be relayed too |
| sampling each socket's `TCP_INFO` | it misses short connections, and delays nothing |
| **seccomp reports each `connect`, and the lab points those that cross at a relay** | |

Instances do not use the relay. Thousands of them, each with a socket to every gateway, would exceed the 20,000
descriptors of `mayfly up`. Their network card delays, counts and cuts instead.

`go test ./lab/cluster/border -run NONE -bench .`, with an echo server:

| | within a zone | across |
| --- | --- | --- |
| one exchange | 0.009 ms | 1.27 ms |
| one stream, three runs | 2,300 to 2,900 MB/s | 2,130 to 2,340 MB/s |
| processor time for 4.2 GB each way, two runs | 2.2 and 2.3 s | 3.9 s twice |

So the relay takes about 0.2 core-seconds for each GB that crosses. With one zone there is no filter and no relay.
It also works without root, and with the nodes in the network namespaces of `mayfly peak`.

**Where it differs from a wire.**

- Only bytes for which the relay had to wait are delayed. Those that arrive during that delay get less of it, and a stream
  keeps its bandwidth. The card adds the whole round trip to what an instance receives.
- The relay's kernel completes handshakes and acknowledges bytes, also during a cut. A client that gives up before it was
  ever connected to its server is forgotten, so that its request does not arrive after the cut.
- A refused connection is passed on as refused, if the relay learns that within 20 ms. Otherwise it is a reset.
- Headers and retransmissions are not counted. Nor are invocations, which go to a service of the whole region.

**The zone of a function** comes from its name, since that is all that a caller sends. Today's `mayfly-SHARD-INDEX` goes by
its index, which spreads each shard over all zones. Functions for one zone need only have `zone-K` in their prefix.

## What the store does today

One run of each command, on the store of format 7's first day, which knows neither slow nodes nor zones:

    mayfly check --only '.-slow$' --seed=7 --clients=24 --rate=200 --small --up=--agents=3 --up=--gateways=3
    mayfly check --only '^zone-'  --seed=7 --clients=24 --rate=200 --small --up=--agents=3 --up=--gateways=3 --up=--zones=3

**No write was lost, and no answer was wrong.** Under the slow faults none of 16,789 requests failed, and the longest
stall was 4.04 s. The p99 of the stalls through agents, in ms, in the calm and from 10 s into the fault:

| episode | reads | writes | verdict |
| --- | --- | --- | --- |
| `scheduler-slow` | 72, 830 | 390, 1,049 | missed; [since mended](slow-invocations.md) |
| `leader-slow` | 77, 492 | 443, 3,085 | missed |
| `gateway-slow` | 82, 971 | 435, 2,943 | missed |
| `follower-slow`, and `agent-slow` for the other agents | | | within the bound |

A client cannot see whom it waited for. So "nobody waits" is judged as a p99 within twice the calm one, or within 100 ms
of it. That `status` names the slow node is not judged yet.

`zone-kill` and `zone-cut` take the leader's zone for 10 s, and passed. In the other zones no read failed, the longest
stall was 2.35 s, and all served 1.3 s after the undoing. Five writes through agents got 503, because the lost gateway
had them. The judge still excuses that, as under one gateway's fault, until agents repeat writes.
A second run, with `--seed=8 --rate=150 --retries` and six gateways, passed too, with 2.55 s and 2.0 s.
