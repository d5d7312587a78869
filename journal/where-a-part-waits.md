Stands

# Where the time of a part goes

**The result: large uploads are about at their goal, htslib's are just above theirs, and the PUT of 1 MB cannot meet its own with this log.** [The results](runs/results-of-earlier-builds.md#writes-and-whole-pipelines) have the figures.
With under 1 % of the cores withheld, single runs gave 0.86 and 0.92 for 430 MB, and 0.87 for htslib. The three final runs had 2 to 4 % withheld and were worse. Whether that is the whole cause is not known.
Most of the gain is from [the Create that takes no trip](create-without-a-trip.md). The byte path gave 7 ms of a large part's 135, and 2 of htslib's 105.

## The floors

The lab's bucket takes a body at 90 MB/s, and then waits for 30 to 80 ms, evenly drawn. [The benchmark's floor](tuned-clients.md) counts one median wait, as any design must.
This design waits for the slowest of several: each segment, two copies of the entry, and a look. The slowest of n such waits has a mean of 30 + 50 n / (n + 1).
So this is what the design would take if its processors and raft took no time. It is arithmetic, with an MD5 of 690 MB/s.

| | what it waits for | ms | over the bare bucket's | goal |
| --- | --- | --- | --- | --- |
| a PUT of 12 kB | the slowest of four waits | 72 | 1.31 | 1.4 |
| of 1 MB | the same, with 11 ms before the segment's | 77 | **1.16** | 1.15 |
| of 10 MB | three segments, the largest of 44 ms | 107 | 0.64 | 0.7 |
| 32 MB by the CLI | the slowest of eight segments, and then of the Complete's eleven requests | 199 | 0.72 | 0.8 |
| 430 MB by the CLI | 113 for each round of parts, and the Complete | 757 | 0.76 | 0.9 |
| htslib's 25 MB | 93 for each of five parts, and the Complete | 542 | 0.80 | 0.9 |
| 430 MB, early | an MD5 for each round, the slowest last part, and the Complete | 308 | 0.32 | 0.5 |
| htslib's, early | four MD5s, the last part, and the Complete | 202 | 0.30 | 0.35 |

## The steps

[A patch](trials/trace-a-write.patch) notes when each step of a request ends. These are means in ms since the request reached its gateway, on 32 idle cores of an AMD EPYC, by
`mayfly bench writes --ways agents --rows put.1MB,cli.large,htslib --duration 2s`. Each is one run of 62 to 194 requests, before and after the changes below.

| | a PUT of 1 MB, before | 5 MiB: before, after | 8 MiB among ten: before, after |
| --- | --- | --- | --- |
| the catalog has been read | 1.8 | 2.1, 1.8 | 3.6, 2.5 |
| the segments' requests open | 3.6 | 4.0, 3.0 | 8.5, 4.9 |
| the last byte has come | 3.8 | 10.1, 9.3 | 25.8, 18.7 |
| the MD5 is done | 4.5 | 12.9, 12.8 | 28.8, 26.0 |
| the client has been asked, and the command leaves | 5.2 | 16.0, 13.9 | 34.0, 27.5 |
| its entry is published | 81.6 | 90.7, 87.8 | 118.3, 111.0 |
| the segments are stored | 71.7 | 100.0, 97.6 | 126.6, 121.2 |
| both have happened | 85.5 | 102.3, 100.1 | 130.9, 125.1 |
| the verdict is in raft | 88.4 | 104.3, 102.0 | 133.9, 127.3 |

So the bucket's own waits are four fifths of a part. No part waited for memory, for a turn at the bucket, or for the link. A Complete takes 92 to 98 ms, where the bare bucket's takes 55.

## What each change gains

| change | gain |
| --- | --- |
| A part's fence takes its position from the look at its upload, and no longer reads the catalog after the MD5 | The command leaves 2 ms sooner for 5 MiB, and 4 for 8 MiB. The members have one read less for each part |
| The sender's speed is judged after the first step, and not after an eighth of the stripe | The requests open 1 and 2.5 ms sooner. The lab lets a transfer make up a pause, so it may flatter this |
| A few MD5s [have cores of their own](write-path-cores.md#the-second-pass) while those are idle | It came after the table. In lanes, the MD5 of 8 MiB took 17 to 21 ms and not 12 |

An older position is safe, and only makes a write more likely to be overtaken. Only another try of the same part can overtake a part, so a part keeps its position for 200 ms, and any other write for 5.

## What lost, and what I guessed wrong

- **I first took the position from the read of the bucket's record**, as a PUT does. A part finds its bucket in the cache, so that changed nothing.
- **Page faults.** A burst deals into memory that the gateway has never used, and on a busy machine that took 10 ms for 5 MiB and not 3. [A trial](trials/memory-ahead-of-a-stripe.patch) had another goroutine touch the pages first.
  On idle cores, dealing fell from 6.9 to 6.1 ms and from 8.5 to 6.6, but the last byte came no sooner, and the MD5 ends after it anyway. With 1.2 GB touched at the gateway's start it came 3 ms sooner.
- **Segments of equal size** would save 3 ms of 113 by arithmetic. Five columns would have to be cut in the middle of one, which is a change of format.
- **Reading a PUT's body during its read of the catalog** would save 2 ms of 88. It was not built, since the goal is below the floor.
