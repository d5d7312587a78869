Stands

# Hosts: the same instances on lent machines

A platform team that tried Mayfly could not run it. Its hot tier needed Lambda, and the only other was the lab's scheduler, which is not secure.
Their workers and pods had memory to spare.

## What was chosen

`mayfly host` runs the unchanged function, one process for each instance. A gateway reaches it through `link.Invoker`, as it does Lambda. Chunks, generations, probes and recovery are the same code.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Who dials? | The host dials every gateway, and HTTP/2 runs backwards over that | Gateways dialling hosts needs an open port on each worker, and a registry of their addresses |
| How do gateways agree where an instance is? | Its boot id holds its host's id. Every call and every handoff already carries the boot id | A table in etcd would be rewritten at each death, and is lost at each rebuild. Hashing slots to hosts moves data whenever a host joins, and ignores their sizes |
| Processes or goroutines? | Processes. The kernel takes the memory back whole, and can kill one instance when the machine needs room | One process would have to unmap an arena that a socket is still writing from |
| The credential | One secret for all hosts, from which both ends derive certificates, on a port of its own. It reuses the cluster's code, and adds no handshake of our own | A key for each host could be revoked alone, but a DaemonSet gives all pods one Secret anyway. The price is that hosts are not protected from each other |
| Waking | An instance never sleeps. A hold is confirmed over its socket, and only a probe or a lost socket invokes | Invoking on every read would put the host's own process into each read |
| Distinct hosts | The owner adopts where the shard has fewest instances, and the pool deals one chunk to each host before a second | One instance for each host and shard would leave a small cluster without a stripe |
| A host that joins | The owner ends one instance of a host that has over twice as many, and the pool replaces it like any loss | Waiting for deaths leaves a cluster that grew from three hosts on those three. Levelling exactly doubles the refills after each restart |

On Lambda a boot id is odd and names no host, so the pool decides exactly as before.

## The peak

The goal for small reads of old files was a p99 of 40 ms, since nothing has to wake. [The first runs](runs/results-of-earlier-builds.md#on-hosts) had 125 to 129, and fresh files, which no instance serves, were slower still.
So waking was not what made the tail. The slowest reads waited in `send` and `relay`, nearly all while the lab's own cores were full.
The waits in `send` turned out to be reads that were spilled from links that were a quarter full. Mending that rule (`35f192af`) took one seed on Lambda from 127, 66, 121 to 72, 66, 76. The runs on hosts were not repeated.

`mayfly check --up=--hosts=14` passed at its first run, with seed 737706764: 139,218 operations and 296 faults, with a host killed every 43 s.
It passed again at `81198087`, with seed 199543358. A shorter run with `--idle`, relays and a slow scheduler passed too (seed 444733807).

One run failed: three zones, TLS, three agents and 15 hosts, all on two cores of a machine whose load average was 126 (seed 586038534). After the zone's cut, four requests stalled for up to 3.3 s, where 3 are allowed.
No answer was wrong. Requests stalled for 2.3 s there with no fault at all, and agents kept finding live gateways silent.

## What makes the tail

This is put together from earlier runs. No run on hosts was traced step by step. Times are in ms.

| | measured | where |
| --- | --- | --- |
| small reads on hosts: medians; p99s | 18 to 24; 94, 45, 65 | a fifth of the peak at `0d6cd870`, with about 160 reads in a cell, so a p99 is nearly its slowest read |
| the same seed on functions | p99s of 105, 57, 85 | the same build |
| waking | 1 on hosts, and a p99 of 38 on functions | [another seed](where-the-time-goes.md#what-stands-in-the-way) |
| the slowest reads of that seed: 13 machines on one file of 56 MB | 90 to 140 for relays, on hosts and on functions alike | [traced](reads-in-real-time.md#what-stands-in-the-way-of-the-other-goals) |
| 13 machines on 38 MB, with relays or without | 46 to 57, of which the gateways' links need 40 | [two trials](the-last-of-the-read-tail.md#a-home-that-sends-small-blocks-itself) |
| small reads from gateways' own memory, with no instance at all | p99s of 80, 58, 66; 54 with nearly free cores | [the same entry](the-last-of-the-read-tail.md#the-goals) |
| what the readers' links allow | 20 | |

Hosts take 11 to 20 ms off the p99, since nothing wakes. What is left is the same without any instance: crowds on one small file, and the lab's shared cores. So no change to hosts can reach 40. The readers' links would allow it, and the goal is missed.
