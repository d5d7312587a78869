Record

# Why four runs of the checker failed

[The check of the third round](third-round-check.md#the-failures) left four failures. The checker and its commands are unchanged.
Everything here ran on four or eight cores of a machine whose other cores were busy, at load averages of 30 to 200. [Every run](#every-run) is listed at the end.

## Overloaded links (9710)

**The guess was wrong.** I expected starvation under earliest due first, and the order of turns has not changed. Timing each step of every slow write showed three other causes, and a later failure a fourth.

1. **A long upload's end lay in sockets.** On a full link such an upload passes one stripe every 1.4 s. On loopback the agent's socket and the gateway's may each hold up to 32 MB that nobody has read.
   So the client had sent its last byte up to 8 s before the gateway reached it. A client's socket now has the same small buffer on loopback as elsewhere (`network.LimitUnread`), and
   an agent leaves at most 512 KiB unsent towards a gateway. A write also does not wait for the link between stripes once its rest fits in those sockets.
2. **Small writes waited up to 4.3 s for a turn at an idle bucket.** A full link makes the bucket seem strained. A long write then reserves the turns that it could fill in a second,
   and it kept them while it waited for the link. It now loses them after 100 ms of that wait. The wait also counts towards the 22 s after which a write is refused, which it did not (`admission.Writer.WaitElsewhere`).
3. **A write waited up to 2 s for its copy in memory after it had waited for the link.** The 2 s now count from when its last stripe was sent off.
4. **Copies for memory kept the link's queue over 2 s long.** With the first three mended the run passed once, and then failed: while a gateway was paused, small requests on the others waited 2.0 to 2.3 s,
   and a long upload, whose stripes have 0.8 s of slack, 3.22 s. Those copies are more than half of what a write sends, and they are optional. Writes and refills now leave them out while more than a second's worth
   of turns is waiting. At 25 Gbit/s that takes 3 GB. The second is a round number, and no other was tried.

With all four mended, the longest stall was 1.96 s directly under one node's fault, and 2.20 s under faults of instances. The price is that the bucket sent 4.8 GB in that run, against 3.0 and 3.1 in two without the fourth.

*What failed:* giving turns of under 384 KiB a head start of one second. The median of small PUTs fell from 0.62 to 0.41 s. But their clients then sent more, the median of parts rose from
1.05 to 1.87 s, and four uploads broke the 3 s. Where clients wait for their answers, whatever one gains on a full link another loses.

## A crowd on an agent (9718)

Even a HEAD stalled at the crowd's agent, which took its gateways for silent. Go's traces of the collector and the scheduler showed two causes.

1. **The garbage collector ran without a pause**, 44 times in 9 s. The agent's memory is divided up to its limit, and a crowd fills both the share for connections and that for reading ahead.
   Beyond 256 downloads nothing is read ahead now, and new downloads come without a plan. The collector then ran 9 times.
2. **Up to a thousand goroutines were ready to run**, and each step of a small request waited behind them. In such a crowd a download now [gives way](../write-cost.md#small-calls-on-full-cores) before each step, as a gateway's uploads do. Both have since been [replaced by turns at the cores](../small-calls-first.md).

| with `--only slow-get-stops`, one run each unless two are given | longest stall, s |
| --- | --- |
| before | 5.25, and 4 writes failed |
| nothing read ahead | 4.16 |
| and steps of 512 KiB that give way | 2.95, 2.49 |
| **and steps of 128 KiB** | 2.16 |

With steps of 512 KiB hundreds of goroutines were still ready in most samples, and with 128 KiB in one. What remains is the same at every gateway and agent, since the cores are full.
*Later runs [did not keep the 3 s on 8 cores](../small-calls-first.md#what-a-crowd-showed), with this code either.*
The 256 was not tuned. It is four times the blocks that may be ahead at once, so such a crowd had little read-ahead anyway.

## One slow reader beside a crowd (9208)

**This failure could not be reproduced whole.** TCP's memory reached 4.5 GB, but this machine's kernel feels pressure only from 8.4 GB. That limit is the whole machine's, so it was left alone.
What follows is the mechanism, shown on one socket, and it fits what the check saw.

A kernel under pressure shrinks a socket's buffer, and drops bytes for which it had promised room. I did that by hand to a reader that then paused for 7.5 s. The sender backed off to 6.5 s between tries,
and the reader, once it had emptied its buffer, **waited 5.61 s**. The check had seen waits of 5.10 and 5.56 s, and a backoff of 3.7 s.

| option | verdict |
| --- | --- |
| Smaller buffers in the gateway | They cannot prevent the pressure. The gateway's side of the crowd's connections held at most 0.73 GB unread and 0.19 GB unsent, and the crowd's side 2.7 and 3.3 GB. |
| Bound the backoff to 1 s for the life of a connection | The kernel resets a closed connection once it has reached its longest backoff. A reader that paused for 3 s at the end of such an answer lost 2.5 of its 2.6 MB. |
| **Bound it while a body is being sent** (`network.ResendSoon`) | Chosen. The same reader waited 0.13 s, and 0.93 s after a pause of 20 s. |

It needs Linux 6.15. On an older kernel nothing has changed.

## The sweep's brake (9722)

The brake guards against a catalog that has lost references, so no evidence from the catalog's silence may lift it.

| option | verdict |
| --- | --- |
| Always sweep a small number of bytes | It takes the protection from every small store. |
| Search the log for each suspect | The log is trimmed, and a log that has lost entries is the very case that the brake is for. |
| The writer deletes its own segments | Requests to a paused bucket land after their writer has given up. |
| **The writer condemns its blob in the log, and the brake does not count condemned blobs** | Chosen. It uses a command and a record that the sweep already had. |

A gateway does so only for a write that sent something to the bucket and failed before any commit was sent, so that nothing can ever have named it. It keeps up to 8,192 of those, a round number,
and tries again until the log has them. The sweep still looks at the catalog again before it deletes.

The brake thus holds what it held before, with one exception. If a sweep condemns a blob just after its late commit, the blob lives on with a tombstone for a day, and the brake would not protect it in that time.

**Not mended.** A gateway that dies, or a commit that goes unanswered, still leaves orphans that count. So does a failed part whose body had all arrived, because its record is sent before its segments are stored.
With `--transfers`, which 9722 does not have, the brake still held: 391 to 476 segments in one run of 9710, and 511 to 748 in another. I did not trace those segments to their writes.
Condemning such parts too would be one line, but a client can complete an upload with a part for which it got an error, and the brake would then not protect that part.

## What it costs

I first gave every socket on loopback the small buffer. In `mayfly bench peak --up=--agents=1` with 900 MB/s of reads, three runs each in turn, the agent then took 0.56 to 0.62 core-seconds for a GB against 0.48 to 0.52,
and the median of 100 MB in ten ranges was 58 to 62 ms against 55 to 61. So only clients' sockets have it. The same comparison then gave this, on loopback, which has no full link:

| | before (cc76c36) | after (c1d4296) |
| --- | --- | --- |
| 900 MB/s of reads: median of 100 MB in ten ranges, ms | 58, 59, 56 | 56, 57, 65 |
| median of 10 MB in one stream | 30, 28, 28 | 30, 31, 31 |
| the agent's core-seconds for a GB | 0.54, 0.51, 0.49 | 0.55, 0.55, 0.55 |
| 400 MB/s of writes: median of 100 MB, ms | 324, 333, 325 | 317, 344, 331 |
| the agent's core-seconds for a GB | 0.80, 0.84, 0.83 | **0.99, 0.98, 1.01** |

**So an upload costs its agent a fifth more processor time**, probably because small buffers wake it more often. Three short runs cannot rule out a few percent on reads. The peak was not run.

## Every run

The commands are those of [the check](third-round-check.md#the-final-pass), on eight cores unless a row says otherwise. *Part* means that `--only` chose some episodes, to look for a cause.

| seed | product | result |
| --- | --- | --- |
| 9710 | f312874 | **failed**: 16 stalls, up to 8.08 s |
| | the same with writes timed; part, four cores | **failed**: 26 stalls |
| | causes 1 and 2 mended; part, four cores | passed |
| | the same, whole | passed; 2.87 s directly |
| | and cause 3, with the head start; part, four cores | **failed**: 4 stalls, up to 3.32 s |
| | without the head start; part, four cores | passed; 2.13 s |
| | the same, whole | passed; 2.47 s |
| | c1d4296 | **failed**: one stall of 3.22 s |
| | the same fixes, whole and in part | both passed, at 2.40 and 2.32 s. They were meant to have the fourth fix, but its edit had failed, so they show nothing |
| | and cause 4 | passed; 1.96 s |
| 9718 | f312874 | **failed**: 12 stalls, up to 7.17 s, and only 845 of one crowd became slow |
| | five parts, [as above](#a-crowd-on-an-agent-9718) | the first two **failed** |
| | both causes mended, and small buffers on all sockets | passed; 2.43 s |
| | small buffers on clients' sockets only | passed; 2.75 s |
| | c1d4296 | passed; 2.19 s |
| 9208 | f312874 | passed; 1.78 s |
| | the same; part, while its sockets were listed every second | **failed**: 27 stalls, up to 6.17 s, beside uploads that stop at 9 MB. The first 14, which I looked at, were all writes, on every gateway. I suspect the disk, which the bucket shared with the crowd's bytes and with other work, and did not confirm it |
| | small buffers; the same part | passed; 1.30 s |
| | and the bounded backoff, whole | passed; 1.38 s |
| | c1d4296 | passed; 2.38 s |
| 9722 | failed writes are condemned; four cores | passed, and the brake never held. It had held 513 to 812 segments in the run of 9710 on f312874 |
| | c1d4296; four cores | passed, and the brake never held |
| 9705 | without cause 4 of 9710; four cores | passed |
| 9711 | all fixes; four cores | passed; 80 % of a slow bucket, where the check had 89 % on eight cores. I ended an earlier start of it, on the product without cause 4, within seconds |
| 9725 | all fixes | passed |
