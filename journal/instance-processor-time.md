Stands

# What talking to instances costs the processors

**The goal was 35 % less processor time for each GB in the instances, against 662a557. It is missed: they take 11 to 16 % less.**
The same changes take 8 % off the gateways. Three adaptive mechanisms showed nothing, and were deleted.

## The problem

With the links out of the way, the processors set the tail of `scatter.x10`. This is where an instance's time went, by `perf`, in one
run of that row on 8 cores. The shares overlap a little.

| share | where |
| --- | --- |
| 24 % | page faults, two thirds of them in the memory for chunks |
| 20 % | the invocation loop: aws-lambda-go, net/http and their system calls. JSON is about 2 % |
| 18 % | Go's scheduler, mostly going to sleep and waking: for each request, and for each 128 KiB that the stand-in's network card lets pass |
| 16 % | sending chunks |
| 7 % | the Go runtime's monitor thread, which took as much in the gateways |
| 6 % | being stopped and continued by the stand-in |

An instance already runs Go code on one thread. In a gateway, everything that concerns instances is about a quarter of the time, and
most of that is the kernel's copying and waking.

## How it was measured

    mayfly bench --rows ROW --against none --duration 15s --read-rate 400MB --seed SEED

Each variant ran in turn with the others, with seeds 101 to 103, for 7 to 15 s. The machines were virtual, one of 8 cores and a shared one of
32, and their host took up to a third of the processor at times. **So one run's processor time is uncertain by about a tenth, and its p99 by a
factor of two.** Where that mattered, two variants ran at the same time, so that they met the same host.

## The result

662a557 against these changes alone, in real time on 8 cores, which the bursts of both rows saturate. Processor time is in seconds for each GB.

| | gateways | instances | GB-s per GB | calls per GB, refused ones included | 10 to 64 MB, p50/p99 in ms |
| --- | --- | --- | --- | --- | --- |
| `cli`, before | 3.07, 2.91, 2.81 | 2.01, 2.02, 1.92 | 54, 46, 45 | 1,058, 1,058, 1,084 | 74/146, 63/262, 70/265 |
| `cli`, after | 2.85, 2.69, 2.53 | 1.80, 1.79, 1.61 | 48, 39, 33 | 984, 1,122, 1,174 | 80/264, 55/182, 49/145 |
| `scatter.x10`, before | 2.92, 2.89, 2.94 | 1.44, 1.51, 1.68 | 59, 58, 79 | 907, 1,002, 1,034 | 177/651, 166/360, 232/608 |
| `scatter.x10`, after | 2.91, 2.61, 2.69 | 1.50, 1.24, 1.26 | 62, 45, 50 | 967, 945, 930 | 227/822, 147/265, 163/780 |

The changes of a tenth are in the medians. The waits and the calls cannot be told apart.

## What gained: sockets that leave the runtime alone

The standard library announces each read and write as a call that might block, which wakes the monitor thread.
[Package `nonblock`](../internal/cluster/network/nonblock/nonblock.go) makes the same calls unannounced. Gateways use it for clients, peers, instances,
the bucket and Lambda, catalog members for their own sockets, and instances for gateways and the Runtime API. By itself, on `cli` and 8 cores:

| | gateways | instances |
| --- | --- | --- |
| without | 2.90, 3.04, 2.67 | 1.63, 2.02, 1.66 |
| with | 2.60, 2.65, 2.57 | 1.52, 1.62, 1.67 |

The stand-in's network card had done this for its own sockets already, in 662a557 too, so none of the gain is the lab's. It now uses the
product's package, and the function that ships does what the lab's did.

It has a price. A goroutine cannot be preempted in the middle of a copy. And a monitor thread that has fallen asleep now sleeps until the
next timer or ordinary system call, and preempts nobody until then.

## What lost

| idea | result |
| --- | --- |
| Huge pages for chunks, beyond the first MiB | **Instances took a quarter to a half more**: 2.39, 3.01, 2.68 against 1.93, 2.26, 2.00 on `cli`, and 2.31, 2.61, 2.25 against 1.42, 1.72, 1.53 on `scatter.x10`. These virtual machines give free blocks of 2 MiB back to their host, so a huge page is nearly always one that the host must fault in again. Touching a GB took 2.4 s in such pages, 0.05 s in huge pages that had just been freed, and 0.58 s in small ones. On a machine that keeps its memory it may well win |
| Mapping a chunk's pages with one call before it arrives | 1.56, 1.76, 1.74 against 1.49, 1.80, 1.79. The cost is in each page, and not in the fault: 0.54 s for a GB against 0.58 |
| Asking a holder for half of its pieces at once | 1.64, 1.66, 1.55 against the same, and nothing in slow motion |
| Asking for its whole share at once | 1.60, 1.60, 1.62 against 1.69, 1.71, 1.71, but the median read of 64 to 512 MB took 101, 140, 121 ms against 93, 118, 113 |
| Pieces twice as large | 1.69, 1.74, 2.16 against the same. Gateways took 2.91, 2.88, 2.68 against 3.01, 2.99, 2.95, but the bill rose in all three runs |
| Dropping a gateway's unanswered requests when it releases an instance | No fewer bytes moved: 1.05, 1.07, 1.08 for each byte read, against 1.06, 1.09, 1.04 |
| Sending the three writes of aws-lambda-go's answer as one | 1.77, 1.86, 1.68 against 1.93, 1.77, 1.81 |
| A loop of our own in place of aws-lambda-go, only to learn what the library costs | 1.70, 1.88, 1.51 against the same: about 7 %, once the host's load is allowed for. The function stays an ordinary Lambda program |
| A pool of our own for invocations, without net/http's two goroutines for each connection | Gateways took 3.05, 3.09, 2.88 against 3.36, 3.16, 3.21, which is 3 % once the host's load is allowed for. It would have to notice stale connections by itself, and replace the SDK's transport |

"Allowed for" means divided by the time that the client and the object server took in the same run. Nothing was tried against refused calls,
which were 15 to 40 % of all calls. All of invoking is about 6 % of a gateway's time, and a refusal costs an instance nothing.

## Which mechanisms earn their place

Each was switched off by itself, in slow motion (four times, on 8 cores, at 1 GB/s), with `nonblock` in place. Cells are medians of three runs:
the gateways' seconds for each GB, GB-s per GB, refused calls per GB, and the p99 in ms of 10 to 64 MB and of 64 to 512 MB. They were not tried at the peak.

| switched off | `cli` | `scatter.x10` | the case that it was built for | |
| --- | --- | --- | --- | --- |
| nothing | 2.68; 23.9; 159; 97, 207 | 2.60; 18.7; 187; 116, 201 | | |
| writing a small frame from its caller's goroutine | 2.97; 23.9; 191; 85, 236 | 2.64; 20.1; 176; 97, 178 | In real time, gateways took 2.97, 2.88, 2.70 on `cli` against 2.78, 2.95, 2.78, and 1.05, 1.07, 1.12 in *flat out* against 1.06, 1.24, 1.07 | **deleted** |
| waking the reader once for a whole reply | 2.78; 23.6; 183; 69, 219 | 2.59; 18.9; 213; 139, 256 | The lab's card sends 128 KiB at a time, which hides it. In packets of 8 KiB, receiving a GB takes **2.9 s against 0.5**, and in 64 KiB 0.73 against 0.46 (`BenchmarkTrickle`) | kept |
| listening for 1 ms before invoking | 2.91; 27.1; **222**; 93, 229 | 2.65; 22.0; **216**; 118, 290 | These rows are its case. More calls were refused in all six pairs of runs, by 9 to 50 % | kept |
| data's head start over parity | 2.85; 24.9; 172; 80, 221 | 2.55; 22.0; 189; 173, 262 | In *one reader*, a median of 27, 30, 25 ms against 27, 37, 26. In seven pairs of *flat out*, it read more in three and less in four | **deleted** |
| asking another holder when one is overdue | 2.92; 25.0; 156; 80, 209 | 2.68; 21.6; 220; 112, **357** | In the race's own model, with one holder of 14 that wakes and then stalls, the median fetch takes **193 ms against 45**, and four in five go to the bucket. One pair of runs of `zombies` had p99s of 116, 50 and 112 ms in its three phases, against 35, 44 and 42 | kept |
| lingering for 1 ms | 2.85; 24.3; 154; 67, 254 | 2.64; 19.0; 201; 194, 302 | In *one reader*, a median of 29, 24, 26 ms against 27, 37, 26, and as many calls. In *flat out* it billed 21, 24, 28 GB-s per GB against 25, 32, 27 | **deleted** |

*One reader* is `peak --mix 10MB=1 --hot 10MB --clients 1 --write-rate 0 --streams 1`, which asks the same holders again as soon as they have
answered. *Flat out* is the same with `--mix 10MB=1,100MB=1 --hot 1GB --clients 4 --up=--profile=brief`, where holders wake at once.
What lingering was for is now done by [staying awake when the limit on calls bites](platform-as-documented.md).

Three runs cannot show a small loss, so the three deletions were also measured together. Both versions played `scatter.x10` at the same time, in
slow motion on 32 cores, with seeds 101 to 111. The first two columns are medians.

| | with the three | without them | runs of 11 in which it was higher without |
| --- | --- | --- | --- |
| GB-s per GB | 15.8 | 14.7 | 0 |
| instances' seconds for each GB | 1.36 | 1.31 | 2 |
| gateways' seconds for each GB | 2.89 | 2.94 | 4 |
| calls per GB, refused ones included | 738 | 756 | 5 |
| 10 to 64 MB: p50 in ms | 44 | 45 | 8 |
| 10 to 64 MB: p99 | 82 | 97 | 7 |
| 64 to 512 MB: p50 | 57 | 58 | 5 |
| 64 to 512 MB: p99 | 136 | 145 | 5 |

The bill fell in every run. The waits differ by less than they do from run to run, but lean the wrong way for small files: they may have lost
1 or 2 ms at the median, and a few at p99. If a quieter machine confirms that, lingering is the first suspect.

Lingering took the flag `--linger` with it, and a field of the release frame, so the frames are now at version 4.

## Wrong guesses

- That huge pages were a sure gain. They were the largest loss.
- That JSON, and handing requests between goroutines, were much of an instance's time. Most of it is in the kernel, which is slow to wake a
  thread or map a page on a virtual machine.
- That raw system calls were a thing to remove. One of the two in `link` was. The other matters more on a network than in the lab.
