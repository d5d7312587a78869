Stands

# Slow clients: their bytes wait on a disk

**Problem.** A gateway has 606 MB for reading and 346 MB for writing, and handed both out a stripe at a time, for as long
as the client liked. A reader at 50 kB/s sat on a piece of 2.5 MiB for 50 s. An upload that stalled kept what it had filled
for 30 s. A large XML body reserved its whole length before its first byte. So a few hundred slow readers, 35 stalled
uploads or 11 stalled documents starved everyone else. With 35 uploads of 10 MiB stalled after 9 MB, the next PUT failed after 22 s.

The promise is now that 1,000 slow, stalled or vanishing clients delay others by 3 s at most. They may all use the same key as
their victims, and a reader must not fail for being slow.

## Options

Only the last was built. The others fell to arithmetic, so their figures are estimates.

| option | why not |
| --- | --- |
| Shorter timeouts, or a least speed | It fails readers for being slow, and a client can always be just fast enough. |
| A quota of memory for each key | 400 pipelines may share one key. |
| A slow reader gives its memory back, and fetches again in small bites | 1,000 readers can keep about 150 kB each. At 50 kB/s that is 300 fetches and 3,000 wake-ups a second, of functions that take 10 calls a second each. Small fetches [caused a collapse before](read-path.md). It does nothing for uploads, whose bytes cannot be had again. |
| Send every body through the disk, as a buffering proxy does | Fast clients would pay for 6 GB/s of disk writes. |
| **Move a client's bytes to a disk only when it is slow and others need the memory** | Chosen. Its price is a scratch disk on each gateway. |

## What is there now

`internal/datapath/spool` is a buffer on a file that has no name. It has a checksum for each block, since an upload is hashed before it
gets there and a download is verified before it gets there.

**Readers** (`datapath/deliver.go`). A client that takes more than 250 ms (`slowAfter`) over a piece is slow. If over half the memory is in use,
one stripe of its window goes to the disk and the rest is dropped. Three details matter:

- A write that has begun cannot be taken back, and a deadline would break a TLS connection. So pieces are written straight from
  their columns only up to a quarter of the memory. Other writes go through a copy of 64 KiB, and can be spooled in the middle of a piece.
- A new reader looks fast until it has been given bytes. So once 16 streams are slow (`slowCrowd`), a stream that has to wait for memory
  gets an equal share and not a whole stripe. A crowd of fast readers still gets whole stripes.
- A socket takes up to 4 MB from us whether or not its client reads. With over 128 downloads under way, sockets take 256 KiB.

A reader is now dropped after 5 minutes without progress, not 30 s, because TCP shows none until the client has taken about 64 kB.

**Writers** (`admission/slow.go`, `datapath/receive.go`). A stripe that takes more than 500 ms (`receiveLimit`) to arrive moves to the disk as soon
as anyone waits for memory. While there is a crowd of such stripes, one that would have to wait starts on the disk. Stripes that were
late, and the first stripes of longer writes, then go to the back of the line. This replaced the rule that a pause gives back unfilled memory.

**XML** (`s3api/document.go`). A body over 64 KiB is received on the disk, and takes shared memory only while it is processed. Large answers
share 32 MiB, and beyond that are sent from the disk. Nobody had reported those: 1,000 unread listings would have held gigabytes.

The constants were chosen by reasoning and not tuned: the times are small enough for a few rounds to fit in 3 s.

## Results

    bin/mayfly check --slow-clients 1000 --time-scale 1 --seed 1 --clients 16 --rate 60 --min-ops 300 \
        --up=--gateway-cache=256MiB --up=--gateways=2 --only HABIT

The figure is the longest stall among about 1,100 requests of other clients, none of which failed. Each is one short run on a shared
machine, at load averages of 10 to 160. In the old runs most stalls ended only because the crowd left after 12 s.

| 1,000 clients | before | now |
| --- | --- | --- |
| GET at 50 kB/s | 11.9 s | 0.79 s |
| GET stops | 10.7 s | 0.72 s |
| PUT at 50 kB/s | 12.3 s | 0.35 s |
| PUT stops | not run | 1.48 s |
| PUT stops after 9 MB | not run | 1.51 s |
| part stops | not run | 1.70 s |
| aws-chunked stops | not run | 1.23 s |
| XML stops | 0.21 s | 0.83 s |
| headers stop | not run | 0.22 s |
| all mixed | not run | 1.98 s |

An earlier run of the same rules gave 2.17 s for aws-chunked. The largest gateway was 1,710 MB resident, and 1,745 MB in an earlier run, of the 2,000 allowed. That is about where the collector's
soft limit lies. Two old results flatter the old store. It refused a third of the XML crowd, and still had room for the checker's documents of
100 kB. And it passed with 400 readers (2.35 s, now 0.21 s) and with 35 uploads (1.57 s, now 0.22 s) of the checker's sizes.

**Each part by itself**, switched off with a change of one line:

| without | case | with it | without it |
| --- | --- | --- | --- |
| equal shares | GET at 50 kB/s; longest stall | 0.58 s | 1.07 s |
| | the same with `--memory-limit=1GB` | 0.27 s | 4.88 s |
| the limit on sockets | GET at 50 kB/s; longest request | 0.58 s | 1.40 s |
| | the same with `--memory-limit=1GB` | 0.37 s | 1.28 s |
| starting on the disk | a write behind 1,000 stalled stripes, in `go test ./internal/datapath/admission -run SendersThatStop` | under 1.5 s | 19.2 s |
| | PUT at 50 kB/s; longest stall | 0.35 s | 0.62 s |

**Fast clients.** 719d54e and 52bb3b9 alternately, three short runs each on a shared machine that was not wholly idle, with
`mayfly bench peak --duration 5s --mix 10MB=50,100MB=50 --hot 500MB --write-rate 250MB --read-rate 600MB` and `bench relay --duration 2s --hot 1GB`:

| | before | after |
| --- | --- | --- |
| median read of 10 MB, ms | 25.8, 25.6, 24.9 | 24.9, 24.8, 24.4 |
| median read of 100 MB | 55.5, 53.9, 56.5 | 57.5, 54.9, 54.6 |
| median write of 10 MB | 189, 190, 191 | 185, 187, 186 |
| median write of 100 MB | 351, 340, 328 | **356, 353, 349** |
| 32 readers flat out, GB/s | 16.7, 18.1, 21.3 | 20.0, 20.8, 22.2 |

Large writes were 2 to 6 % slower. That commit had halved the blocks in which a body is hashed, to save 128 MB at 1,000 uploads, and
`BenchmarkReceive` pointed the same way (624, 631 and 609 MB/s against 599, 575 and 618). The blocks are 256 KiB again. The writes were not timed after that.

## What failed

- *Slow senders cost nothing once they are on disk.* In the model, 1,000 that finished at once were all older than the next healthy
  write, which took 4.8 s, and 13 s behind large stripes. Late stripes now give way in the line for the bucket too.
- *A healthy write can always start on the disk.* With the disk full, it was the healthy write that was refused. It now waits for memory instead.
- *An upload that stalls after 9 MB has sent no whole stripe.* A body of 12 MB is two stripes of 6. So 1,000 of them brought 6 GB of honest
  work, and other writes waited behind it for 7.8 s, and for 3.1 s in a second run that logged the lines. Hence the rule about first stripes (02f1b6f).

## Not met, or not shown

- A write of several stripes that arrives in the very middle of such a burst looks like the rest of it, and waits behind those that came later.
  The checker's bystanders seldom write more than one stripe.
- With the scratch disk full or broken, slow uploads are refused, and a crowd of them delays other writes by about a second for each 50 (from the model).
- While the bucket is slow, nothing starts on the disk, and the weaker promise for a slow bucket applies.
- A slow reader keeps its object's record in memory. For an object of 10,000 parts that is a megabyte or two, by estimate, which no budget counts.
- A slow upload that has arrived waits behind all punctual ones. On a gateway that stays saturated it may get SlowDown after 22 s.
- The spooled bytes fitted in the page cache in every run. A gateway whose disk must really take 9 GB at once was not tried, nor was a crowd over HTTPS.

## On eight cores

With the crowd and the whole cluster on one machine of 8 cores, [the 3 s were missed](runs/second-round-check.md#the-failures) by up to 7 s:

    bin/mayfly check --seed 9208 --clients 32 --rate 200 --slow-clients 1000 --time-scale 1 --up=--gateway-cache=256MiB

A dump of the victim's goroutines every second, the kernel's counters and `perf` showed four causes.

1. **Up to 445 goroutines were writing to the scratch disk at once.** The dump itself took up to 2.8 s to be served, and so would each step of a small request. Locks made it worse,
   since each hand-over waited in the same line: up to 460 goroutines stood at admission's. On these virtual machines a fresh page of the disk's cache costs 5 core-seconds for a GB.
   Now one writer to a core has a turn (`turns.Line`), and the rest are parked.
2. **The crowd's first stripes were uploaded for nothing.** That was 6 GB in one visit, coded and sent to the bucket and to instances, for senders that then vanished.
   It filled the disk that the bucket shares, so the bucket looked slow, and bystanders got SlowDown. A write of up to 32 MiB that goes to the disk now stays there until all of it has arrived.
3. **The garbage collector ran without a pause** beside the mixed crowd, on 3.5 cores, while no bytes moved. Up to 600 MB of idle buffers counted as live, which with the
   crowd's own few hundred kilobytes each reached the memory limit. Idle buffers are now dropped when the live heap leaves the collector less than its slack. In the next run that spell cost 0.6 of a core.
4. **The crowd's readers, when they need the bucket,** kept up to 3,700 small ranged GETs under way, with 1,000 connections being dialled. On full cores the instances seem late,
   so the bucket is asked too, which fills the cores further. Now 32 such requests for each core may await their answers (now `backing.WithTurns`).
   With `--only '^slow-get'` and everything held to four of the cores, the longest stall beside readers that stop was 5.2 to 7.4 s in six runs without that, and 3.5 and 2.8 s with it.
   **All eight of those runs failed.** The bound softens this collapse and does not prevent it.

A fifth came with the pacing of the link, which counted a stripe's bytes when it was admitted. A thousand senders that trickle then held up every fetch for about 2 s.
Bytes are now counted as they arrive.

Every whole run of that command is here, in order. The figure is the longest stall of a bystander, in seconds.

| with | the host took | readers | uploads and documents | mixed | verdict |
| --- | --- | --- | --- | --- | --- |
| nothing changed, twice | | 3.8, 3.8 | 10.2, 7.3 | 5.5, 6.5 | **failed** |
| the first two causes mended, twice | | **4.5**, 2.5 | 1.5, 2.9 | 2.2, 2.9 | the first **failed**; both were ended before their audits, which another bug held up |
| and [MD5 in lanes](write-cost.md) | | 1.2 | 1.3 | **3.6** | **failed** |
| the third cause, and bulk work that gives way | | 1.4 | 1.5 | **3.9** | **failed** |
| the paced link and the new read path | 14 % | 1.6 | 2.3 | 2.5 | passed |
| and replies that wait (dropped), twice | 20 %, about 22 % | **5.9**, 1.6 | 2.5, 2.8 | 1.8, 2.5 | **failed**, passed |
| **the fourth and fifth causes mended, twice** | 8 %, 14 % | 1.0, 1.2 | 1.9, 1.4 | 2.1, 3.35 | passed, passed |

The last 3.35 s broke no rule. That can only be so for a request that also met another fault, and the final outage begins as the mixed crowd leaves. A run that passes keeps no
history, so the request itself was not seen. **The slack is small:** the host took 35 to 50 % during the stall of 5.9 s, and on half the cores the readers still fail.
The largest gateway was 1,901 MB, of the 2,000 allowed.

What I guessed wrongly, or tried and dropped:

- *The kernel's memory for TCP.* It was under pressure for 42 s of one run, and dropped 18,000 packets. But the gateway's dumps explained the stalls without it, and it is still so in visits whose longest stall is 1 s.
- *Writing past the disk's cache* (`O_DIRECT`) took a quarter of the processor time, but moved 377 MB/s against 637, too little for the crowd to arrive within its visit.
- *Having long replies from the bucket wait for an idle core*, as [long requests do](write-cost.md#small-calls-on-full-cores). The requests themselves were the load, and readers that stop still stalled others for 5.9 s.
- *Turns that alternate between the smallest body and the oldest waiter.* In the mixed crowd, the documents and readers were all smaller than a bystander's 10 MB, which stalled for 3.6 s
  in a run that also had the third cause. Turns now rotate among classes of size, which serves a bystander that is larger than the crowd as well.
