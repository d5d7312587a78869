Stands

# The way in: an agent on each pipeline's machine

## The problem

The first round's deployment put a load balancer in front of the gateways. At $0.006 a GB and 31 GB/s that is $670 an hour, four times all
the rest. Without it, three things are left to the client, and unmodified clients do none of them well:

- **One flow between EC2 machines carries 5 Gbit/s.** With the lab's cap (`--flow-gbit 5`), one stream of 1 GB from a gateway took 1,755 ms.
- **Ranges that go to different gateways** each wake the same instances. In the simulated day that [doubled the invocations](fewer-invocations.md).
- **A gateway that dies breaks its downloads**, and one that is paused holds its clients until their own timeouts.

[docs/guide/agent.md](../docs/guide/agent.md) says what was built. This entry says why, and what it measured.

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

Waits are in ms. The runs are short: each has about 100 reads of 100 MB and 3 or 4 of 2 GB, so a p99 is little more than a maximum. Without an agent, the benchmark keeps each
client's requests on one gateway and never sends one to a gateway that is known to be dead. That is DNS at its best.

### One stream

Three runs of each in turn, on an idle machine of 32 cores, at `d94b3ec`. No request failed.

    mayfly bench peak --against none --warmup 2s --hot 5GB --streams 1 --duration 19s --seed N --up='FLAGS'

| FLAGS | 10 MB, p50 | 100 MB, p50 | 100 MB, p99 | 2 GB, slowest | agent's CPU-s per GB |
| --- | --- | --- | --- | --- | --- |
| none | 28, 28, 28 | 65, 64, 66 | 101, 82, 90 | 1,254, 1,065, 1,402 | |
| `--flow-gbit 5` (one run of 8 s, on a shared machine) | 37 | 191 | 202 | 3,467 | |
| `--flow-gbit 5 --agents 4` (25 s) | 30, 31, 30 | 73, 75, 77 | 100, 109, 127 | 1,119, 1,472, 1,111 | 0.46, 0.51, 0.50 |
| `--tls --https --agents 4` | 31, 34, 33 | 88, 95, 96 | 153, 153, 166 | 1,476, 1,524, 1,664 | 1.4, 1.6, 1.7 |

**Under the cap, the goals are met.** The bare bucket's p99s are 1,193 and 22,304 ([measured earlier](runs/first-round-results.md); its 90 MB/s are far below the cap). The worst runs beat those
by 9.4 and 15.2 times, where 8 and 12 were asked.

**With TLS, the goal of 1.25 times the plain figures is missed** at 100 MB: 1.35 to 1.5 times at the median, and 1.5 to 1.9 at p99. One short run of each on another machine, which was shared, gave medians of 59 plain, 93 with TLS
and no agent, and 63 with TLS through agents, but p99s of 81, 132 and 132. We did not find out why the two machines differ. The agent's profile is flat: decryption is 23 %, and three copies are 26 %. Lifting the limit on a client
socket's unsent bytes changed nothing. Splicing a long download takes about 0.2 CPU-seconds per GB; uploads and small requests make up the rest of the plain figure.

### After a kill

    mayfly bench gateway-killed --against none --warmup 2s --hot 5GB --duration 10s --seed N --up='--agents 4 --gateway-flag=--slow-read=110ms'

No request failed. The slowest read of 10 MB took 118, 93 and **181**, where the slowest calm one in one stream took 56, 58 and 45. **So the goal of three times the calm p99 was missed in one run of three**, and also in an earlier
run on a shared machine (192 against 41). The trace puts that time in the surviving gateway, not in the agent: it waited 25 to 45 ms for the dead owner of a shard, and then 86 to 130 for the bucket. A read of the bucket is itself
twice the calm p99, so the goal needs a second gateway that knows where a shard's stripes are. That is not built.

### Pipelines

One short run of each on a shared machine, at `b5f235a`. The table has p50/p99. No request failed.

    mayfly bench --against none --seed 1 --duration 9s --rows scatter.x1,scatter.x10,shared.x10,cli --up='--agents N'

| row | 10 to 64 MB: no agent | 8 agents | 64 to 512 MB: no agent | 8 agents | GB-seconds per GB: no agent | 8 agents |
| --- | --- | --- | --- | --- | --- | --- |
| `scatter.x1` | 64/155 | 53/112 | 143/517 | 107/276 | 21.7 | 18.3 |
| `scatter.x10` | 91/349 | 82/139 | 126/313 | 125/314 | 29.1 | 23.8 |
| `shared.x10` | 45/87 | **61/188** | 88/267 | **150**/293 | 7.4 | 8.0 |
| `cli` | 39/69 | 39/64 | 92/254 | 110/277 | 24.9 | 24.1 |

The agents took 0.40 to 0.47 CPU-seconds per GB, which is as much as the benchmark's clients. Writes were no slower through them.

Then three runs of each in turn, with seeds 1 to 3, on a machine of its own whose host was short of processors. The first run without agents was also that machine's first, and paid for its page faults. The allowance for a crowd
was at first a flat 256 MiB, as in all the other runs of this entry (`e8c0751`). It is now the object's size and 64 MiB more, which gave a better p99 for the smaller files in all three runs. No request failed.

| row | no agent | 8 agents | 8 agents, flat 256 MiB |
| --- | --- | --- | --- |
| `scatter.x1`, 10 to 64 MB | 76/747, 54/96, 62/125 | 63/151, 64/116, 62/103 | |
| `scatter.x1`, 64 to 512 MB | 223/1,067, 147/215, 98/445 | 134/377, 152/279, 102/470 | |
| `shared.x10`, 10 to 64 MB | 58/196, 57/286, 61/106 | 64/110, 75/280, 75/124 | 69/153, 78/335, 65/186 |
| `shared.x10`, 64 to 512 MB | 127/247, 92/332, 208/343 | 124/370, 86/322, 285/385 | 125/296, 82/425, 300/391 |

**So on one machine, with no cap and no fault, agents show no gain that exceeds the noise**, and a shared file's median is 10 to 30 % worse. They took 0.7 CPU-seconds per GB in these runs, and the clients 0.5 to 0.6.

### On several machines

Ten virtual machines at `b5f235a`: three gateways of 6 cores, two for 80 instances, one each for the catalog and the object server, and three clients of 4 cores, each with an agent and its own benchmark. Their links are tunnels that carry a
few hundred MB/s and use the machines' own cores, and the machines differ in speed, so only the comparison means anything. The table has p50/p99 of the reads of 10 to 64 MB, 28 to 79 in each run. No request failed.

    mayfly bench --endpoint URLS --against none --rows scatter.x1,shared.x10,cli --duration 14s --read-rate 45MB --deaths 0 --seed N

| row | straight to the gateways | through agents |
| --- | --- | --- |
| `scatter.x1` | 768/1,745, 673/1,028, 878/1,436 | 584/1,375, 541/1,285, 618/1,291 |
| `shared.x10` | 1,041/2,143, 1,651/5,384, 1,198/5,229 | **1,450**/2,178, **2,239/11,442**, **1,510**/3,351 |
| `cli` | 234/723, 255/960, 268/931 | **402**/778, 174/**6,317**, 273/792 |

An agent took 1.2 CPU-seconds per GB there, and 0.4 % of a core when idle. One stream gains a quarter from its four flows. A shared file loses a third, probably because its readers meet on one slow link. We did not trace the
two reads of over 6 s.

## Faults

Every episode of the checker's tour was played with three agents, in three runs of `mayfly check --seed 1 --clients 20 --rate 80 --time-scale 60 --only … --up=--agents=3 --up=--gateways=2`. A fourth had `--settings --chores`,
a gateway cache, and the faults of agents and gateways. All four passed. While one gateway or member was faulty, none of 7,825 reads through agents failed or stalled for 3 s, and 14 of 2,883 writes got 503. No agent passed 43 MB.

`mayfly check --slow-clients 1000 --only slow-mixed --seed 1 --clients 12 --rate 40 --up=--agents=2 --up=--gateways=2` sends the crowd to an agent. **Its first run failed**: five writes stalled for up to 3.8 s while the crowd arrived. The machine
was shared, at a load average of 80 on 32 cores, both gateways lost touch with the catalog, and clients without an agent stalled alike. To tell the agent's part from the machine's, the same run was made once with agents and once without, while other heavy work was held back.
The longest stalls were 0.9 s in both. That does not cancel the failure: the 3 s are not kept on a machine that is so short of processors.

On the ten machines, three checkers ran through agents with `--endpoints`. The gateway from which the agents had started was cut off from everything, its clients too, for 12 s. Then a second was paused for 8 s, and the third lost power. No answer was wrong.
None of 12,974 reads failed, and the longest stall of one was 0.81 s. Fourteen writes got 503, each within 2.4 s.

## Which to use

The agent wins under the flow cap and when gateways fail, and otherwise draws or loses a little. It stays.

- **Use agents** where a read must outlive its gateway, which matters most for clients that do not retry a broken body, such as `samtools`. Use them too for tools that read large objects in one stream, which
  are 2.5 to 3 times faster under the flow cap, and for tools that cannot be given a key of their own. The price is half a core or a little more for each GB/s, or one and a half with TLS.
- **Use DNS alone** for clients that read in parallel ranges and retry, such as the AWS CLI. An agent makes them no faster. It is also the better way for an array job that starts on one shared file, and for machines that have no processor to spare.

We expected the meeting of readers to be the agent's main gain. But gateways have since learnt to take pieces from each other, so for a shared file it saves nothing, and the crowd on one gateway waits longer.

## A late finding: whose date an answer carries

`mayfly check --clocks --up=--agents=3` failed with some 790 refusals for a skewed clock, all through agents. The agent passed on each gateway's `Date`, and the AWS SDK sets its
signing clock by that header. After an answer from a gateway that was ten minutes fast, the next request was twenty minutes off for one that was ten minutes slow. The
agent now dates its answers itself, except for a 403.

## The whole exchange, at 72d26606

**Forwarding.** A request reaches the gateway with its client's own signature, and even with its `Host`. The gateway judges it as if it had come
directly, so presigned URLs, signed chunks and trailers all work, and the agent never hashes a body. It uses its own key only for the calls under
`/_mayfly/v1/`, which any user may make.

A request's head may have 16 KiB and 256 lines. Beyond those the agent answers 431 or 400 itself.

**Finding gateways.** Twice a second the agent asks three gateways of its zone for their status, and any that a request is waiting for. The answer comes from the gateway's memory, so agents put no load
on the catalog. It lists the other gateways, and says whether this one is draining, and whether it is [ready](../docs/guide/operate.md) and has heard from the catalog in the last 0.7 s.
Only these answers decide a gateway's health, so no client's request can turn the agent against one.

**Knowing a gateway.** When a gateway dies, any process may take its address. So the first request on every new connection asks for the status, with a random
challenge, and nothing of a client's is sent until the answer proves three things: that its sender knows the agent's secret key, that it belongs to the agent's store,
and that it announces the very address that was dialled. This holds over plain HTTP too, though only HTTPS stops an attacker who can alter traffic on its way.
An agent serves the first store that it finds for as long as it runs, so restart it to move it to another. Upgrade the gateways before the agents, because an
agent refuses a gateway that gives no proof.

**Choosing one.** An object is cut into *blocks*. A block is one stripe, which for an upload by the AWS CLI is one part of 8 MiB. Each block has a *home* in each zone,
and the gateways tell the agent which that is. So every download loads the zone's links alike, and a block's readers meet on one gateway and share its fetch. A part's home is where it arrived.
The agent uses [another zone's gateways](../docs/guide/deploy.md#zones) only while none of its own is ready.
Of readers that it cannot refer to another agent, a home takes a burst of 16 for a block, and 256 MiB a second after that. It answers further ones with 421, and the agent sends those to a gateway chosen at random.

**Writes.** Before each commit the gateway asks whether the agent is still waiting, with the interim answer 102, and the agent replies with one byte
on the same connection. The log then [refuses the write if a later one has overtaken it](../internal/metadata/catalog/fence.go). If the agent does not reply within 10 s, the write gets 503.

**Tickets.** With any body of over 16 KiB, the gateway sends a *ticket*: the ids of exactly those bytes, encrypted with a key derived from the cluster
secret. It is good for the agent's access key alone, or for its renewals if it is an expiring one, and only while the key that signed the GET is in the users file. It ends 15 minutes after the GET, and
10 s later for each MB of the body, up to 6 hours. While a download goes on, each renewal of its lease also prolongs the ticket to 15 minutes from then, for up to 7 days. Any gateway serves the rest of the body for it, without asking
the catalog, unless the reader is a guest whose ACL must be looked at. So a ticket lets its holder finish a read that was authorised when it began, just as an open connection does. Smaller bodies and
listings are taken whole before the client is answered, and are simply asked for again.

**Leases.** Issuing, using or renewing a ticket makes that gateway report the bytes as in use for the next 30 s, which keeps the collector from them. A download
that lasts over half a second renews that lease on two gateways, every 8 s. Those 30 s pass only while the gateway hears the agent's polls, so a pause of either ends no lease before its ticket.
A gateway that has restarted holds up collection until agents have had time to renew. Each gateway also writes its leases to the bucket within about a second,
and the collector takes over those of a gateway that has ended. So they outlast a restart of all gateways while the agent is paused.

**Downloads.** A GET goes to the home of its first block. If it asks for 1 MiB or more, the gateway only resolves the key, and answers with a ticket, an id of the version's bytes,
and a *plan*, which lists the blocks. The agent looks each block up by that id in [its table](../internal/agent/blocks/table.go), and asks the block's home for those that it lacks.
It keeps 96 MiB ahead of a client, or 192 of a quick one, and the ranges of one object share that window. A block stays in the table for 1.8 s at most, and
with `--gateway-cache 0` only while a download needs it. A home sends a block to its first two readers itself, and [refers the others](../internal/relay/relay.go) to agents that have it.

If a client reads in consecutive ranges, as the AWS CLI does, and signs with the agent's key, the agent fetches up to 128 MiB beyond them. The access log shows that as a GET of its own.

Two kinds of client get their whole body from one gateway instead. One is a client that will probably hang up early: `htslib`, or any that asks for an open range.
The other is one that keeps a block waiting for 1.4 s, which in one stream means under about 70 MB/s. Its read-ahead is dropped, and it stays with one gateway from then on.
Also, while the agent has more than 256 requests of any kind under way, it drops its read-ahead, and those downloads and each new one come from one gateway.

Spreading has a price. A gateway that is paused, or loses power, stalls every large download for the second that the agent needs to notice, and not only its own share of them.
