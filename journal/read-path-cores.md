Stands

# What a read byte costs, and sealing it once

**A chunk is sealed once for the link to instances, and no stored format changes.** Under TLS that took a quarter off the instances' time for a read, and next to nothing off a gateway's.
The goals were half for instances, and 0.5 and 1.0 core-seconds a GB for a gateway's reads from its memory and from instances. **All three are missed.**
The larger gain came from elsewhere: [spills had become the slowest small reads](#spills-were-the-slowest-small-reads).

## The method

A client read objects of 64 MiB through one agent and one gateway, with 56 instances, and compared every byte. Figures are core-seconds a GB.

- *The quiet machine* is an AMD EPYC (Zen 3). The cluster had 16 cores, and 1.5 GB/s were offered for 2 s.
- *The busy one* is a Sapphire Rapids with a load average of 50 to 130. The cluster had 4 cores, and ran flat out. All profiles are from it.

| on the quiet machine | from memory: gateway | agent | from instances: gateway | agent | instances |
| --- | --- | --- | --- | --- | --- |
| b4d63ebe, TLS | 0.87, 0.96, 0.97 | 0.99, 1.09, 1.06 | 2.92, 2.96, 3.08 | 1.16, 1.11, 1.14 | 1.87, 1.91, 1.96 |
| **sealed for instances** (35f192af) | 0.96, 1.00, 1.04 | 1.07, 1.06, 1.14 | 2.82, 2.85, 2.92 | 1.13, 1.14, 1.15 | 1.47, 1.47, 1.49 |
| sealed up to the agent, a trial | 0.55 | 0.94 | 1.81 | 0.93 | 1.46 |
| no encryption | 0.56 | 0.74 | 2.22 | 0.71 | 1.47 |

The first two rows ran in turn, and the second has the other changes of those days too. Its reads from memory were dearer in each of the three pairs, by 4 to 10 %. Sealing does not touch them, and the cause was not looked for.

**Instances now cost what they do with no encryption.** What is left is the kernel's copy, and waking. So no further change of cipher can halve them.

## The options

### Sealed for instances: chosen

The gateway encrypts a chunk in counter mode, under a random key, as it places it. The key travels inside TLS, and the instance keeps it beside the bytes. Bodies travel on the same socket, between TLS's records.

- **Secrecy** is the cipher's. The instance may know the key, since it used to see the bytes. So it can still fill a chunk from the bucket, and seals that itself.
- **Integrity** was already checked from end to end, by the cells' tags. A tag of 32 bits is weaker than TLS, so chunks from before format 4 stay inside.
- **The peers' proof** is the same handshake and the same hello.

AES-GCM in its place would save the gateway a pass, about an eighth of this path by the profile, if it replaced the tags. Instances could then not know the key, and could not fill. That was not built.
On the busy machine the gateway fell from 2.14 to 1.53 and 1.69, but 20 to 37 % of those runs' bytes were spilled, so they prove nothing. I had expected 0.4 from its profile, and the quiet machine gave 0.1.

### Sealed up to the agent: wins on reads, and is not taken

[The trial](trials/seal-to-the-agent.patch) encrypts each cell with AES-GCM as it is dealt, in the room of today's tag. The bucket, instances and the gateway carry that, and only the agent opens it.
It reads only whole stripes, has no relays, derives its key from the stripe's name, and leaves the requests to the gateway in the clear. Run it with `mayfly up --tls`, and without `--https`.

It takes 45 % off a gateway's read from memory, and 36 % off one from instances. It still misses both goals, narrowly and widely, since even no encryption does. It was left out for these reasons:

- **The peak gains little.** Relays carry about half of its reads, and writes are most of a gateway's time. By arithmetic it saves 14 GB/s × 0.45 + 12 × 0.6 = 13 cores, of the 192 that 24 gateways have. They are bought for their links.
- **Nobody checks the bytes before the agent.** A lying instance would reach every reader and the cache. The agent would have to report a cell, and the gateway then find the column, which may be parity.
- **A client without an agent costs more**, by an AES-GCM for each read.
- **A key opens more than a ticket grants**, unless the gateway opens the cells at a range's edges itself.
- **Stored sealed, the bucket is unreadable without each blob's key**, so `export`, `salvage` and backups would all depend on one more field.

It needs no room in format 8. Cells could later be sealed in memory alone, at the price that only gateways refill chunks.

### A cipher and records of our own: wins, and is not taken

[The trial](trials/own-tls-records.patch) seals and opens TLS 1.3's records itself, straight between the caller's bytes and the socket's, with an AES-GCM in VAES. On the wire nothing changes, so direct clients and the bucket gain too.

| on the busy machine, one run each | from memory: gateway | agent | from instances: gateway | instances |
| --- | --- | --- | --- | --- |
| before | 0.87 | 1.02 | 2.32 | 1.43 |
| the trial, with 512-bit registers, and 14 % spilled in the last two columns | 0.68 | 0.94 | 1.71 | 1.19 |

A record in the cache takes 2.0 to 2.3 µs with those registers, 2.5 to 2.7 with the patch's 256 bits, which Zen 3 needs, and 4.7 to 5.0 in the standard library. From memory, hashing and encrypting in one pass with a prefetch took 3.4 µs,
where [two passes](trials/wide-gcm.patch) took 4.6. It agreed with the standard library at every length that was tried.

It reads `crypto/tls`'s secrets by reflection, and is 900 lines of cryptography that nobody has reviewed. Users' trust is worth more than a fifth of a read's processor time. Go's issue 42726 asks for such a cipher.

### Not built

| idea | worth | why not |
| --- | --- | --- |
| Instances lend their pages | 0.3 of their 1.47, by the costs of a bare hop | An instance is billed for its time awake, which its link sets. It needs a receipt for each reply, and a system call that Lambda may refuse |
| Gateways lend their pages | a tenth of their time at the peak, by its profile | Only on plain links, which no deployment should have |
| A relay's source encrypts a frame once for all its children | 4 % of an agent | Too little for a second copy of each frame |
| Checking a cell's tag without its CRC | 4 % of a gateway's read from instances | A wrong CRC could then spread to other instances |

At 0.035 of the peak, no function of a gateway took over a tenth. An agent spent 44 % in reads and writes, 11 % on the relays' cipher, 4 % on their hash, and 10 % on first touching its table.

**A GET of 12 kB** takes 3.7 core-ms with no cache: 0.4 in the agent, 1.8 in the gateway, 0.9 in the members and 0.6 in the instance. The goal of 2.0 is **missed**, and nothing was changed for it.
One of 1 kB, which the catalog holds, takes 1.7. So the goal leaves 0.3 for an invocation, which takes 2.0, spread over `net/http`, the signature, the scheduler and the Lambda runtime.

## Spills were the slowest small reads

The peak had not run since [gateways began to spill](spilled-reads.md). Its slowest small reads took 120 ms, and their traces showed no wait at any gateway, since the report did not yet name spills.
The counters did: with links a quarter full, 250 of 1,108 requests for a block had been sent to the bucket.

The rule took the mean rate since a line had formed for the gateway's capacity. But any turn that waited at the link was a line, also an upload's that was not due yet, and one look in a second kept it standing.
So the rate was the demand, and every burst looked several times too long. Small reads also counted the read-ahead of large ones, which they pass.

Now the rate counts only while reads are late at each look, and a small read counts only the bytes with no slack, unless the others are overdue. The two changes were measured only together:

    make peak SLOW=16 PEAK='--share 0.07 --gateways 2 --machines 10 --reads 0 --no-bucket --duration 6s --warmup 1s --seed 5'

| one run each, on four cores of the busy machine | blocks spilled | slowest small reads, of 47 | medium | large | GETs, $ an hour |
| --- | --- | --- | --- | --- | --- |
| before | 250 | 127, 91, 124 | 170, 140, 131 | 290, 360, 387 | 7.8 |
| after | 0 | 88, 73, 85 | 105, 150, 104 | 244, 307, 291 | 3.4 |

The bill stayed at $103 to 104, since instances then send those bytes. On the quiet machine, at a fifth of the peak and slowed four times, with 10 s of each seed:

| small p99s | seed 701 | 702 | 703 | GB from the bucket |
| --- | --- | --- | --- | --- |
| b4d63ebe, which never spills | 71, 64, 66 | 108, 90, 104 | 146, 98, 127 | 2.8, 2.5, 2.6 |
| 1a3612a1, the first rule | 127, 66, 121 | 115, 92, 113 | 105, 89, 124 | 3.6, 4.8, 3.1 |
| 35f192af | 72, 66, 76 | | | 2.6 |

I first read the top two rows as no regression, because full cores hid it in two seeds of three. So this mends a loss, and gains nothing over b4d63ebe.

**It costs something under a real overload**, in single runs of 5 s on the busy machine. With reads at 1.2 times a link of 1 Gbit/s, their p99 rose from 244 to 461 ms. With one full core it rose from 397 to 538.
Small reads then lost their margin of a half over the link's speed, which was not measured again.
`mayfly check --spills --small --only=instances-kill --up=--tls`, seed 562755974, failed once with the new rule: two writes got SlowDown, at a load average of 80.
After a change to [the door](credits.md), that seed passed with either rule. Whether the rule had a part in the failure is not known.

**What is left of the tail.** Of a block that came from instances, waking took 20 ms at the median and 39 at the 99th percentile. A file of 64 MB waits for the last of eight such, and then needs 20 ms of its reader's link, so the goal of 55 has next to no room.
Four of the five slowest reads of seed 701 spent 32 to 41 ms between the gateway's socket and the agent, and the fifth waited for a relay. That is the next thing to trace.

## Real time

`make peak SLOW=1 PEAK='--reads 0 --no-bucket --duration 10s --warmup 2s --seed 704 --share … --gateways …'`, once each on the quiet machine's 32 cores. No operation failed.

| share of the peak | gateways | the other cores were full | small reads: medians | p99s |
| --- | --- | --- | --- | --- |
| 0.042 | one, of 8 cores | 1.5 % of the time | 78, 75, 89 | 333, 256, 269 |
| 0.083 | two, of 8 cores | 30 % | 93, 55, 76 | 285, 327, 393 |
| 0.125 | three, of 4 cores and 12.5 Gbit/s | 45 % | 253, 191, 262 | 1,849, 1,456, 1,745 |

So one machine moves a twelfth of the peak, and at no share with the waits that slow motion shows. The goal of a fifth is **missed**: with the stand-ins and the clients it needs about 60 cores.
[A later entry](reads-in-real-time.md) traces the first row's waits. All its bursts meet on one link, and slow motion also flatters whatever one thread does.

## A stalled instance

Under the profile `bursts`, a busy instance is silent for up to 100 ms. A gateway that had not invoked it itself did so after 44 ms of quiet, and was refused. It now waits for 140.
An instance that has really fallen asleep under another gateway's invocation is so woken 96 ms later, while the stripe's other holders stand in.

**The limit for a VPC matters far more.** In the small run above it is 1.5 GB/s, where the traffic's mean need is about 0.9. The slowest small reads took 670 ms, of which 625 were the transfer from instances, and the bill rose from $104 to 231,
since instances are billed while they wait. The bucket never joined those fetches, probably because some column kept arriving, which counts as progress. A fetch should go to the bucket by its expected end. That was not built.
The whole peak's limit is 14 times as large, and a burst the same, so it should suffer less. That was not run.
In that run 693 invocations found their function busy, against 248 under `aws`. So only the waker's own test shows that a stall causes no second one.

With TLS, that run's small p99s were 1.14 to 1.18 times the plain ones, and its medium ones 1.2 to 3.1 times, with 5 % withheld and another run on the same cores. Their small p99s were 88, 73, 85 plain, 100, 86, 99 with TLS, and 113, 124, 101 through a gateway's death.
