Stands

# Where writes stalled on full cores, and on a full link

## The problem

`make full-cores` and `mayfly check --spills` had writes that stalled for 3 to 11 s, or failed, and nobody knew where they waited.

## A whole cluster on three cores

This is the run "a fault" of `make full-cores`: 600 clients that never pause, and a member and a gateway that are killed. Three cores carry about 650 requests a second, so the mean wait is 0.9 s whatever the store does.

1. **The history** showed that writes took 1 s at the median until the 30th second, and then 2 to 4 s, while reads grew quicker. So one thing held up writes alone.
2. **The gateways' goroutines** waited in `Commit`. The leader's queue, its judge and raft each took 10 to 50 ms, in the bad seconds too. But an entry's PUT went from 120 to 1,456 ms.
3. **The kernel's figures** showed 25 to 28 threads ready to run, so each got a ninth of a core. The object server has three threads, and at the 30th second it reached its 0.35 cores.
4. **Its profile** had 35 % in listings. Each gateway lists the whole log every 10 s, to look for gaps, and the stand-in decoded every entry's body for that. The log grows, which is why it began late.
   Once it was short of time, 266 GETs stood behind 114 overwrites of tiny objects, each of which took the lock that all reads need, only to find that it had no file to free.

So the stalls were the stand-in's. The failed writes were too: it answered nothing for 3 s, and gateways rightly took the bucket for gone. Both faults are mended in the lab. **That is no gain of the product's.**

These are single runs on three cores of a busy machine, with under 5 % withheld. The longest stall is that of the row "another gateway, or one member".

| | stalls over 3 s | the longest, s | requests |
| --- | --- | --- | --- |
| as it was | 477; 349; 305 | 5.9; 5.5; 8.7 | 30,000 to 35,000 |
| a foyer alone | 0; 256; 372 | 2.2; 6.8; 7.8 | 26,000 to 27,000 |
| **the stand-in mended** | 10 | 3.7 | 33,000 |
| both | 2 | 3.1 | 27,700 |

The members' logs of four runs were read, two of them on two cores. None had an election but the one that followed the leader's death.

### The foyer lost

A read takes three or four steps, and an overwrite a dozen, and each step waits in the kernel. So [a foyer](trials/foyer.patch) let only a few reads be under way while the process woke late, and kept the others waiting for up to a second.
Writes then took 0.8 s in place of 1.0, and reads 1.25 s in place of 0.65, and a sixth fewer requests were served. It only moves the wait, and it would be one more limiter.

**Wrong guess:** its first run passed, and I took it for the cure. Three runs on a machine of their own then had stalls of 5.7 to 11.6 s, and one failed 213 writes. Longer waits in the foyer, of 1.5 and 2 s, only made reads stall too.

## A gateway on one core

3,000 clients that write 64 kB got no write through in the counted seconds. Their first rush is never refused, and at the entrance's least rate it made a line of 22 s.
A request in that line now gives up after 2 s, once the gateway is shedding. Then 623 were served within 1.9 s, and 10,457 refused within 0.6 s. At a load average of 147 it failed again, with waits of 7 s.

8,000 clients that read 64 kB still fail the test, since their refusals take 1.7 to 4.9 s. A refusal costs about 190 µs: 31 % is the collector, which scans 16,000 stacks, 16 % the signature, and 12 % stacks that shrink and grow again. It would have to cost under 130.

## A full link

Both stalls in a run of `mayfly check --spills` were linked PUTs of 300 kB. A linked body took a turn at the link for each step of up to 64 kB, and on a full link a turn can wait for half a second. It now takes one for each 512 KiB.

The next run had no stall, but three PUTs of 300 kB got SlowDown. Reads had filled the link, and a gateway that was shedding refused every write while any turn waited long, however few writes it had.
A transfer of under 1 MiB now enters if it has credit. The run after that passed. Letting in larger ones too was a mistake, which two tests of a full link caught.

## A crowd of slow readers

In "a crowd", 61 reads got 503 from their agent. They had been [spilled](spilled-reads.md), and waited 7 s for room behind slow clients, who each kept a turn for 2 s. A read in that line now goes back to a gateway once the room is clogged.
In the one run since, no read failed, but others still stalled for up to 13 s, at a load average of 100.

## What still fails

`make full-cores` does not pass. With the stand-in mended, "a fault" had 131 stalls of up to 4.9 s in a second run on the busy machine. On three hyperthreads of a machine that was otherwise full, with 14 % withheld, it had 475, 183 and 316, of up to 7.6 s, and one write failed.
Those cores carry about 450 requests a second, so 600 clients wait 1.3 s on average. What makes the tail there was not traced. "A storm" passed before these changes, [failed once](silent-machines.md#what-went-wrong), and passed after that fix.
