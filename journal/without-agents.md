Stands

# Reads without agents

Three figures in a row are p99s in ms, for one stream, ten ranges and the AWS CLI.

**The problem.** Through DNS, six of the peak's nine cells were worse than the bare bucket's. Since [homes](homes.md), most bytes leave two gateways, and the outgoing links were 64 to 82 % full.

## The cause, and the floor

A run takes three minutes of 32 cores, so the options were compared in a queueing model. It plays the peak's own plans, a piece at a time, through each gateway's two links and cores, earliest due first.
Processor costs were estimated from two measured runs, and no wait was fitted. It loses no packets. It is in the commit "Keep the model of the peak without agents", and agreed well enough:

| a fifth of the peak, five gateways | small | medium | large | links out, % |
| --- | --- | --- | --- | --- |
| the bare bucket, measured | 744, 146, 253 | 5,126, 589, 967 | 17,922, 1,866, 2,956 | |
| through DNS, measured (seed 301) | 558, 388, 466 | 3,968, 1,819, 3,058 | 8,808, 3,167, 4,370 | 64 to 82 |
| modelled, that seed alone | 93, 80, 86 | 3,138, 1,222, 2,422 | 8,149, 1,558, 2,588 | 79 |
| modelled, 8 seeds | 266, 156, 264 | 4,416, 1,204, 3,397 | 12,599, 2,754, 8,291 | 77 |
| with free cores | 224, 208, 271 | 4,402, 1,189, 3,379 | 12,639, 2,971, 8,334 | 77 |
| **the floor:** every piece is at every gateway after 20 ms | 103, 94, 97 | 1,657, 603, 913 | 6,495, 1,380, 2,366 | 50 |

A few large downloads fill one gateway's link. That gateway is home to a fifth of every file, so all downloads everywhere then wait for it.
**The floor for medium files is level with the bucket**, because a crowd's readers who chose one gateway share its 3 GB/s.

## The options (modelled, each by itself unless it says "and")

| option | small | medium | large | GB from the bucket, of 60 read |
| --- | --- | --- | --- | --- |
| a gateway keeps what it fetched, for 2 s | 151, 126, 140 | 4,292, 1,132, 3,064 | 12,478, 2,903, 8,271 | 0 |
| instances always send to the reader's gateway | 152, 118, 124 | 2,860, 1,076, 2,055 | 10,523, 2,128, 6,020 | 0 |
| only if the home's link has a line | 152, 132, 121 | 2,495, 991, 2,308 | 10,624, 2,546, 6,138 | 0 |
| **and young stripes then come from the bucket** | 150, 116, 121 | 2,201, 795, 1,388 | 7,962, 1,894, 4,454 | 9 |
| and old ones too | 149, 113, 124 | 2,131, 796, 1,499 | 8,283, 2,267, 4,890 | 18 |
| bytes are due when the bucket would have sent them | 886, 549, 617 | 4,738, 1,656, 2,525 | 11,680, 2,066, 6,471 | 0 |
| one stream has more slack, also for its fetches | 997, 489, 383 | 5,558, 1,755, 3,293 | 13,929, 2,686, 10,822 | 0 |
| **half the slack, and one stream is sent last** | 390, 350, 391 | 3,736, 869, 1,952 | 10,526, 1,761, 7,192 | 0 |
| **both bold rows** (16 seeds) | 147, 120, 119 | 2,254, 583, 982 | 7,263, 1,535, 3,498 | 8 |
| both, and eight gateways | 124, 91, 102 | 1,207, 436, 680 | 3,793, 1,264, 2,187 | 6 |
| none of this, and eight gateways | 129, 96, 105 | 2,685, 670, 1,062 | 6,183, 1,602, 2,559 | 0 |

They are [`bypass.go`](../internal/datapath/bypass.go) and `DirectIntent`. A redirect to the home was not modelled, since it breaks the AWS CLI.

- **A home is bypassed only while it is full**, so a calm store still fetches once for a crowd, and an instance keeps few sockets. A visited instance dials every gateway of its zone until its owner's next probe.
  In a zone of over 8,192 instances that would take too many descriptors, so the bypass there reads only the bucket.
- **A stripe on its way to its home may bypass its writer too.** Without that, the p99 of medium uploads was 2,300 in place of 1,850.
- **A wrong guess:** that the bucket's own pace makes the best deadline. Large downloads then become overdue, and go before small ones.
- **A bug on the way.** A stripe that was handed over had no user, and so had a lane of its own on both gateways' links. It took half of them, whatever was due.

## Measured

On four cores, slowed 16 times: `--way-in dns --gateways 3 --machines 12 --share 0.125 --old 0 --warmup 1500ms --duration 3500ms --seed 301`. These are single runs, with the slowest of 30 small reads and of 5 to 10 medium ones.
The second build also has other changes, such as batches that leave more evenly.

| | small | medium | slowest medium upload | GB from the bucket, of 7 read |
| --- | --- | --- | --- | --- |
| before | 117, 108, 125 | 1,141, 405, 627 | 1,034 | 0.1 |
| after | 141, 109, 86 | 619, 382, 443 | 795 | 0.8 |

At the usual size, on 32 calm cores (`--way-in dns --seed 301 --duration 12s`, one run each, with those other changes too):

| | small | medium | large | drops outwards, at most | GB from the bucket | dollars an hour |
| --- | --- | --- | --- | --- | --- | --- |
| the bare bucket | 744, 146, 253 | 5,126, 589, 967 | 17,922, 1,866, 2,956 | | | |
| before | 558, **388, 466** | 3,968, **1,819, 3,058** | 8,808, **3,167, 4,370** | 12,217 | 2.5 of 55 | 122 |
| after | 381, **359, 305** | 2,567, **835, 2,223** | 4,165, 1,705, 2,742 | 3,019 | 7.2 of 59 | 101 |

**Four cells are still worse than the bucket.** The model is 2.5 times too kind to small reads, as it was before. Its cores serve the earliest due first, and real ones do that only in part, so they are the first suspect: they were 58 to 73 % busy on average.
The CLI's ranges each get their slack anew, so a download of many ranges can be put off many times. Eight gateways have not been measured.

## A second look at the small reads

**The suspects above are not the cause, by the model.** With cores and readers' links that serve in order of arrival, and 1.3 times the processor time, its small p99s were 160, 117, 119. A head start of 500 ms for small reads gained nothing.
The measured run had a quarter of a gateway's GETs, by [a fault of slow motion](slow-invocations.md#at-the-peak) that is now mended, and the bypass reads much from the bucket. That is the likely cause, but the full size was not played again.
One smaller run since had 148, 119, 122 for small reads and 384, 374, 440 for medium ones (`--way-in dns --gateways 3 --machines 12 --share 0.135 --old 0 --warmup 1s --duration 6s --seed 347`, slowed 8 times).

`DirectIntent` stays. With `SlackOf` in its place, the model's large reads in ranges went from 1,606 and 3,051 to 2,106 and 5,947.
