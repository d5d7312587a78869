# The way in: an agent on each pipeline's machine

## The problem

The first round's deployment put a load balancer in front of the gateways. At $0.006 a GB and 31 GB/s that is $670 an hour, four times all
the rest. Without it, three things are left to the client, and unmodified clients do none of them well:

- **One flow between EC2 machines carries 5 Gbit/s.** With the lab's cap (`--flow-gbit 5`), one stream of 1 GB from a gateway took 1,755 ms.
- **Ranges that go to different gateways** each wake the same instances. In the simulated day that [doubled the invocations](fewer-invocations.md).
- **A gateway that dies breaks its downloads**, and one that is paused holds its clients until their own timeouts.

[docs/agent.md](../docs/agent.md) says what was built. This entry says why, and what it measured.

## Decisions

Only the chosen option of each was built. The others were rejected by reasoning, which is given.

### Who checks the signature

| option | verdict |
| --- | --- |
| The agent checks the client's signature, and signs again with its own key | It would have to hash every signed chunk, and hold a second copy of the rules for presigned URLs. A mistake there lends the key to every local process. |
| **The agent forwards the request untouched, `Host` included** | Chosen. The gateway never looks at whether the `Host` is its own, so every kind of signature works, and the agent cannot lend what it does not add. All real clients' tests passed through it at the first try. |

Signing for local callers then needs no work on bodies either. A body in signed chunks is declared unsigned, and the gateway skips the signatures.

### How one stream gets several flows

| option | verdict |
| --- | --- |
| The agent asks several gateways for ranges, and puts them in order | This is what we expected to build. But 2 GB/s times the 80 ms that a range takes to arrive is 160 MB of buffers for one stream, in a process that has 256 for all. The agent would also have to know where stripes end, or wake their holders twice, and the later ranges could not start until the first answer had named the version. |
| Several requests to one gateway, each skipping the others' frames | It needs no state in the gateway, but shares fetches only while the streams stay close, and counts as four readers in every budget. |
| **One stream in the gateway, dealt over four connections in fixed frames** | Chosen. Read-ahead stays where it was, and the invocations are exactly those of a direct read. The agent needs only the sockets' own buffers, so it can splice. One gateway's link is as fast as the client's, so more gateways would add nothing. |

Four flows of 5 Gbit/s nearly fill a link of 25. At first bodies under 16 MiB were not split: their one stripe leaves the instances at 750 MB/s, and we guessed
that one flow would keep up. Under the cap, 10 MB then took 38 ms at the median against 27 without it, so whole objects are now split from 4 MiB. The number of flows and
the frame of 256 KiB were not tuned.

### How a read stays with one version

| option | verdict |
| --- | --- |
| Ask again with `If-Match` | The read fails once the key is overwritten or deleted. And an ETag does not name a version: a user can make two bodies with one MD5. |
| Name the content id in the request | The gateway would have to find the blobs of a version that the catalog has dropped, and check a right to an object that no longer exists. |
| **A sealed ticket that holds the blobs** | Chosen. Resuming costs no catalog read, and the ticket can give nothing but the bytes of a read that was authorised. |

A ticket does not keep its bytes from the collector, whose census forgets a dead gateway after 2 s. So a long download holds a lease on two gateways. With
renewals switched off, the test of this read 25 of its 80 MB and broke. Making the census wait for every dead gateway would not have been enough, since an agent
whose client has stalled does not notice the death at all.

### How a silent gateway is noticed

A timeout on each request cannot tell a paused gateway from a busy cluster, and a short one would double the work of a cluster that is already slow. The
list of gateways drops a silent one only after its lease of 2 s, which leaves too little of the 3 s. So the agent probes each gateway twice a second, and a
request looks at that verdict. A gateway that is cut off still answers its clients, so its status says whether it has heard from the catalog in the last 0.7 s.

The price is agents times gateways: 400 agents send each gateway 800 small requests a second. None reaches the catalog. Health is counted in ticks and not in
time, so an agent that was itself paused does not wake to find every gateway dead.

### Where a crowd goes

Rendezvous hashing makes readers meet, and would send all 400 readers of one reference file to one link. An agent cannot see that coming, because each has only
one of those readers, and a report of load would be stale before a burst is over. So the gateway decides: each object has a leaky bucket there, and a reader beyond it
is sent away at the cost of one round trip. A count of open reads was rejected, because slow clients would hold it up for hours.

### Writes

A write is never sent twice. We could repeat one whose body the gateway has not asked for yet, but only for operations that need their body, and every SDK retries a 503 anyway.

Uploads are copied, not spliced: `net/http` owns the socket while it reads a body, and a real deployment encrypts the next hop in any case.

### Memory

Our first division gave a quarter of the memory to buffers and a quarter to split downloads, and guessed 64 KiB for a connection. With 800 readers at 50 kB/s and 200 stalled
uploads, over HTTPS, the agent reached **293 MB**. Two things were wrong. Every download renewed its ticket at the same moment, on two new connections each. And a slow
download over TLS takes 160 KB, of which 48 are `crypto/tls`'s and 32 are a buffer that `net/http` holds and never uses. Now 16 renewals run at once, a slow client gives back
its large buffers, and the number of connections follows from the rest. The same crowd takes 214 MB, and 1,230 slow readers, about the most that are admitted, 247 MB. Over
plain HTTP the first crowd took 111 MB. Beside it, a healthy read of 40 MB over HTTPS took about 65 ms, against 55 alone, and up to 0.7 s while the crowd arrived.
Each figure is one short run on a shared machine.

## Measurements

## Faults

## Which to use
