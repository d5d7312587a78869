Stands

# One table of blocks in the agent

## The problem

Each download read ahead for itself, into 85 MB that all shared, and readers of one path divided a window of 96 MiB. So eight tasks on one machine fetched a file eight times, each with
an eighth of the window. And an agent had nothing that it could [pass on](relays.md).

## Choices

| question | options | chosen, and why |
| --- | --- | --- |
| What is shared? | whole blocks; frames; extents | **Extents**, which are runs within a block. Ten ranges cut blocks anywhere, and a ticket covers only its own range, so a reader cannot fetch the rest of a block. With frames, each would need a state of its own. |
| By which name? | path and ETag; the content's id; a hash of the blobs | **A hash of the blobs**, which the gateway sends with each authorised GET. An ETag can collide, and an upload's content id is fixed before its parts are. To spare each GET a pass over 10,000 parts, it now covers only the content's id, the size, the ETag, and the first and last blob. |
| Where is the memory? | Go's heap; one mapping | **A mapping.** On the heap, 512 MiB of blocks would let the collector double everything else. Free frames go back to the system after 30 s, or at once in a crowd of over 256 requests. With that, 1,000 slow clients of an object of 5,000 parts still leave the agent under 256 MB. |
| A range that is one block | its body comes with the GET; it gets a plan too | **A plan**, for anything of 1 MiB or more. It costs the AWS CLI one more round trip for each range. Otherwise the gateway would send bytes that the table has, and relays would need a second way in. |
| Whose ticket fetches? | the first reader's | If that fetch fails, the others go on alone with their own, so one user's revocation breaks nobody else's read. |
| The window | 96 MiB; 192 MiB | **96, and 192 once the client has shown 400 MB/s.** A client counts as slow when a block waits 1.4 s for it. With 192 for all, that would have been anybody under 140 MB/s, and not 70. |
| No room | wait; ask and leave the bytes in the socket, as before; do not ask | **Do not ask**, but for the block that the client needs now. The table holds 170 ms of a 25 Gbit/s link, so it is full only when the link is the limit. Large downloads get three quarters of it. |

With `--gateway-cache 0`, an extent stays only while a download that has begun still needs it. Otherwise it stays for 1.8 s.

## Across ranges

The AWS CLI has ten ranges of 8 MiB under way, and each ten waited afresh for instances to wake. The gateways read ahead only what memory lacked.

| question | options | chosen, and why |
| --- | --- | --- |
| With which ticket? | a wider one with each range; a GET of the agent's own | **Its own GET**, for 128 ranges at a time, and only if the client signs with the agent's key. No ticket then grants more than its GET did, and the protocol gains one flag. |
| When? | at the HEAD; at the first range; after four | **After four** that are equal, aligned and close together. The CLI sends ten at once, so that is as early as the first, and a HEAD alone often has no GET. |
| How far? | a fixed window; by the client's pace | What it asked for in the last quarter second, up to 128 MiB, while the table is under half full or guesses have under a quarter of it. A client that once pauses for 1.5 s gets none, since its blocks would expire. |

**Its gain by itself.** One client read as the CLI does, through one agent, three gateways with no cache and 300 instances, on loopback and slowed 8 times. It signed in turn with the agent's key and with another, which gets no read-ahead. Nine reads each, in ms:

| | without: median, range | with | a link of 25 Gbit/s would need |
| --- | --- | --- | --- |
| 128 MiB | 66, 60 to 72 | 41, 37 to 48 | 48 |
| 512 MiB | 218, 212 to 236 | 111, 106 to 119 | 191 |

So behind a real link the gain is smaller, and the link is what remains.

**Deleted:** the gateways' read-ahead across ranges, and their guess of a key's version. Without an agent, the CLI [loses its gain on a cold 2 GB](misses.md#each-way-of-reading-ahead-by-itself), which goes back from 640 to about 2,260 ms where the bucket takes 3,000. That was not measured again.

**Kept:** the 421 with which a home sends a crowd elsewhere. Relays do not reach machines that take no connections, `htslib`, or reads under 1 MiB. Without it, 400 such readers of 100 MB would queue at 12 homes for 1.07 s by arithmetic, and `htslib`'s at one for 13 s. The bucket takes 862 ms.

## Processor time

At 0.04 of the peak, slowed 16 times, agents took 1.1 to 1.3 core-seconds a GB, and 1.2 with relays off. The floor is 0.5. By `perf`, 24 % is receiving, which in the lab includes the sender's TCP, 21 % writing to clients, 15 % relays, and 26 % Go's scheduler.

- **Waking a client for each MiB, and not each frame, gained nothing** (1.3 before and after), and was dropped. So most wake-ups are the sockets' and the pacer's.
- In a crowd, page faults in a cold table took 0.5 core-seconds a GB, AES 0.38 and BLAKE3 0.19. `MADV_POPULATE_WRITE` fills a GB in 0.4 s where faults take 0.55, and runs while the bytes are awaited. Huge pages took 0.17, but [lose on a host that takes free memory back](instance-processor-time.md#what-lost).
- Not tried: passing on a relayed frame as it came, under one key for the block, which would save half of the AES.
