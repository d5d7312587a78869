Stands

# What a written byte costs under TLS

**The result: a gateway fell from 7.8 to about 4.5 core-seconds a GB, and the goal of 2.3 is missed.** Instances fell from about 3 to 1.1.
The agent's 1.5 did not move. This continues [write-cost](write-cost.md), which measured plain links and no checksums. [The third pass](#the-third-pass) has the latest changes and profile.

## The method

A client starts `mayfly up --tls --https` with one gateway, one agent, no cache and 56 instances of 96 MiB, and writes 0.8 GB to warm it.
It then uploads 2.4 GB through the agent, in objects of eight parts of 8 MiB, with 48 parts under way. Each part has a signed SHA-256 and a CRC-64, as the AWS CLI sends them.
A role's cost is what its processes' clocks gain from the first part until the chunks are in instances. Every ETag is checked, and every byte is read back.
The lab's bucket speaks plain HTTP. Two machines were used:

- *The quiet one* is an AMD EPYC. The whole cluster had 8 of its cores, and the hypervisor withheld nothing. It could not be profiled.
- *The busy one* is an Ice Lake with a load average of 50 to 160. The cluster had 4 cores, and 5 to 33 % were withheld. All profiles are from it, by `perf`.

## The roofline

One thread on the busy machine, in core-seconds a GB, over cells of 16 KiB. Each is the best of three.

| pass | bytes in the core's cache | bytes in memory |
| --- | --- | --- |
| a copy from them; into them | 0.02; 0.02 | 0.19; 0.31 |
| CRC-32C; CRC-64 | 0.05; 0.04 | 0.31; 0.19 |
| GMAC; AES-GCM | 0.11; 0.19 | 0.27; 0.27 |
| MD5 alone; in 16 lanes | 1.5 | 1.5; 0.15 |
| SHA-256 alone; in 16 lanes | 0.81 | 0.81; 0.33 |
| four columns of parity | | 0.14 |

So a cheap pass costs five to fifteen times as much once its bytes have left the cache, and b4d63ebe let them leave it about ten times.

A gateway that wasted nothing would decrypt (0.19), hash in full lanes (0.52), deal and tag (0.47), make parity (0.14) and encrypt 1.4 GB (0.38).
That is 1.7. It would also receive 1 GB and send 2.4, for which the kernel took 1.6 on loopback. **So the floor on that machine is about 3.3, against
9.5 to 9.8 for b4d63ebe.** At that ratio the quiet machine's floor is 2.7. The goal of 2.3 therefore needs pages that are lent to the kernel, and not copied.

## What each change gains

Each row adds one change to the row above. The builds ran in turn on the quiet machine, three times.

| | the gateway | its reads and writes a MB | instances |
| --- | --- | --- | --- |
| before | 8.21, 7.82, 7.78 | 80 | 4.27, 2.92, 2.98 |
| 1. many TLS records in one read | 7.60, 7.26, 7.81 | 64 | 2.33, 2.27, 2.42 |
| 2. a stripe is dealt in steps of 256 KiB | 6.69, 6.92, 6.87 | 53 | 2.09, 2.23, 2.14 |
| 3. the CRC is computed as the bytes are read | 7.07, 6.73, 6.85 | 53 | 2.26, 2.06, 2.18 |
| 4. SHA-256 in lanes | 6.83, 6.97, 6.90 | 53 | 2.18, 2.20, 2.19 |
| 5. segments are sent 256 KiB at a time | 6.46, 6.88, 6.70 | 26 | 2.08, 2.23, 2.21 |
| 6. a segment's checksum by arithmetic, and [its early start](segments-of-a-part.md) | 6.47, 6.36, 7.24 | 26 | 2.09, 2.04, 2.41 |
| *rejected:* an instance asks for a chunk's pages in one call | 6.57, 6.88, 6.60 | 26 | 2.21, 2.33, 2.27 |

The last two rows have the same gateway, and their median is the 6.6. Runs differ by about 0.4, so **only changes 1 and 2 are proved there.**
Throughput rose from 0.44 to 0.50 GB/s. On the busy machine the gateway fell from 9.5, 9.7, 9.8 and 11.2 to 7.3 in one run.
Its two profiles, of the runs with 11.2 and 7.3, show what the smaller changes do:

| core-seconds a GB | before | after |
| --- | --- | --- |
| SHA-256 | 1.49 | 0.79 |
| CRC-64 | 0.26 | 0.10 |
| CRC-32C | 0.35 | 0.04 |
| copies in user space | 1.7 | 1.2 |
| system calls | 2.3 | 1.6 |

1. **Bulk reads** ([`bulktls/read.go`](../internal/cluster/network/bulktls/read.go)). `crypto/tls` returns one record from each read. Each read of an upload also paid for a
   turn at the cores, a deadline, and several readings of the clock. A read buffer under `crypto/tls` [had lost](encryption-cost.md), and would cost memory for each
   stalled client. So the encrypted bytes are received into the caller's own buffer, and decrypted towards its front. The cryptography is still the standard library's.
   Every large read on a TLS link gains, but only writes were measured.
2. **Steps.** A step used to be one row. Each row set up its own cipher and HMAC, and filling it exactly needed short reads. A stalled sender now keeps 256 KiB
   where it kept a row of 80 or 160. So beyond one transfer for each 2 MB of the memory limit, a step is 64 KiB. That rule came after the measurements, which never reach it.
3. **The CRC** had a goroutine, turns and a pass over memory of its own.
4. **SHA-256 in lanes** is our own vector code, for the same reasons as [MD5's](write-cost.md#md5-sixteen-streams-on-one-core). It pays from seven streams, and by the profile its lanes
   were half full. It gained nothing on the quiet machine, which has no AVX-512. The second pass replaced it.
5. **Large writes to the bucket** had [lost before](write-cost.md#what-lost), and again gain too little to prove on plain HTTP. They stay because a real bucket speaks TLS, where
   `net/http` made a system call and took a turn for each 16 KiB. The lab cannot time that.
6. **The checksum** of a segment follows from its cells' places alone. The bucket now also refuses a segment that has changed in memory since it was dealt.

## What lost, and what I guessed wrong

- **I expected these six to halve the cost.** I priced a copy within the cache at 0.02, as the table has it. In a working gateway, on cores that other
  threads share, the two in a TLS read cost 0.07 and 0.10. I also left out all that is paid for each request and each chunk.
- **Asking for pages in one call** ([the patch](trials/populate-chunks.patch)). Page faults were 38 % of a young instance's profile, but `MADV_POPULATE_WRITE` gained nothing.
  Probably the cost is the hypervisor's and the zeroing, and not the faults.
- **Huge pages** made copies to and from memory 15 to 30 % cheaper, and first use two to three times as dear. No arena was built.
- **Stores that bypass the cache** took 0.08 where a copy into memory took 0.16. Two passes could use them, for about 3 %. Not built.
- **One turn for all of a step's passes** was designed and not built. The turn would have to be held across `net/http`'s body and every wrapper of it, and given up
  wherever one of them can block. One forgotten place deadlocks a gateway. Today one goroutine does receive, decrypt, sum and deal each step, but on full cores it may wait in between.
  MD5 and SHA-256 cannot join it, since their lanes need many bodies at once.

## Where the rest is

| % of the gateway, on the busy machine | | what could take it |
| --- | --- | --- |
| system calls | 22 | lending pages, which needs links without TLS |
| Go code, the scheduler, allocation and stacks | 26 | fewer requests: a GB has 119 parts, 240 PUTs and 1,700 chunks |
| copies in user space | 16 | hashing from the columns (2.4), sending from them (3), and a record layer of our own (6) |
| MD5 and SHA-256 | 16 | fuller lanes, at the price of a later commit |
| AES-GCM and GMAC | 12 | a cipher that uses VAES, which Go's does not |
| CRCs and parity | 4 | |
| page faults and interrupts | 4 | |

No row is large, so no single redesign reaches the goal.

## Sealing each cell once

**This is an estimate from the profile. No prototype of a write was built.** Encrypting for instances is 8 % of a gateway's write, with its two copies. Sealing would
replace GMAC by AES-GCM (+1 %), and the kernel would then copy from memory and not from the cache (+3 %). So a gateway's writes would gain about 4 %.
Instances would lose the quarter of their time that goes to TLS. A bare prototype of a read, from the review of b4d63ebe, took a gateway from 1.49 to 0.48.

**The recommendation is to leave it out of format 8, and to judge it by reads.** It needs no room now. A later flag in a blob's shape can mark sealed blobs, as the key's id marks tagged ones.
If cells are sealed only in memory, the bucket does not change at all, and `fsck` and `export` need no secret. But then only gateways can rebuild a lost chunk.

## The second pass

**The quiet machine is a Zen 3, and has no AVX-512.** So neither kind of lanes had ever run there, and hashing was three tenths of a gateway's cost. Nobody had looked at its flags.
These are single runs on it, of 1a3612a1 and of a build with the changes below, but for the last two. That build also sends chunks to instances outside TLS, which is the instances' gain.

| core-seconds a GB | gateway | agent | instances | GB/s on eight cores |
| --- | --- | --- | --- | --- |
| before | 7.07 | 1.54 | 3.46 | 0.43 |
| after, while it was being profiled | 5.36 | 1.55 | 1.70 | 0.61 |

| change | what it gains by itself |
| --- | --- |
| **MD5 in eight lanes, by AVX2** | A lone stream takes 1.44 core-seconds a GB, two take 1.01, and eight 0.31. In the gateway it took 0.33, so its lanes were nearly full |
| **SHA-256 for two streams in turn**, by the processor's own instructions | 0.65 alone, and 0.33 in pairs, at the same speed for each stream. In the gateway it took 0.39 |
| **The bucket's PUTs, GETs and HEADs are [signed and sent directly](../internal/backing/signed.go)** | 15 µs and 56 allocations for a request, where the SDK's client takes 114 and 432. A PUT of 12 kB cost a gateway 2.70 core-ms and not 3.14 |
| MD5's next words are gathered and fetched between its steps | Eight lanes move 2,500 MB/s and not 2,250, on an Intel core |
| Up to a quarter of the cores may each hash one MD5, while nothing waits for them | A stream moves at 690 MB/s and not 400 to 500. It costs processor time that nobody wanted |

The pairs replace SHA-256's sixteen lanes. On an Intel Xeon, pairs take 0.84 and a lone stream 0.93. The lanes took 0.47 when full, but 0.77 in a gateway, and slowed each stream to 140 MB/s.
One way for all processors was worth that difference.

The SDK's client has some forty middlewares, and their depth makes each request's stack grow twice. Growing the stack first saved only a quarter of its time. The SDK still finds the bucket's address,
signs, and reads errors, and a test holds our requests to its own. One trap: the SDK hides the cause of a context's end. Passed on, the refusal of one segment would have counted as a definite answer for the other.

### What is left

| % of the gateway, on the quiet machine | | what could take it |
| --- | --- | --- |
| the kernel | 33 | lending pages. A quarter of it is copies, and another quarter is waking and switching threads |
| AES and GMAC | 17 | VAES, which the standard library does not use |
| MD5 and SHA-256 | 13 | nothing: both are within a fifth of their floors |
| copies in user space | 8 | hashing from the columns, and sending from them |
| CRCs and parity | 6 | |
| Go code, none of it over 0.6 % | 23 | |

A gateway that lost all the copies and half of the cipher and the Go code would still take 3.9. The goal needs a network card that does the kernel's work, or fewer than 2.4 GB sent for each that is written.
Over half of the agent's time is in the kernel, and most of the rest is `crypto/tls`.

### A PUT of 12 kB

At 300 a second with TLS, on four busy cores, it takes 2.7 core-ms in the gateway, 0.85 in the agent, 0.4 in instances, and 4.2 to 4.9 in the members, whose idle work is included. **So it is not halved.**
In the gateway, three calls to the catalog take a fifth, placing its three chunks a sixth, the scheduler a seventh, and its segment an eighth. No function has 3 %.

### What lost

- **A cipher of our own** ([the patch](trials/wide-gcm.patch)). It seals a record of 16 KiB in 2.8 µs and not 5.1, and makes its GMAC in 1.1 and not 2.3. With AVX-512 it took 1.9 and 0.9.
  That would take about 0.45 off a gateway and 0.15 off an agent. But users' trust rests on the cipher, so it stays the standard library's.
- **MD5's constants from a table**, in place of a broadcast from a register, and blocks that begin in different sets of the cache, gained nothing on Intel. The table stays because both kernels share it.
- **Holding blocks back until lanes are full** was not built. A part's entry waits for its MD5, and under load the lanes fill by themselves.
- **Hashing from the columns** would save one copy, which is under 3 %. A stripe's memory could then be neither evicted nor handed on until its hashes were done.

## The third pass

This pass was to take each step through all its passes on one worker. **A trial showed that there is nothing to gain from that**, so it took out single costs instead.
The Intel machine is a Sapphire Rapids, of which the cluster had four shared cores. Runs there differ by about 0.3, and each row was read off a profile.

| core-seconds a GB in the gateway | Intel: f7dd1c64 | Intel: now | Zen 3: now | the limit on Intel, and how it was counted |
| --- | --- | --- | --- | --- |
| the kernel, for 1 GB received and 2.4 sent | 1.54 | 1.50, 1.56 | 1.49 | 1.1: a bare loopback hop takes 0.54, and its sender has seven tenths of that |
| AES: decrypting, tags, and sealing 1.4 GB | 1.09 | 1.07, 1.14 | 0.76 | 0.69: the standard library's, on bytes in the cache |
| SHA-256 | 0.99 | 0.61, 0.66 | 0.33 | 0.35: full lanes |
| MD5 | 0.36 | 0.23, 0.26 | 0.30 | 0.17: full lanes |
| copies in user space | 0.94 | 0.69, 0.71 | 0.32 | 0.25: one into memory, and the two of `crypto/tls` |
| CRCs and parity | 0.30 | 0.29, 0.28 | 0.27 | 0.23 |
| page faults | 0.08 | 0.06, 0.08 | 0.24 | 0 |
| Go code | 1.51 | 1.37, 1.37 | 0.90 | 0 |
| in all | 6.81, 7.04 | **5.82, 6.06** | 4.62 | **2.8** |

**On the Zen 3 the gateway gained nothing.** In turn, f7dd1c64 took 4.34 and 4.43, and this build 4.37 and 4.73. It has no wide lanes, and its copies are cheap. Its instances took 2.66 and 1.46 before, and 1.10 and 1.09 after.

For each MB the gateway makes 26 reads and writes, is switched out 20 times, and meets 17 to 75 page faults while its heap grows. Its bytes are copied four times in user space, and were copied five times.
Of the Go code, the scheduler has 0.13, the turns 0.13 and growing stacks 0.06. No other function has over 0.025.

| change | what it gains by itself |
| --- | --- |
| **A crowd's SHA-256s take sixteen lanes on Intel**, and lanes gather until they are full | 0.35 of SHA-256, and 0.11 of MD5. Intel's pairs move 1,050 MB/s and a lone stream 1,020. A wide lane is slow, so pairs stay until they would take every core |
| **A segment's buffers go to the socket as they are** | 0.25 on the Intel over plain HTTP, and 256 KiB of memory for each request that the bucket paces. Under TLS one copy of three goes, which was not timed |
| **An instance's chunks are in huge pages** | Instances take 1.07 and not 1.54 on the Zen 3, in single runs. First use of a GB takes 0.12 s and not 0.55 there, and 0.38 to 0.65 and not 0.75 on the Intel |
| A checksum that is an MD5 or a SHA-256 is no longer computed a second time | One hash, for the clients that send such checksums. It was not timed |

### What lost

- **No turn between receiving a step and dealing it**, so that it stays in one core's cache. Copies were 0.45 of the kernel's time, and 0.47 with the turn. The dear copies are those into memory that no cache holds, and they stay.
- **Prefetching** a column before it is sealed, in steps of 1 to 4 KiB: 0.30 to 0.48, against 0.33 to 0.44. Before it is dealt into: 0.36 against 0.37 to 0.40. Stores that bypass the cache: 0.32 to 0.36.
- **Huge pages for the gateway's heap** ([the patch](trials/gateway-heap-in-huge-pages.patch)) took it from 4.62 to 4.36, by its page faults, which end once the heap has grown. But the kernel then fills holes that Go counts as given back, and the memory limit rests on that count.
- **Not built, by the profile's arithmetic:** hashing from the columns (0.15), lending `crypto/tls` the received bytes by reflection (0.11), lending sealed chunks by `vmsplice` (0.15), and parity of sealed columns (0.15). Together they are a tenth.

### What stands in the way

**The goal of 2.3 is below the limit on the Intel machine.** On the Zen 3, the kernel, the ciphers, the hashes, the CRCs and the parity take 3.15 with no copy and no Go code at all.
The agent takes 1.41 there: 0.78 in the kernel, 0.30 for AES-GCM, 0.13 for two copies and 0.18 for Go code. The first two alone are more than its goal of 1.0.
Both need a cipher with VAES and a record layer that does not copy, which [were ruled out](#what-lost), or a network card that does the kernel's work.

### A full link

At four times a gateway's load, two fifths of its link carry new stripes to instances, ahead of the segments that clients wait for. [A trial](trials/no-placing-on-a-full-link.patch) leaves a stripe to recovery while the link has 200 ms of work waiting.
With two writers on 1 Gbit/s, an upload of 64 MiB took 2.25 s and not 2.7, in one run each. It is not in the product, because an ordinary burst of large reads makes such a backlog too, and what that costs fresh reads was not measured.
