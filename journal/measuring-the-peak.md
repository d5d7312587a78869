Stands

# Measuring the peak

Every earlier figure was taken over loopback or from the simulated day, and neither limits a gateway's link. With links, the p99 of small
reads turned out to be several times the bare bucket's. `mayfly-lab peak` makes that repeatable. [The guide](../docs/testing/benchmarks.md#the-peak) has the method and the figures.

| question | choice | why not the other |
| --- | --- | --- |
| Give the simulated day links, or stop quoting its waits? | It prints no waits. | It would still have no processors and no TCP, and would have to follow each design of the data path. |
| When is a read due? | At a fixed delay after the upload ends, which the writer tells each reader. | With fixed times, a read either cannot follow its upload closely, or finds no file and is charged for the upload's delay. |
| How are sizes and readers drawn? | Each class's bytes are held to the rates, and the nearest of 200 draws of readers is kept. | A run of 20 s has about six files over 512 MB, each with 1 to 16 readers, so free draws would let the seed decide the load. |
| Which instant do slowed wall clocks share? | A fixed one, in 2026. | With the time of the build, programs from two builds would disagree by more than a signature allows. |
| Is TCP's timeout for retransmissions slowed? | Yes, on each route. | The links drop packets, and a timeout would otherwise cost 1/N of its real time. |

The notices make the load not quite open-loop: a store whose uploads are slow has its reads put off by as much. The report shows the rates that were
reached, and the uploads' times beside the bucket's.

The test machine lets a network namespace choose only BBR or Reno, so all figures are with its default, BBR. CUBIC, the usual default, has not been tried.

## A slowed gateway's cores

A slowed gateway has two cores where it would have eight, and its clock makes each four times as quick. But its guess of its own best rate was a rate for each core, which slow motion left alone.
That did little while the guess was 1.5 GB/s a core, since two such cores are about the link. Once [it became a third of that](writes-wait-in-agents.md), a slowed gateway took itself for 1 GB/s, where a real one is bounded by its link's 3.1. So it sent reads to the bucket too soon.

Slow motion now multiplies that rate, as it does the GETs for each core. The product did not change. This was found by reading, after [two runs had worse tails](runs/figures-of-the-last-build.md), and no calm pair has shown that it was their cause.

## The first runs

All are of commit `662a557`, slowed 4 times, with the default traffic, on a machine that other work kept busy. Cells are p50/p99 in ms for 10 to 64 MB.

| run | one stream | ten ranges | AWS CLI | GB-seconds per GB | the gateways' cores were busy, and with gateways |
| --- | --- | --- | --- | --- | --- |
| DNS | 695/5,089 | 524/2,788 | 586/3,411 | 200 | 88 to 97 %, and 22 to 36 % |
| DNS, under `nice -n -15`, as are those below | 265/1,087 | 172/734 | 184/921 | 72 | 91 to 96 %, and 29 to 46 % |
| the same, with TCP's timeout not slowed | 219/1,314 | 183/659 | 226/980 | 70 | 81 to 87 %, and 35 to 44 % |
| agents | 177/939 | 169/833 | 212/1,124 | 69 | 84 to 87 %, and 38 to 43 % |
| DNS, 8 gateways | 65/489 | 59/309 | 60/350 | 28 | 66 to 75 %, and 21 to 30 % |

Pinning a gateway to cores does not keep other processes off them. In the first run they starved it, and only 3.4 of the 5 GB/s were read. So the report shows both
shares. An earlier experiment with other traffic had billed 30 GB-seconds per GB. The slowed timeout was the first guess at the difference, and the third run rules it out.
The busy host is the next guess, and has not been tested.

## A fifth of the peak, before reads had ages

These are in **slow motion**, 4 times, on one machine of 32 cores, with the seeds 11, 12 and 13. No run is left out. "Now" is `1e2ebb4`. The baseline and `d1b8b71` were timed in turn with each other, some hours earlier,
when the host withheld 1 to 2 % of the cores. **For "now" it withheld about 6 %, and the figures are worse.** Five gateways stand for the same 600 Gbit/s.
A cell rests on about 220 small reads, 60 medium ones or 6 large ones, so outside the first class a p99 is the slowest read.

    make peak SLOW=4 PEAK='--share 0.2083 --gateways 5 --warmup 3s --duration 15s --seed 11'

| p99, through agents | the bare bucket | `662a557` | `d1b8b71` | now | gain now | goal |
| --- | --- | --- | --- | --- | --- | --- |
| 10 to 64 MB, one stream | 758, 731, 733 | 669, 639, 582 | 109, 100, 96 | 95, 174, 83 | 8.0, **4.2,** 8.8 | 7 |
| ten ranges | 149, 145, 147 | 480, 604, 675 | 100, 95, 84 | 102, 140, 73 | **1.45, 1.03,** 2.0 | 1.5 |
| AWS CLI | 253, 245, 248 | 579, 616, 609 | 109, 108, 97 | 108, 172, 83 | **2.3, 1.4,** 3.0 | 2.5 |
| to 512 MB, one stream | 5,297, 5,426, 5,350 | 1,483, 2,316, 2,141 | 452, 978, 1,161 | 536, 872, 1,147 | 9.9, **6.2, 4.7** | 7 |
| ten ranges | 591, 601, 635 | 789, 1,337, 923 | 353, 656, 739 | 376, 714, 735 | 1.6, **0.84, 0.86** | 1.5 |
| AWS CLI | 960, 983, 997 | 1,170, 1,673, 1,324 | 320, 440, 391 | 388, 472, 379 | **2.48, 2.1,** 2.6 | 2.5 |
| to 2 GB, one stream | 17,232, 20,486, 17,819 | 2,307, 4,195, 2,948 | 1,177, 1,658, 1,838 | 1,250, 1,722, 1,964 | 13.8, 11.9, 9.1 | 7 |
| ten ranges | 1,786, 2,123, 1,844 | 1,324, 996, 1,735 | 866, 1,145, 940 | 900, 1,048, 909 | 2.0, 2.0, 2.0 | 1.5 |
| AWS CLI | 2,850, 3,339, 3,044 | 1,452, 3,285, 2,548 | 826, 1,010, 1,111 | 847, 1,101, 1,233 | 3.4, 3.0, **2.47** | 2.5 |
| uploads of 10 to 64 MB | 325, 322, 323 | 729, 1,022, 944 | 432, **647,** 442 | 460, **1,153,** 413 | | |
| dollars an hour at the whole peak | | 130, 142, 137 | 101, 105, 102 | 102, 108, 101 | | 126 |

No operation failed. The three runs met 6, 3 and 6 of the nine goals for reads, where those of `d1b8b71` met 8, 5 and 7. With seed 12 the uploads of 64 to 512 MB missed too.
These runs cannot tell the code from the host. But on a calm host, with seed 11, `8c600f1` ran three times in turn with `f312874`, which behaves as the whole peak's commit does. The p99 of small reads was
91, 87, 92 against 94, 97, 104 in one stream, 87, 84, 91 against 89, 104, 97 in ten ranges, and 103, 105, 100 against 100, 109, 107 with the CLI.
**In two runs of three, the slowest medium read in ten ranges was slower than on the bucket.** Those runs were not traced. The likely cause is a crowd on one such file, which asks for several GB at once of only five links.

Each variant was run once on `1e2ebb4`, with the flag added to that command:

| p99 | seed | 10 to 64 MB: one stream, ten ranges, CLI | to 512 MB | uploads of 10 to 64 MB | goals for reads met | dollars an hour |
| --- | --- | --- | --- | --- | --- | --- |
| `--way-in dns` | 11 | 581, **364, 364** | 2,199, 523, 804 | **990** | | 110 |
| `--tls` | 12 | **305, 136, 251** | **1,045, 679, 713** | **1,080** | 3 | 106 |
| `--cache 256MiB`, which is the default | 13 | 76, 74, 77 | **1,149, 714,** 328 | 374 | 7 | 87 |
