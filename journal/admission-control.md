Stands

# Admission control: a slow bucket must still finish objects

**Problem.** The first gate gave each stripe one pass, for memory and bucket alike, under a window that started at
256 MiB and shrank when an upload ended late. With the bucket at 20 MB/s, 40 parallel PUTs of 30 MiB got none
acknowledged. With the bucket cut, the last of them got its 503 after 18 s. Four things were wrong:

1. An upload vanishes into socket buffers, so a slow bucket looked dead ([bucket client](bucket-client.md)).
2. The window heard of the slowdown only when an upload ended, by when 25 s of work was on its way. That work cannot be
   taken back: the server goes on reading what its kernel has accepted.
3. Turns went round all the writes that had begun, and each part of an upload was a stranger to the others. The
   bucket was busy, and what it took became halves of objects.
4. Each windowful of writers found out for itself that the bucket was gone.

## What is there now

- **Two lines.** A stripe waits for memory, is received, then waits for its turn at the bucket. Only then is it copied to
  instances, so a refused write costs them nothing; one that fails later is forgotten once its copies have landed.
- **The window** is what the bucket took in the last round of uploads, plus 96 MiB, or plus 20 MiB once an upload has
  taken 2 s. It narrows as soon as deliveries stop.
- **Order.** The client (access key) that has least goes first; then work that has begun; then the oldest. The parts of
  an upload are one job. A job that has begun *claims* the turns it is about to need, so that a younger one does not
  slip in while its next stripe is being received.
- **Refusal.** While the bucket is slow, new work is refused after 4 s in a line, or after 0.5 s if it is far back. That
  is before an SDK stops waiting for "100 Continue", so its body need not be sent. A sender that does not ask first is
  held for 2 s, to keep its tries few. While the bucket keeps up, a write waits up to 22 s instead. None waits beyond 27 s
  for its bytes to be durable.
- **A dead bucket** fails one upload, which turns away everyone who is waiting.
- **A sender that pauses** for a second gives back the memory that it has not filled. (This was later
  replaced: see [slow clients](slow-clients.md).)

## Options, in a model

`go test ./internal/datapath/admission -v`: two gates on a fake clock, and a bucket that falls to 20 MB/s. The figure is the share
of its bandwidth that became whole objects in the next minute; one run each, and an object of 100 MB is 0.08. The
variants are one-line changes: a constant in `queue.limit`, and `maxClaim = 0`. All four had a horizon of 1 s.

| writers | fixed 32 MiB | fixed 192 MiB | adaptive, no claims | adaptive |
| --- | --- | --- | --- | --- |
| 100 of 10 MB | 0.95 | 0.70 | 0.97 | 0.97 |
| 40 of 30 MB | 0.95 | 0.72 | 0.82 | 0.95 |
| 100 of 100 MB, fast senders | 0.83 | 0.67 | 0.67 | 0.83 |
| the same, at 30 MB/s each | 0.83 | 0.67 | 0.50 | 0.92 |
| 20 uploads of ten parts | 0.93 | 0.67 | 0.80 | 0.93 |
| healthy bucket, 400 slow senders of 10 MB | 612 MB/s | 1,014 MB/s | 1,014 MB/s | 1,014 MB/s |

A small fixed window is as good in a backlog and a brake at all other times; a large one is the reverse. Claims have a
price: 100 fast writers of 100 MB put 2.8 GB/s into a healthy bucket with them, and 4.1 GB/s without.

## On a cluster

`go test ./test -run '^$' -bench Backlog/CASE -benchtime 1x`. Two gateways; the throttle starts just after a rush, or
(*during*) in the middle of the writers' own. Clients never retry, and only whole objects acknowledged within 40 s count.
One run each, on 32 cores at a **load average of 250 to 450**, so the bucket itself was not always kept full.

| bucket | writers | first gate | fixed 192 MiB | now | longest stall | gateway's peak |
| --- | --- | --- | --- | --- | --- | --- |
| 20 MB/s | 40 of 30 MB | 48 ServiceUnavailable | 45 % | 86 % | 13 s | 595 MB |
| 20 MB/s | 400 of 100 MB, during | | | 75 % | 22 s | 765 MB |
| 20 MB/s | 40 of 100 MB in parts | | | 73 % | 22 s | 698 MB |
| 50 MB/s | 400 of 100 MB | | | 89 % | 6 s | 728 MB |
| 200 MB/s | 40 of 100 MB in parts | 23 % | | 81 % | 8 s | 741 MB |
| factor 0.1 | 40 of 30 MB (10 s) | | | 412 MB/s, none refused | 3 s | 542 MB |

The margin is thin for 100 MB objects at 20 MB/s, where one object is 12 % of the run and two are always unfinished.
Just before the last change (a horizon of 1 s), at a load of 440 to 450, the second to fourth rows gave 62, 60 and 53 %,
and the last 46 MB/s. The load differed too, so I cannot say how much of the gain is the horizon's.

## Wrong guesses

- *The window can be the last second's deliveries.* After a rush that is far more than is ever in flight, and a burst
  fills it before the slowdown shows. It is now the last round's.
- *Deliveries measure speed.* Uploads that share a slow bucket end together, which looked like a fast second and reopened
  the window to 100 MB and more. The first version (30945ca) had this flaw. A slow upload now counts for less.
- *Parts can be refused one by one.* Uploads then began with some parts lost already: 0.53 in the model, against 0.93.
- *Claims need bind only once uploads take 2 s.* With 50 MB of memory they never do, and one model run in twelve fell to
  0.67. They now bind from 0.8 s (0.83 at worst in 40 runs). The cluster table above is from before this change.
- *A write that is far back may be refused at any review.* The window swings, so many were refused just after their SDK
  had given up on "100 Continue" and sent the body: 56 % of refusals in `mayfly bench backlog`. Now only the first review
  does it, and one quick upload does not switch it off: 5 to 7 %. In the model (`-run MostRefusals`, 200 MB/s), late
  refusals fell from 1,300 or more to about 450.

## Not met, or not shown

- **Hot reads within 1.5 times.** `mayfly bench backlog --duration 24s --hot 1GB --read-rate 400MB`, at a load of 160,
  before early refusal was added: p99 91 ms in calm and 341 ms in the backlog, with 99.7 % of bytes from memory (before:
  164 and 2,546 ms, and 93 %, in a shorter and lighter run). Two later runs at loads of 200 and 450 gave ratios of 5. The
  misses fall in the first two seconds, and they return when the machine is short of CPU. So I think that they are reads
  racing the bucket against late instances, not stripes that are absent. It needs a run on a quiet machine.
  The full scenario at `6a1536f` and a load of 55 to 147 gave 131 and 282 ms, or 2.15 times, and 1.6 times without its first
  two seconds ([failures.md](runs/failures-measured.md)).
  With refusals as they are now, two runs at loads of 75 to 110 gave ratios of 4.6 and 8.5. The slowest reads came when
  the throttle began and when it ended. From 4 s after its start, the median of each 2 s was 35 to 71 ms, against about
  36 in calm. The cause of the two spikes is not known.
- **Write latency in calm** is unchanged. Side by side with the first gate, at a load of 150 to 200, the medians were 220
  and 220 ms at 10 MB, 473 and 450 ms at 100 MB, and 699 and 697 ms for 100 MB in parts. The best p99 seen at 10 MB was
  303 ms, against a goal of 290. Segments of 2 MiB should save about 20 ms, but the peak would then take 3,000 PUTs a
  second and as many deletes, against a limit of 3,500 for both. I left them at 4 MiB.
- Senders that stall hold a piece each until their 30 s are up, so about a hundred of them still fill a gateway.
  [Since mended](slow-clients.md).
