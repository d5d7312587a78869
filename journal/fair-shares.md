Stands

# Fair shares of a gateway

**The problem.** While one user flooded a gateway, a quiet user's p99 grew 12 to 27 times. Every queue served in order of arrival or of due time.

| option | outcome |
| --- | --- |
| limit each user's requests at the door | not built. A limit that is tight enough wastes the gateway when clients or the bucket are slow |
| give a busy user's bytes more slack | not built. It passes through every queue for free, but cannot give two floods their weights beside a quiet user |
| **a lane for each user in every queue** | [`base/fair`](../internal/base/fair/fair.go). A user who is alone is served in the same order as before |

The lanes are in the lines for the cores, both directions of the link, MD5, memory for reads, and the bucket's windows and rations. The gate for writes had shares already, which now go by account and weight.

## Lanes were not enough

`mayfly bench neighbours --rows flood`, changed to fit three cores: the gateway has one, its bulk steps are made twice as slow, and the quiet user asks for a quarter as much.
Each cell is the quiet user's p99 in ms in a flood of GETs and of PUTs. These are single runs with few samples, on a busy machine.

| | read of 1 MB | of 10 MB | write of 1 MB | of 10 MB |
| --- | --- | --- | --- | --- |
| calm | 24 to 32 | 35 to 54 | 170 to 189 | 224 to 248 |
| lanes, and a quarter of the read memory for light users | 520, 219 | 514, 440 | 214, 1,477 | 376, 1,880 |
| and fetches start no faster than the cores follow; shared sockets weigh 8 | 63, 361 | 138, 450 | 193, 1,575 | 347, 1,296 |
| and they weigh 3, chunks wait before the socket, and a light writer may overdraw | 98, 232 | 122, 363 | 203, 442 | 349, 645 |

- **An instance's socket is a queue too**, and has no lanes. So the line must form before it.
- **A flood's uploads end in bunches**, so being first in line still meant waiting for a second.

The unchanged benchmark, on ten cores of the same machine, in two runs. The figures are times the calm p99, where the goal is 3, or 25 ms more.

| | HEAD | read of 1 MB | of 10 MB | write of 1 MB | of 10 MB |
| --- | --- | --- | --- | --- | --- |
| flood of GETs | **7.8, 7.0** | **3.1**, 2.6 | **5.6, 3.8** | 1.5, 1.7 | 1.7, 1.6 |
| flood of PUTs | **9.2, 10.0** | **4.5, 4.9** | **4.1**, 3.0 | 1.7, 1.8 | 2.9, 2.3 |

**So the goal is missed for lookups and most reads.** What remains are stalls of 50 to 100 ms of the whole gateway. Some fall on Go's garbage collections. In a flood of PUTs they come about twice a second,
as batches leave for instances, whose invocations take no turns. That cause is a guess.

## What a flood of PUTs still did

These runs had four cores of a busy machine. They were slowed twice, and the gateway had one core in place of two. Each is a single run, and a read of 10 MB has only 36 samples.

| p99 in ms, in a flood of GETs and of PUTs | HEAD | read of 1 MB | of 10 MB | write of 1 MB | of 10 MB |
| --- | --- | --- | --- | --- | --- |
| calm | 3 to 5 | 26 to 29 | 36 to 45 | 94 to 97 | 137 to 158 |
| as above | 17, **30** | 57, **86** | 74, **192** | 130, 174 | 223, 396 |
| one unanswered chunk on an instance's socket | **95, 33** | **156, 153** | **194, 148** | 198, 158 | 291, 323 |
| and an upload's socket is read in turns | 8, 24 | 54, **88** | 73, **112** | 101, 125 | 151, 322 |

The last row misses by 3.2 and 3.0 times. The middle run also had a stall in the flood of GETs, which sends few chunks, so it does not show what that change gains by itself.
The guess about invocations was wrong. An execution trace showed half of the gateway's time in the goroutines that receive uploads, mostly outside any turn, and up to 170 of them ready to run.

The unchanged benchmark then ran twice on six cores of that machine, and **did worse**. The figures are times the calm p99. The stand-ins, the catalog and both users' clients had only four cores, which may have been full too.

| | HEAD | read of 1 MB | of 10 MB | write of 1 MB | of 10 MB |
| --- | --- | --- | --- | --- | --- |
| flood of GETs | 2.9, 3.4 (20 ms more) | 2.6, **3.5** | **4.7**, 2.5 | 1.1, 1.8 | 1.9, 2.6 |
| flood of PUTs | **9.5, 11.9** | **4.4, 6.3** | **3.3, 6.1** | 2.4, **4.1** | **3.2, 5.6** |

### The queue that is left is the kernel's

A further trace of 4 s of that flood showed three or four threads wanting the two cores for 62 % of the time. Steps of microseconds lasted up to 21 ms, so their threads were waiting for the kernel. There was one garbage collection.
The worst moments were those in which a batch started about 150 goroutines, one for each chunk. I tried two things, in turn with the unchanged program, on ten cores of a busy machine. **Neither was kept.**

| p99 in ms, in each run | HEAD among GETs | HEAD among PUTs | read of 1 MB among PUTs | of 10 MB |
| --- | --- | --- | --- | --- |
| unchanged | 16, 17, 36, 17 | 41, 62, 63, 59 | 84, 99, 119, 126 | 106, 152, 134, 171 |
| a chunk gets its goroutine only in its turn | 24, 15, 15, 19 | 73, 111, 44, 67 | 144, 161, 89, 127 | 220, 195, 104, 178 |
| and a step that has waited for its turn first calls `sched_yield` | 4, 7 | 35, 35 | 87, 155 | 105, 200 |

So the bursts of goroutines were a wrong guess. The yield helps lookups and cost the flood nothing, but still misses the goal among PUTs. Beside another busy process it would give away a time slice for every 160 kB, which was not measured.
It needs a bound on the time that yields may take before it is safe.

## A flood of small requests

The same run with 1,000 clients of 64 kB objects passed every lane by, since no step of theirs is large enough to take a turn. [`datapath/entrance`](../internal/datapath/entrance/entrance.go) is the limit at the door after all,
but with a rate that follows the length of Go's own queue.

| | HEAD | read of 1 MB | of 10 MB | write of 1 MB | the flood's GB, read and written |
| --- | --- | --- | --- | --- | --- |
| no entrance | 248, 858 | 1,391, 1,498 | 1,585, 1,483 | 550, 1,801 | 1.2, 0.4 |
| one fair line for all requests | 31, 586 | 107, 605 | 139, 615 | 129, 696 | 1.0, 0.2 |
| and each user has an allowance beside it | 72, 75 | 365, 188 | 666, 138 | 265, 218 | 1.1, 0.3 |
| **and instances' replies that wait for a turn count too** | 81, 99 | 128, 227 | 155, 138 | 132, 320 | 1.2, 0.3 |

Reads are seven to eleven times quicker, and **still miss the goal**. In the second row the quiet user's own 150 requests a second were over half of the line's least rate.
At first, newcomers used the allowance and passed their user's line, which then took three times as long in a test. The table is from before that was mended.
The constants were reasoned, and changed once. A limit on requests under way was not built then, because slow clients would hold its places. [One whose places lapse](places.md) has since replaced the rate and the allowances.

An agent's link is not shared by user, since an agent serves one machine.

## Further tries at the kernel's queue

Single runs of `mayfly bench neighbours --rows flood --duration 5s` on six cores of a busy machine, after [MD5 had become cheaper](overload.md#md5-did-not-use-its-lanes-on-full-cores). Cells are p99s in ms, among GETs and among PUTs.
All rows also bound a write's turn to 512 KiB in a crowd. That took the slowest of 1,500 readers on one core only from 4.1 to 3.6 s. **None meets the goal, and none was kept.** They are on the branch `slow-x`.

| | HEAD | read of 1 MB | of 10 MB | the flood's GB read |
| --- | --- | --- | --- | --- |
| calm | 4 to 6 | 27 to 30 | 35 to 38 | |
| nothing else | 19, **43** | 49, 71 | **125, 107** | 14.8 |
| one turn fewer than cores | 9, 26 | 75, **90** | **248, 134** | 8.8 |
| `sched_yield` | 6, **35** | 44, 47 | **121**, 85 | 14.1 |
| time slices of 0.3 ms | 13, **44** | 44, 65 | **121**, 81 | 15.8 |
| both of those | 5, **32** | 59, 65 | **148**, 85 | 13.2 |

At a load average of 110, and before the change to MD5, the unchanged program's HEADs took 23 and 78, and those with short slices 257 and 51.
